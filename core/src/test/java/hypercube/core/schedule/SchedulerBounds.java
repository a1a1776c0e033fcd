package hypercube.core.schedule;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.schedule.SimulatedQuery.Round;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Holds each decision against the scheduler's bounds, by the simulated host's own books. */
final class SchedulerBounds {
    final int mostQueries;

    private final SimulatedCluster cluster;
    private final Collection<Round> rounds;
    private final Set<SimulatedQuery> waitingInteractive = new LinkedHashSet<>();
    private final Set<SimulatedQuery> running = new LinkedHashSet<>();
    private boolean sawIdleCluster;
    private long measuredCellBytes;

    SchedulerBounds(int mostQueries, SimulatedCluster cluster, Collection<Round> rounds) {
        this.mostQueries = mostQueries;
        this.cluster = cluster;
        this.rounds = rounds;
    }

    int queriesInPasses() {
        return count(query -> query.isInPasses);
    }

    void submitted(SimulatedQuery query) {
        if (!isInBatch(query)) {
            waitingInteractive.add(query);
        }
    }

    void ended(SimulatedQuery query) {
        waitingInteractive.remove(query);
        running.remove(query);
    }

    void told(List<SchedulerEvent> events) {
        sawIdleCluster = false;
        for (SchedulerEvent event : events) {
            if (event instanceof SchedulerEvent.Measured measured) {
                ClusterReading reading = measured.reading();
                sawIdleCluster = 2 * reading.runningTasks() <= cluster.slots();
                measuredCellBytes = reading.executors().size() * SimulatedCluster.CELL_BYTES;
            }
        }
    }

    void started(SimulatedQuery query) {
        assertTrue(query.pool == null && running.add(query), "a query starts twice");
        waitingInteractive.remove(query);
        assertTrue(running.size() <= mostQueries, "too many queries run");
        assertTrue(count(SchedulerBounds::isInBatch) <= mostQueries - mostQueries / 4, "batches leave no place");
        assertTrue(ofItsUser(query) <= query.demand.user().mostRunning(), "a user runs too many queries");
        query.demand
                .batch()
                .ifPresent(terms -> assertTrue(
                        count(other -> other.demand.batch().equals(query.demand.batch()))
                                <= terms.parallel().orElse(mostQueries),
                        "a batch runs too many queries"));
    }

    /** A query's later rounds share what its first was given, and nobody is kept from a cluster that idles. */
    void started(Round round, int tasks) {
        assertTrue(round.openTasks == 0 && tasks > 0 && tasks <= round.demand.tasks(), "a round gets the wrong tasks");
        List<Round> holders =
                rounds.stream().filter(other -> other.openTasks > 0).toList();
        if (sawIdleCluster || holders.stream().anyMatch(other -> other.query() == round.query())) {
            return;
        }
        if (isLong(round) && isInBatch(round.query()) && running.size() > 1) {
            int held = holders.stream()
                    .filter(SchedulerBounds::isLong)
                    .mapToInt(other -> other.openTasks)
                    .sum();
            int forLongJoins = Math.max(cluster.members.size(), cluster.slots() * 3 / 4);
            assertTrue(
                    held + tasks <= forLongJoins || tasks <= cluster.members.size() && held < forLongJoins,
                    "long joins take the slots that are kept for short work");
        }
        long held = holders.stream()
                .mapToLong(other -> memory(other, other.openTasks))
                .sum();
        long needed = memory(round, tasks);
        assertTrue(
                cluster.coresEach == 1
                        || held == 0
                        || 50 * needed <= measuredCellBytes
                        || held + needed <= measuredCellBytes,
                "memory is overdrawn");
    }

    void assertNoInteractiveQueryWaitsNeedlessly() {
        for (SimulatedQuery query : waitingInteractive) {
            assertFalse(
                    running.size() < mostQueries
                            && ofItsUser(query) < query.demand.user().mostRunning(),
                    "an interactive query waits although there is a place");
        }
    }

    /** Then the space that such a query holds cannot be counted on. */
    boolean someQueryHoldsAndWaits() {
        return running.stream().anyMatch(query -> query.work.rounds() > 1);
    }

    private static long memory(Round round, int tasks) {
        return round.demand.cellBytes() * Math.min(round.demand.cells(), tasks);
    }

    private static boolean isLong(Round round) {
        return round.query().work.taskMillis() > 250;
    }

    private static boolean isInBatch(SimulatedQuery query) {
        return query.demand.batch().isPresent();
    }

    private int ofItsUser(SimulatedQuery query) {
        return count(
                other -> other.demand.user().name().equals(query.demand.user().name()));
    }

    private int count(Predicate<SimulatedQuery> which) {
        return (int) running.stream().filter(which).count();
    }
}
