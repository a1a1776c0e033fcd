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
 * <p>Analysts take turns, so nobody's second query starts before everybody's first. Within a turn the longest goes
 * first, so that the night does not end waiting on one query. How long a query takes is learnt as the night goes,
 * from others of its {@link Shape}; a shape that has never run might be the longest of all, so it is tried at once.
 */
final class Agenda {
    private final InstantSource clock;
    private final List<Item> waiting = new ArrayList<>();
    private final Map<String, Item> running = new HashMap<>();
    private final Experience overall = new Experience();

    private static final class Analyst {
        int started;
    }

    private static final class Experience {
        Instant firstStart;
        int finished;
        double seconds;

        void add(double took) {
            finished++;
            seconds += took;
        }
    }

    private static final class Item {
        final Task task;
        final Analyst analyst;
        final Experience shape;
        Instant start;

        Item(Task task, Analyst analyst, Experience shape) {
            this.task = task;
            this.analyst = analyst;
            this.shape = shape;
        }
    }

    Agenda(List<Task> tasks, InstantSource clock) {
        this.clock = clock;
        var analysts = new HashMap<String, Analyst>();
        var shapes = new HashMap<Shape, Experience>();
        for (Task task : tasks) {
            waiting.add(new Item(
                    task,
                    analysts.computeIfAbsent(task.analyst(), name -> new Analyst()),
                    shapes.computeIfAbsent(Shape.of(task.sql()), shape -> new Experience())));
        }
    }

    synchronized Optional<Task> start() {
        var now = clock.instant();
        var next = waiting.stream()
                .min(Comparator.<Item>comparingInt(item -> item.analyst.started)
                        .thenComparingDouble(item -> -suspectedSeconds(item.shape, now)));
        next.ifPresent(item -> {
            waiting.remove(item);
            running.put(item.task.name(), item);
            item.start = now;
            item.analyst.started++;
            item.shape.firstStart = item.shape.firstStart == null ? now : item.shape.firstStart;
        });
        return next.map(item -> item.task);
    }

    synchronized void finish(Task task) {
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
        double needed = waiting.stream()
                .mapToDouble(item -> expectedSeconds(item.shape, now))
                .sum();
        for (Item item : running.values()) {
            double soFar = secondsBetween(item.start, now);
            spent += soFar;
            needed += Math.max(expectedSeconds(item.shape, now) - soFar, soFar / 4);
        }
        return OptionalDouble.of(needed == 0 ? 1 : spent / (spent + needed));
    }

    private static double suspectedSeconds(Experience shape, Instant now) {
        if (shape.finished > 0) {
            return shape.seconds / shape.finished;
        }
        return shape.firstStart == null ? Double.POSITIVE_INFINITY : secondsBetween(shape.firstStart, now);
    }

    private double expectedSeconds(Experience shape, Instant now) {
        double typical = overall.seconds / overall.finished;
        if (shape.firstStart == null) {
            return typical;
        }
        return shape.finished > 0 ? suspectedSeconds(shape, now) : Math.max(typical, suspectedSeconds(shape, now));
    }

    private static double secondsBetween(Instant from, Instant to) {
        return Duration.between(from, to).toNanos() / 1e9;
    }
}
