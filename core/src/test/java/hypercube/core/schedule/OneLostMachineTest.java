package hypercube.core.schedule;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.tile.WordHash;
import hypercube.testing.KnownIssue;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** One lost machine fails no round, also in the cases that {@link JoinStageSchedulerTest} leaves out. */
@Tag("slow")
class OneLostMachineTest {
    private static final int ROUNDS = 200;
    private static final long WORK_MILLIS = 60_000;
    private static final List<Shuffle> SHUFFLES = IntStream.range(0, ROUNDS / 10)
            .mapToObj(seed -> Shuffle.draw(new Random(WordHash.route(seed))))
            .flatMap(Optional::stream)
            .filter(shuffle ->
                    shuffle.capacity().machines() >= 3 && shuffle.capacity().machines() <= 5)
            .toList();

    @Test
    void whenItAccusesAnotherAndCellsAreSmall() {
        assertNoneIsExhausted(host -> {
            host.run();
            host.accuse(WORK_MILLIS);
        });
    }

    @Test
    void whenOtherQueriesHoldSlotsForOverTenMinutes() {
        assertNoneIsExhausted(host -> {
            host.crowd(2_400_000);
            host.at(600_000 + 2 * WORK_MILLIS, () -> host.kill(0));
            host.run();
        });
    }

    /** One round in fifty ends like this one. */
    @Test
    @KnownIssue(name = "unused-slot-exhausts-budget", failsWith = "The retry budget is exhausted")
    void whenTheHostLeavesFreeSlotsUnusedForOverTenMinutes() {
        int seed = 27;
        var random = new Random(WordHash.route(seed));
        var host = new Simulation(SHUFFLES.get(seed % SHUFFLES.size()), WORK_MILLIS, random, Simulation.Start.PLAIN);
        host.leavesSlotsUnused = true;
        host.crowd(2_400_000);
        host.at(600_000 + 2 * WORK_MILLIS, () -> host.kill(0));
        host.run();
        assertFalse(host.exhausted, "The retry budget is exhausted");
    }

    /** Few orders of events lead here. These seeds, which a search found, give one of them on three machines. */
    @Test
    void whenItComesBackAndIsLostAgain() {
        var shuffle = Shuffle.draw(new Random(WordHash.route(34))).orElseThrow();
        var random = new Random(WordHash.route(103234));
        var host = new Simulation(shuffle, WORK_MILLIS, random, Simulation.Start.PLAIN);
        host.crowd(10_000);
        host.at(1 + random.nextLong(2 * WORK_MILLIS), () -> host.flap(WORK_MILLIS));
        host.run();
        assertFalse(host.exhausted, "The retry budget is exhausted");
    }

    /**
     * Round 23457 of 25,000 in {@link ManySchedulesTest}. Its one cell lands on the one slow machine of 16, and the machine
     * that is lost has nothing to do with it.
     */
    @Test
    void aCellOnASlowMachineEndsWithinTheHour() {
        var shuffle = Shuffle.draw(new Random(WordHash.route(966))).orElseThrow();
        var random = new Random(WordHash.route(23457));
        long workMillis = List.of(100, 2_000, 60_000).get(random.nextInt(3));
        var host = new Simulation(shuffle, workMillis, random, Simulation.Start.PLAIN);
        if (random.nextBoolean()) host.crowd(10_000);
        host.at(1 + random.nextLong(2 * workMillis), () -> host.kill(random.nextLong(workMillis)));
        host.run();
        assertFalse(host.exhausted, "The retry budget is exhausted");
    }

    /**
     * An early block's output is needed for as long as the chain runs, so it may meet one loss after another. That is not
     * always covered, since the second machine may have redone the first one's work and so hold nearly all the rows.
     */
    @Test
    void anEarlyBlockMostlySurvivesASecondLoss() {
        List<Integer> exhausted = exhausted(Simulation.Start.EARLY, host -> {
            host.run();
            host.loseFinished();
            assertFalse(host.exhausted, "One loss has exhausted the retry budget");
            host.loseFinished();
        });
        assertTrue(exhausted.size() < ROUNDS / 5, exhausted.size() + " rounds exhausted their retry budget");
    }

    private static void assertNoneIsExhausted(Consumer<Simulation> round) {
        assertEquals(
                List.of(),
                exhausted(Simulation.Start.PLAIN, round),
                "The rounds with these seeds exhausted their retry budget");
    }

    private static List<Integer> exhausted(Simulation.Start start, Consumer<Simulation> round) {
        return IntStream.range(0, ROUNDS)
                .parallel()
                .filter(seed -> {
                    var random = new Random(WordHash.route(seed));
                    var host = new Simulation(SHUFFLES.get(seed % SHUFFLES.size()), WORK_MILLIS, random, start);
                    round.accept(host);
                    return host.exhausted;
                })
                .boxed()
                .toList();
    }
}
