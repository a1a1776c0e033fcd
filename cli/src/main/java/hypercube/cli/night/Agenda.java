package hypercube.cli.night;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;

/**
 * Which query starts next, and how much of the work is done.
 *
 * <p>Most lanes take the longest query first, so that the night does not end waiting on one. A third of them are an
 * express line for quick queries, which would otherwise all wait until the end. In both lines the analysts take turns.
 *
 * <p>How long a query takes is learnt as the night goes, from others of its {@link QueryTemplate}. A shape that has never run
 * might be the longest of all, so it is tried at once.
 */
final class Agenda {
    private enum Line {
        LONGEST_FIRST,
        EXPRESS
    }

    private final int lanes;
    private final InstantSource clock;
    private final List<Item> waiting = new ArrayList<>();
    private final Map<String, Item> running = new HashMap<>();
    private final Map<QueryTemplate, Experience> shapes = new HashMap<>();
    private final Map<String, Map<Line, Integer>> turns = new HashMap<>();
    private final Experience overall = new Experience();

    private static final class Experience {
        Instant firstStart;
        int finished;
        double seconds;

        void add(double took) {
            finished++;
            seconds += took;
        }

        double mean() {
            return seconds / finished;
        }
    }

    private static final class Item {
        final PendingQuery task;
        final Experience shape;
        /** How many turns the analyst has had in each line; shared by all of the analyst's items. */
        final Map<Line, Integer> turns;

        Line line;
        Instant start;

        Item(PendingQuery task, Experience shape, Map<Line, Integer> turns) {
            this.task = task;
            this.shape = shape;
            this.turns = turns;
        }
    }

    Agenda(List<PendingQuery> tasks, int lanes, InstantSource clock) {
        this.lanes = lanes;
        this.clock = clock;
        tasks.forEach(this::add);
    }

    synchronized void add(PendingQuery task) {
        waiting.add(new Item(
                task,
                shapes.computeIfAbsent(QueryTemplate.of(task.sql()), shape -> new Experience()),
                turns.computeIfAbsent(task.analyst(), analyst -> new HashMap<>())));
    }

    /** Empty if no query is waiting. */
    synchronized Optional<PendingQuery> start() {
        var now = clock.instant();
        return quickest()
                .map(item -> begin(item, Line.EXPRESS, now))
                .or(() -> longest(now).map(item -> begin(item, Line.LONGEST_FIRST, now)));
    }

    synchronized void finish(PendingQuery task) {
        var item = running.remove(task.name());
        double took = secondsBetween(item.start, clock.instant());
        item.shape.add(took);
        overall.add(took);
    }

    /** The time spent on queries so far, over that and the time that they still need. Empty until one has finished. */
    synchronized OptionalDouble fractionDone() {
        if (overall.finished == 0) {
            return OptionalDouble.empty();
        }
        var now = clock.instant();
        double spent = overall.seconds;
        double needed = waitingSeconds(now);
        for (Item item : running.values()) {
            double soFar = secondsBetween(item.start, now);
            spent += soFar;
            // One that is overdue is not done yet, so it needs more.
            needed += Math.max(expectedSeconds(item.shape, now) - soFar, soFar / 4);
        }
        return OptionalDouble.of(needed == 0 ? 1 : spent / (spent + needed));
    }

    /** Empty if the express line is full, or no query is known to be quicker than most. */
    private Optional<Item> quickest() {
        long express = running.values().stream()
                .filter(item -> item.line == Line.EXPRESS)
                .count();
        return express >= lanes / 3
                ? Optional.empty()
                : waiting.stream()
                        .filter(item -> item.shape.finished > 0 && item.shape.mean() < overall.mean())
                        .min(inTurn(Line.EXPRESS).thenComparingDouble(item -> item.shape.mean()));
    }

    /** A query that would outlast the others if it waited for its turn does not wait. */
    private Optional<Item> longest(Instant now) {
        Comparator<Item> longestFirst = Comparator.comparingDouble(item -> -suspectedSeconds(item.shape, now));
        return waiting.stream()
                .filter(item -> item.shape.finished > 0)
                .min(longestFirst)
                .filter(item -> 2 * item.shape.mean() > waitingSeconds(now) / lanes)
                .or(() -> waiting.stream().min(inTurn(Line.LONGEST_FIRST).thenComparing(longestFirst)));
    }

    private static Comparator<Item> inTurn(Line line) {
        return Comparator.comparingInt(item -> item.turns.getOrDefault(line, 0));
    }

    private PendingQuery begin(Item item, Line line, Instant now) {
        waiting.remove(item);
        running.put(item.task.name(), item);
        item.line = line;
        item.start = now;
        item.turns.merge(line, 1, Integer::sum);
        item.shape.firstStart = item.shape.firstStart == null ? now : item.shape.firstStart;
        return item.task;
    }

    private double waitingSeconds(Instant now) {
        return waiting.stream()
                .mapToDouble(item -> expectedSeconds(item.shape, now))
                .sum();
    }

    private double expectedSeconds(Experience shape, Instant now) {
        if (shape.firstStart == null) {
            return overall.mean();
        }
        return shape.finished > 0 ? shape.mean() : Math.max(overall.mean(), suspectedSeconds(shape, now));
    }

    private static double suspectedSeconds(Experience shape, Instant now) {
        if (shape.finished > 0) {
            return shape.mean();
        }
        return shape.firstStart == null ? Double.POSITIVE_INFINITY : secondsBetween(shape.firstStart, now);
    }

    private static double secondsBetween(Instant from, Instant to) {
        return Duration.between(from, to).toNanos() / 1e9;
    }
}
