package hypercube.core.schedule;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.stream.Stream;

/**
 * Orders the queries of one batch.
 *
 * <p>Most places go to the longest query first, so that the batch does not end waiting for one. A third are an express
 * line for quick queries, which would otherwise all wait until the end. In both lines the analysts take turns. A batch
 * that is going to miss its deadline uses only the express line, since the shortest first gives the most answers in time.
 */
final class BatchQueue {
    private static final int LONGEST_FIRST = 0;
    private static final int EXPRESS = 1;

    /** The first queries wait for the layout and the compiler, so a forecast from only those would be far too late. */
    private static final double FRACTION_FOR_A_FORECAST = 0.1;

    private final BatchTerms terms;
    private final long beganMillis;
    private final ShapeDurations durations = new ShapeDurations();
    private final Map<ScheduledQuery, Entry> waiting = new LinkedHashMap<>();
    private final Map<ScheduledQuery, Entry> running = new LinkedHashMap<>();
    private final Map<String, int[]> turnsByAnalyst = new HashMap<>();

    private static final class Entry {
        final ScheduledQuery query;
        final ShapeDurations.OfShape shape;

        /** How many turns the analyst has had in each line. All of the analyst's entries share it. */
        final int[] turns;

        int line;

        Entry(ScheduledQuery query, ShapeDurations.OfShape shape, int[] turns) {
            this.query = query;
            this.shape = shape;
            this.turns = turns;
        }
    }

    BatchQueue(BatchTerms terms, long nowMillis) {
        this.terms = terms;
        this.beganMillis = nowMillis;
    }

    BatchTerms terms() {
        return terms;
    }

    int running() {
        return running.size();
    }

    boolean isEmpty() {
        return waiting.isEmpty() && running.isEmpty();
    }

    /** Any of the waiting queries. All belong to one user. */
    Stream<ScheduledQuery> anyWaiting() {
        return waiting.keySet().stream().limit(1);
    }

    double meanMillis() {
        return durations.meanMillis();
    }

    void add(ScheduledQuery query) {
        int[] turns = turnsByAnalyst.computeIfAbsent(query.demand.analyst(), analyst -> new int[2]);
        waiting.put(query, new Entry(query, durations.of(query), turns));
    }

    void remove(ScheduledQuery query) {
        waiting.remove(query);
        Entry ran = running.remove(query);
        if (ran != null) {
            ran.shape.finished(query);
        }
    }

    /** @param places how many of the batch's queries run at once */
    ScheduledQuery startNext(int places, long nowMillis) {
        long express =
                running.values().stream().filter(entry -> entry.line == EXPRESS).count();
        Entry quick = express < places / 3 || isLate(nowMillis) ? quickest() : null;
        Entry next = quick != null ? quick : longest(places);
        next.line = quick != null ? EXPRESS : LONGEST_FIRST;
        next.turns[next.line]++;
        next.shape.started(next.query);
        waiting.remove(next.query);
        running.put(next.query, next);
        return next.query;
    }

    /** The time spent on queries so far, over that and the time that they still need. Empty until one has finished. */
    OptionalDouble fractionDone() {
        if (durations.finished() == 0) {
            return OptionalDouble.empty();
        }
        double spent = durations.finishedMillis();
        double needed = waitingMillis();
        for (Entry entry : running.values()) {
            long soFar = entry.query.ranMillis;
            spent += soFar;
            // One that is overdue is not done yet, so it needs more.
            needed += Math.max(entry.shape.expectedMillis() - soFar, soFar / 4.0);
        }
        return OptionalDouble.of(needed == 0 ? 1 : spent / (spent + needed));
    }

    /** Whether it will end after its deadline, at the pace that it has had so far. */
    boolean isLate(long nowMillis) {
        if (terms.deadline().isEmpty()) {
            return false;
        }
        double done = fractionDone().orElse(0);
        double endMillis = done < FRACTION_FOR_A_FORECAST ? nowMillis : beganMillis + (nowMillis - beganMillis) / done;
        return endMillis > terms.deadline().get().toEpochMilli();
    }

    /** Null if no query is known to be quicker than most. */
    private Entry quickest() {
        return waiting.values().stream()
                .filter(entry -> entry.shape.isKnown() && entry.shape.expectedMillis() < durations.meanMillis())
                .min(inTurn(EXPRESS).thenComparingDouble(entry -> entry.shape.expectedMillis()))
                .orElse(null);
    }

    /**
     * A query that might outlast the others if it waited for its analyst's turn does not wait: the first of a shape that
     * is likely to be long, or one of a shape that has proved so.
     */
    private Entry longest(int places) {
        Comparator<Entry> longestFirst = Comparator.comparingDouble(entry -> -entry.shape.suspectedMillis());
        return waiting.values().stream()
                .filter(entry -> entry.query.demand.isLikelyLong() && entry.shape.isUntried())
                .findFirst()
                .or(() -> waiting.values().stream()
                        .filter(entry -> entry.shape.isKnown())
                        .min(longestFirst)
                        .filter(entry -> 2 * entry.shape.expectedMillis() > waitingMillis() / places))
                .or(() -> waiting.values().stream().min(inTurn(LONGEST_FIRST).thenComparing(longestFirst)))
                .orElseThrow();
    }

    private static Comparator<Entry> inTurn(int line) {
        return Comparator.comparingInt(entry -> entry.turns[line]);
    }

    private double waitingMillis() {
        double sum = 0;
        for (Entry entry : waiting.values()) {
            sum += entry.shape.expectedMillis();
        }
        return sum;
    }
}
