package hypercube.core.schedule;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Whole nights under faults. Every slice must count once, no bound may be passed, and every night must end. {@code
 * -Dnights=10000} makes a long run, in which one night in fifty is of full size.
 */
@Tag("slow")
class SimulatedNightTest {
    private static final int NIGHTS = Integer.getInteger("nights", 100);

    private final Set<String> seen = ConcurrentHashMap.newKeySet();

    @Test
    void everyNightEndsWithinItsBounds() {
        List<String> failures = IntStream.range(0, NIGHTS)
                .parallel()
                .mapToObj(seed -> failureOf(seed, UnaryOperator.identity()))
                .flatMap(Optional::stream)
                .toList();
        assertEquals(List.of(), failures.stream().limit(10).toList(), failures.size() + " nights have failed");
        var expected = Set.of(
                "loss",
                "full disk",
                "CANCELLED",
                "RefuseRound",
                "CountTiles",
                "NameRunaway",
                "HoldToShares",
                "Stalled");
        assertTrue(seen.containsAll(expected), seen::toString);
    }

    @Test
    void aNightOfLongJoinsEndsBesideAVerySlowMachine() {
        assertEquals(Optional.empty(), failureOf(510, UnaryOperator.identity()));
    }

    @Test
    void aNightFollowsFromItsSeed() {
        IntStream.range(1, 10)
                .forEach(seed -> assertEquals(night(seed).run(), night(seed).run()));
    }

    @Test
    void aSchedulerThatForgetsItsLimitIsCaught() {
        assertCaught(
                "too many queries|no place", event -> event instanceof SchedulerEvent.QueriesLimited ? null : event);
    }

    @Test
    void aLeaseThatIsNeverGivenBackIsCaught() {
        assertCaught("still holds|hangs", event -> event instanceof SchedulerEvent.RoundClosed ? null : event);
    }

    @Test
    void scratchSpaceThatIsNotCountedIsCaught() {
        assertCaught(
                "disk is overdrawn",
                changing(d -> new RoundDemand(
                        d.tasks(), d.workNanos(), d.cells(), d.cellBytes(), Map.of(), false, d.isInBatch())));
    }

    @Test
    void memoryThatIsNotCountedIsCaught() {
        assertCaught(
                "memory is overdrawn",
                changing(d -> new RoundDemand(
                        d.tasks(), d.workNanos(), d.cells(), 0, d.scratchBytes(), d.isForecast(), d.isInBatch())));
    }

    @Test
    void longJoinsThatDoNotTakeTurnsAreCaught() {
        assertCaught(
                "long joins",
                changing(d -> new RoundDemand(
                        d.tasks(), 0, d.cells(), d.cellBytes(), d.scratchBytes(), d.isForecast(), d.isInBatch())));
    }

    @Test
    void tasksThatAreNotCountedAreCaught() {
        assertCaught("more than its share", event -> {
            if (event instanceof SchedulerEvent.Measured measured) {
                ClusterReading all = measured.reading();
                return new SchedulerEvent.Measured(new ClusterReading(
                        all.executors(),
                        all.machines(),
                        all.cores(),
                        all.driverLoad(),
                        Map.of("", all.runningTasks()),
                        all.finishedTasks()));
            }
            return event;
        });
    }

    private static UnaryOperator<SchedulerEvent> changing(UnaryOperator<RoundDemand> change) {
        return event -> event instanceof SchedulerEvent.RoundRequested requested
                ? new SchedulerEvent.RoundRequested(requested.round(), change.apply(requested.demand()))
                : event;
    }

    private void assertCaught(String by, UnaryOperator<SchedulerEvent> defect) {
        assertTrue(IntStream.range(1, 50)
                .mapToObj(seed -> failureOf(seed, defect))
                .flatMap(Optional::stream)
                .anyMatch(failure -> failure.matches("(?s).*(" + by + ").*")));
    }

    private Optional<String> failureOf(int seed, UnaryOperator<SchedulerEvent> defect) {
        SimulatedNight night = night(seed);
        night.defect = defect;
        try {
            night.run();
            seen.addAll(night.seen);
            return Optional.empty();
        } catch (AssertionError | RuntimeException failure) {
            return Optional.of("Seed %d, at %,d ms: %s%n".formatted(seed, night.clock.millis(), failure));
        }
    }

    private static SimulatedNight night(int seed) {
        if (seed % 50 == 0) {
            return seed % 100 == 0 ? new SimulatedNight(seed, 250, 8, 2000) : new SimulatedNight(seed, 1000, 2, 2000);
        }
        var random = new Random(31L * seed * seed);
        return new SimulatedNight(
                seed,
                List.of(1, 2, 3, 4, 4, 8, 16, 32).get(random.nextInt(8)),
                List.of(1, 2, 4, 8).get(random.nextInt(4)),
                List.of(1, 10, 50, 200, 200, 500).get(random.nextInt(6)));
    }
}
