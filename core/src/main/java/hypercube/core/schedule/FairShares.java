package hypercube.core.schedule;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Holds a query to its share of the cores once it has taken far more than that.
 *
 * <p>Every analyst with a query in hand has an equal share, and nobody more than half. A query may exceed its share by a
 * <i>credit</i>, which is large enough that most never notice. Beyond that its tasks are paused whenever others want
 * their cores. It loses no work, and still gets every core that would otherwise idle.
 */
final class FairShares {
    /** A query that has been held for this long is a runaway. */
    static final long RUNAWAY_MILLIS = 30_000;

    /** The credit is the whole cluster for this long, or for this part of the batch's time if that is more. */
    private static final long LEAST_CREDIT_MILLIS = 2000;

    private static final double CREDIT_OF_BATCH = 0.01;

    /** Nor is a query held before it has taken so many times what its batch's others take. */
    private static final int CREDIT_TIMES_THE_MEAN = 5;

    /**
     * A long query with one task would end the night alone if it got less than a core. So each held query keeps one, as
     * far as these parts of the cluster allow.
     */
    private static final double KEPT_FOR_HELD = 1 / 4.0, KEPT_FOR_RUNAWAYS = 1 / 16.0;

    private final QueryQueue queries;
    private boolean wasHolding;

    FairShares(QueryQueue queries) {
        this.queries = queries;
    }

    /** Paused tasks keep their memory, so there must not be many. */
    static int mostHeld(int cores) {
        return 8 + cores / 32;
    }

    /** @param elapsedMillis the time that the reading stands for */
    void measured(ClusterReading reading, long elapsedMillis, long nowMillis, Consumer<SchedulerDecision> decisions) {
        int cores = reading.cores();
        boolean isContended = queries.size() > 1;
        double analystsShare = (double) cores / Math.max(2, queries.analystsInHand());
        Map<String, Long> busyByAnalyst = queries.running().stream()
                .filter(query -> reading.tasksOf(query) > 0)
                .collect(groupingBy(query -> query.demand.analyst(), counting()));
        for (ScheduledQuery query : queries.running()) {
            int tasks = reading.tasksOf(query);
            query.slotMillis += tasks * elapsedMillis;
            query.heldMillis += query.isHeld() ? elapsedMillis : 0;
            query.heldCores = 0;
            if (isContended && tasks > 0) {
                double share = analystsShare / busyByAnalyst.get(query.demand.analyst());
                query.excessMillis = Math.max(0, query.excessMillis + (tasks - share) * elapsedMillis);
            }
            if (!query.isRunaway && query.heldMillis >= RUNAWAY_MILLIS) {
                query.isRunaway = true;
                decisions.accept(new SchedulerDecision.NameRunaway(query.id));
            }
        }
        List<ScheduledQuery> held = queries.running().stream()
                .filter(query -> isContended && hasSpentItsCredit(query, cores, nowMillis))
                .sorted(Comparator.comparingDouble(query -> -query.excessMillis))
                .limit(mostHeld(cores))
                .toList();
        Map<String, Long> heldByAnalyst =
                held.stream().collect(groupingBy(query -> query.demand.analyst(), counting()));
        for (ScheduledQuery query : held) {
            double kept = cores * (query.isRunaway ? KEPT_FOR_RUNAWAYS : KEPT_FOR_HELD) / held.size();
            query.heldCores = Math.max(analystsShare / heldByAnalyst.get(query.demand.analyst()), Math.min(1, kept));
        }
        if (wasHolding || !held.isEmpty()) {
            decisions.accept(new SchedulerDecision.HoldToShares(
                    held.stream().collect(toMap(query -> query.id, query -> query.heldCores))));
        }
        wasHolding = !held.isEmpty();
    }

    private boolean hasSpentItsCredit(ScheduledQuery query, int cores, long nowMillis) {
        return query.excessMillis > cores * LEAST_CREDIT_MILLIS
                && query.demand
                        .batch()
                        .flatMap(terms -> queries.batch(terms.id()))
                        .map(batch -> query.excessMillis > CREDIT_TIMES_THE_MEAN * batch.meanSlotMillis()
                                && query.excessMillis > CREDIT_OF_BATCH * cores * batch.forecastMillis(nowMillis))
                        .orElse(true);
    }
}
