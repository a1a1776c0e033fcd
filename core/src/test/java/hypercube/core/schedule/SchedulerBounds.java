package hypercube.core.schedule;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.schedule.SimulatedQuery.Round;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Holds each decision against the scheduler's bounds, by the simulated host's own books. */
final class SchedulerBounds {
    final int mostQueries;

    private final SimulatedCluster cluster;
    private final Collection<Round> rounds;
    private final Set<SimulatedQuery> waitingInteractive = new LinkedHashSet<>();
    private final Set<SimulatedQuery> running = new LinkedHashSet<>();
    private final SimulatedClock clock;
    private final Map<SimulatedQuery, Long> hoggedMillis = new HashMap<>();
    private ClusterReading reading = ClusterReading.NONE;
    private long measuredMillis;
    private boolean justMeasured;
    private Set<String> held = Set.of();
    private int inHand;

    SchedulerBounds(int mostQueries, SimulatedCluster cluster, Collection<Round> rounds, SimulatedClock clock) {
        this.mostQueries = mostQueries;
        this.cluster = cluster;
        this.rounds = rounds;
        this.clock = clock;
    }

    int queriesInPasses() {
        return count(query -> query.isInPasses);
    }

    void submitted(SimulatedQuery query) {
        inHand++;
        if (!isInBatch(query)) {
            waitingInteractive.add(query);
        }
    }

    void ended(SimulatedQuery query) {
        inHand--;
        waitingInteractive.remove(query);
        running.remove(query);
    }

    void told(List<SchedulerEvent> events) {
        justMeasured = false;
        for (SchedulerEvent event : events) {
            if (event instanceof SchedulerEvent.Measured measured) {
                reading = measured.reading();
                justMeasured = true;
            }
        }
    }

    /** An interactive query has no batch that could give it more credit than a few seconds of the cluster. */
    void decided(List<SchedulerDecision> decisions) {
        for (SchedulerDecision decision : decisions) {
            if (decision instanceof SchedulerDecision.HoldToShares hold) {
                held = hold.coresByQuery().keySet();
                assertTrue(held.size() <= FairShares.mostHeld(reading.cores()), "too many queries are held");
                assertTrue(held.isEmpty() || inHand > 1, "a query is held although it is alone");
                assertTrue(
                        hold.coresByQuery().values().stream()
                                .allMatch(cores -> cores > 0 && 2 * cores <= reading.cores()),
                        "a share is wrong");
            }
        }
        if (justMeasured) {
            for (SimulatedQuery query : running) {
                boolean hogs = !isInBatch(query)
                        && inHand > 1
                        && reading.tasksByQuery().getOrDefault(query.id, 0) >= 0.75 * reading.cores()
                        && !held.contains(query.id)
                        && held.size() < FairShares.mostHeld(reading.cores());
                hoggedMillis.put(
                        query, hogs ? hoggedMillis.getOrDefault(query, 0L) + clock.millis() - measuredMillis : 0);
                assertTrue(hoggedMillis.get(query) < 15_000, "a runaway keeps more than its share");
            }
            measuredMillis = clock.millis();
        }
    }

    void started(SimulatedQuery query) {
        assertTrue(!query.hasStarted && running.add(query), "a query starts twice");
        waitingInteractive.remove(query);
        assertTrue(running.size() <= mostQueries, "too many queries run");
        assertTrue(count(SchedulerBounds::isInBatch) <= mostQueries - mostQueries / 4, "batches leave no place");
        assertTrue(runningInteractive() <= mostQueries - mostQueries / 4, "interactive queries leave no place");
        assertTrue(ofItsUser(query) <= query.demand.user().mostRunning(), "a user runs too many queries");
        query.demand
                .batch()
                .ifPresent(terms -> assertTrue(
                        count(other -> other.demand.batch().equals(query.demand.batch()))
                                <= terms.parallel().orElse(mostQueries),
                        "a batch runs too many queries"));
    }

    /** A query's later rounds share what its first was given, and nobody is kept from a cluster that idles. */
    void started(Round round) {
        assertEquals(0, round.openTasks, "a round starts twice");
        List<Round> granted =
                rounds.stream().filter(other -> other.openTasks > 0).toList();
        List<Round> holders = granted.stream()
                .filter(other -> !held.contains(other.query().id)
                        && !other.query().hasEnded
                        && (other.isJoining || clock.millis() - other.mappedMillis < RoundQueue.UNREAD_MILLIS))
                .toList();
        int busySlots = reading.tasksByQuery().entrySet().stream()
                .mapToInt(query -> held.contains(query.getKey()) ? 0 : query.getValue())
                .sum();
        if (justMeasured && busySlots == 0 || granted.stream().anyMatch(other -> other.query() == round.query())) {
            return;
        }
        int openTasks = holders.stream()
                .filter(this::takesTurns)
                .mapToInt(other -> other.openTasks)
                .sum();
        assertTrue(
                !takesTurns(round) || openTasks <= reading.cores() || justMeasured && busySlots < reading.cores(),
                "long joins do not take turns");
        long taken = holders.stream()
                .mapToLong(other -> memory(other, other.openTasks))
                .sum();
        long needed = memory(round, round.demand.tasks());
        long all = reading.executors().size() * SimulatedCluster.CELL_BYTES;
        assertTrue(
                cluster.coresEach == 1 || taken == 0 || 50 * needed <= all || taken + needed <= all,
                "memory is overdrawn");
    }

    void assertNoInteractiveQueryWaitsNeedlessly() {
        for (SimulatedQuery query : waitingInteractive) {
            assertFalse(
                    running.size() < mostQueries
                            && runningInteractive() < mostQueries - mostQueries / 4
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

    private boolean takesTurns(Round round) {
        return isInBatch(round.query()) && round.demand.workNanos() / reading.cores() > 100e6;
    }

    private static boolean isInBatch(SimulatedQuery query) {
        return query.demand.batch().isPresent();
    }

    private int runningInteractive() {
        return running.size() - count(SchedulerBounds::isInBatch);
    }

    private int ofItsUser(SimulatedQuery query) {
        return count(
                other -> other.demand.user().name().equals(query.demand.user().name()));
    }

    private int count(Predicate<SimulatedQuery> which) {
        return (int) running.stream().filter(which).count();
    }
}
