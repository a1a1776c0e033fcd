package hypercube.core.schedule;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;

/**
 * Orders the queries of one batch.
 *
 * <p>Most places go to the longest query first, so that the batch does not end waiting for one. A third are an express
 * line for quick queries, which would otherwise all wait until the end. In both lines the analysts take turns. Until
 * a shape has run, its weight stands in for its length, and an <i>outsized</i> query goes before all others. A batch
 * that is going to miss its deadline uses only the express line, since the shortest first gives the most answers in time.
 */
final class BatchQueue {
    private static final int LONGEST_FIRST = 0;
    private static final int EXPRESS = 1;

    /** The first queries wait for the layout and the compiler, so a forecast from only those would be far too late. */
    private static final double FRACTION_FOR_A_FORECAST = 0.1;

    /** A query is outsized if it weighs more than so many average ones, and more than one place's part of the batch. */
    private static final int MEANS_OF_AN_OUTSIZED_QUERY = 16;

    private final BatchTerms terms;
    private final long beganMillis;
    private final ShapeDurations durations = new ShapeDurations();
    private final Map<ScheduledQuery, Entry> waiting = new LinkedHashMap<>();
    private final Map<ScheduledQuery, Entry> running = new LinkedHashMap<>();
    private final Map<String, int[]> turnsByAnalyst = new HashMap<>();
    private double weights;
    private int added;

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

        double weight() {
            return query.demand.weight();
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

    /** A query that is held to its share takes no place, or a few of them would keep all others waiting. */
    int placesTaken() {
        return (int) running.keySet().stream().filter(query -> !query.isHeld()).count();
    }

    /** Those of the {@link #placesTaken} whose queries are past their reductions. */
    int placesOfReduced() {
        return (int) running.keySet().stream()
                .filter(query -> !query.isHeld() && query.isReduced)
                .count();
    }

    /** Whether {@link #startNext} would start an outsized query. */
    boolean hasOutsized(int places, long nowMillis) {
        return outsized(places, nowMillis) != null;
    }

    boolean isEmpty() {
        return waiting.isEmpty() && running.isEmpty();
    }

    /** Any of the waiting queries. All belong to one user. */
    Optional<ScheduledQuery> anyWaiting() {
        return waiting.keySet().stream().findFirst();
    }

    /** The time that a finished query's tasks have taken together, on average. */
    double meanSlotMillis() {
        return durations.meanSlotMillis();
    }

    void add(ScheduledQuery query) {
        int[] turns = turnsByAnalyst.computeIfAbsent(query.demand.analyst(), analyst -> new int[2]);
        waiting.put(query, new Entry(query, durations.of(query), turns));
        weights += query.demand.weight();
        added++;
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
        Entry outsized = outsized(places, nowMillis);
        Entry quick = outsized == null && (express < places / 3 || isLate(nowMillis)) ? quickest() : null;
        Entry next = outsized != null ? outsized : quick != null ? quick : longest(places);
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

    /** How long it will have taken in the end, at the pace that it has had so far, and at least the time until now. */
    double forecastMillis(long nowMillis) {
        double done = fractionDone().orElse(0);
        return (nowMillis - beganMillis) / (done < FRACTION_FOR_A_FORECAST ? 1 : done);
    }

    boolean isLate(long nowMillis) {
        return terms.deadline()
                .filter(deadline -> beganMillis + forecastMillis(nowMillis) > deadline.toEpochMilli())
                .isPresent();
    }

    /** Null if none waits. Once a query of its shape has ended, that one's time tells more than a weight. */
    private Entry outsized(int places, long nowMillis) {
        double least = weights * Math.max(1.0 / places, (double) MEANS_OF_AN_OUTSIZED_QUERY / added);
        return waiting.values().stream()
                .filter(entry -> entry.weight() > least && !entry.shape.isKnown())
                .max(Comparator.comparingDouble(Entry::weight))
                .filter(entry -> !isLate(nowMillis))
                .orElse(null);
    }

    /** Null if no query is known, or else guessed, to be quicker than most. */
    private Entry quickest() {
        return waiting.values().stream()
                .filter(entry -> entry.shape.isKnown() && entry.shape.expectedMillis() < durations.meanMillis())
                .min(inTurn(EXPRESS).thenComparingDouble(entry -> entry.shape.expectedMillis()))
                .or(() -> waiting.values().stream()
                        .filter(entry -> !entry.shape.isKnown() && entry.weight() < weights / added / 2)
                        .min(inTurn(EXPRESS).thenComparingDouble(Entry::weight)))
                .orElse(null);
    }

    /** A query that would outlast the others if it waited for its analyst's turn does not wait. */
    private Entry longest(int places) {
        Comparator<Entry> longestFirst = Comparator.<Entry>comparingDouble(entry -> -entry.shape.suspectedMillis())
                .thenComparingDouble(entry -> -entry.weight());
        return waiting.values().stream()
                .filter(entry -> entry.shape.isKnown())
                .min(longestFirst)
                .filter(entry -> 2 * entry.shape.expectedMillis() > waitingMillis() / places)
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
