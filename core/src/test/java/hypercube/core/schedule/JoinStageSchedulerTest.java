package hypercube.core.schedule;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.join.PartRange;
import hypercube.core.schedule.Simulation.Start;
import hypercube.core.shuffle.Slice;
import hypercube.core.tile.WordHash;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Seeded rounds under faults. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Tag("slow")
class JoinStageSchedulerTest {
    private List<Shuffle> shuffles;

    private final Set<String> struck = ConcurrentHashMap.newKeySet();

    private final class Round {
        final Shuffle shuffle;
        final Random random;
        final long workMillis;
        final Simulation host;

        Round(int seed, Start start) {
            shuffle = shuffles.get(seed % shuffles.size());
            random = new Random(WordHash.route(seed));
            workMillis = List.of(100, 2_000, 60_000).get(random.nextInt(3));
            host = new Simulation(shuffle, workMillis, random, start);
            host.longestRun = longestRun();
            if (random.nextBoolean()) {
                host.crowd(Math.min(10_000, 2 * workMillis));
            }
        }

        void strike(String name, int times, BooleanSupplier fault) {
            for (int time = 0; time < times; time++) {
                host.at(1 + random.nextLong(2 * workMillis), () -> note(name, fault.getAsBoolean()));
            }
        }

        void runUnexhausted() {
            run();
            assertFalse(host.exhausted, "the retry budget is exhausted");
        }

        /** The promises that hold whatever happens. */
        void run() {
            host.run();
            var report = host.scheduler.report(0, 0, Map.of());
            assertEquals(host.fetchedRows, report.rows(), "the rows accounted for");
            assertTrue(host.fetchedRows <= 1.5 * host.scheduler.estimatedRows(), "more than 1.5 times the estimate");
            var covered = shuffle.coveredOnce(host.output());
            if (!host.exhausted && !host.isSatisfied()) {
                var all = shuffle.plan().grid().cells().stream().map(cell -> new Slice(cell, PartRange.ALL, false));
                assertTrue(shuffle.coveredOnce(all).equals(covered), "a slice is missing");
            }
            note("run", host.slicesInRuns > 0);
            note("decline", host.declines > 0);
            note("late claim", host.lateClaims > 0);
            note("exhaustion", host.exhausted);
            note("cut", report.events().stream().anyMatch(event -> event.what().contains("is cut")));
            note(
                    "repeat",
                    report.events().stream().anyMatch(event -> event.what().contains("again")));
        }
    }

    int rounds() {
        return 200;
    }

    int longestRun() {
        return 1;
    }

    @BeforeEach
    void forgetFaults() {
        struck.clear();
    }

    @BeforeAll
    void plan() {
        shuffles = LongStream.range(0, rounds() / 10)
                .parallel()
                .mapToObj(seed -> Shuffle.draw(new Random(WordHash.route(seed))))
                .flatMap(Optional::stream)
                .toList();
    }

    @Test
    void everySliceIsInTheOutputOnceWhateverHappens() {
        each(round -> {
            Simulation host = round.host;
            Random random = round.random;
            long millis = round.workMillis;
            round.strike("kill", random.nextInt(2), () -> host.kill(random.nextLong(millis)));
            round.strike("freeze", random.nextInt(3), () -> host.freeze(random.nextLong(millis), millis / 4));
            round.strike("failure", random.nextInt(3), host::failAttempt);
            round.strike("duplicate", random.nextInt(3), host::duplicateAttempt);
            round.strike("lost output", random.nextInt(3), host::loseOutput);
            round.strike("damage", random.nextInt(2), host::damageFetch);
            round.run();
        });
        assertEquals(longestRun() > 1, struck.contains("run"));
        var faults = List.of("kill", "freeze", "failure", "duplicate", "lost output", "damage");
        assertTrue(struck.containsAll(faults), struck::toString);
        assertTrue(
                struck.containsAll(List.of("decline", "late claim", "exhaustion", "cut", "repeat")), struck::toString);
    }

    @Test
    void consumersThatStopEarlySeeNoSliceTwice() {
        each(round -> {
            round.strike("stop", 8, round.host::satisfyConsumer);
            round.strike("lost output", 8, round.host::loseOutput);
            round.run();
        });
        assertTrue(struck.containsAll(List.of("stop", "lost output")), struck::toString);
    }

    @Test
    void withoutFaultsNoRoundFails() {
        each(round -> {
            round.run();
            assertFalse(round.host.exhausted);
        });
    }

    @Test
    void aLaterQueryMayReadTheSameOutput() {
        each(round -> {
            round.run();
            List<Slice> first = round.host.output().toList();
            round.host.runAgain();
            assertEquals(first, round.host.output().toList());
        });
    }

    @Test
    void losingOneExecutorNeverExhaustsTheRetryBudget() {
        each(round -> {
            round.strike("kill", 1, () -> round.host.kill(round.random.nextLong(round.workMillis)));
            round.run();
            assertFalse(round.host.exhausted, "the retry budget is exhausted");
        });
        assertTrue(struck.contains("kill"));
    }

    @Test
    void aBusyNightsFewTasksSurviveALossAndShareTheLostCells() {
        each(Start.IN_A_BUSY_NIGHT, round -> {
            round.strike("kill", 1, () -> round.host.kill(round.random.nextLong(round.workMillis)));
            round.runUnexhausted();
        });
        assertTrue(struck.containsAll(List.of("kill", "cut")), struck::toString);
    }

    @ParameterizedTest
    @EnumSource(names = {"WITH_LATE_MACHINES", "WITH_LONG_FETCHES"})
    void norDoesItHoweverTheRoundBegan(Start start) {
        each(start, round -> {
            round.strike("kill", 1, () -> round.host.kill(round.random.nextLong(round.workMillis)));
            round.runUnexhausted();
        });
        assertTrue(struck.contains("kill"));
    }

    @Test
    void norWhenOtherQueriesHoldSlotsForMinutes() {
        each(Start.CONCURRENT, round -> {
            round.host.crowd(120_000);
            round.host.at(20_000 + round.random.nextLong(100_000), () -> note("kill", round.host.kill(0)));
            round.runUnexhausted();
        });
        assertTrue(struck.contains("kill"));
    }

    @Test
    void norWhenTheMachineComesBackAndIsLostAgain() {
        each(round -> {
            round.strike("flap", 1, () -> round.host.flap(round.workMillis));
            round.runUnexhausted();
        });
        assertTrue(struck.contains("flap"));
    }

    @Test
    void norWhenItIsOnlySuspectedAndAccusesAnother() {
        each(round -> {
            round.run();
            note("accusation", true);
            round.host.accuse(round.workMillis);
            round.runUnexhausted();
        });
        assertTrue(struck.contains("accusation"));
    }

    /** So it goes for a join that feeds another, whose tasks report each map output that they cannot reach. */
    @Test
    void norWhenItAccusesEveryOther() {
        each(round -> {
            round.run();
            long fetched = round.host.fetchedRows;
            round.host.accuseAll();
            round.runUnexhausted();
            assertEquals(fetched, round.host.fetchedRows);
        });
    }

    @Test
    void besideOtherRoundsSlowProcessorsCostATenthAtMost() {
        each(Start.CONCURRENT, round -> {
            round.run();
            assertTrue(round.host.fetchedRows <= 1.1 * round.host.scheduler.estimatedRows());
        });
    }

    @Test
    void aSlowMachineIsHelpedAtAHigherPrice() {
        each(Start.CONCURRENT, round -> {
            if (round.shuffle.capacity().machines() >= 8) {
                round.host.slowDown();
                round.runUnexhausted();
                note("dear help", round.host.fetchedRows > 1.1 * round.host.scheduler.estimatedRows());
            }
        });
        assertTrue(struck.contains("dear help"));
    }

    @Test
    void theSlicesThatAStragglerHasBegunGoToOthers() {
        each(Start.CONCURRENT, round -> {
            round.host.at(1 + round.random.nextLong(round.workMillis), round.host::slowDown);
            round.host.watchForStragglers();
            round.runUnexhausted();
            note("recall", round.host.recalls > 0);
        });
        assertTrue(struck.contains("recall"));
    }

    @Test
    void aRecallKeepsThePromisesBesideALoss() {
        each(round -> {
            round.host.slowDown();
            round.host.watchForStragglers();
            round.strike("kill", 1, () -> round.host.kill(round.random.nextLong(round.workMillis)));
            round.run();
        });
    }

    @Test
    void nothingIsRecalledFromMachinesThatAreNotKnownToBeSlow() {
        each(round -> {
            round.host.watchForStragglers();
            round.runUnexhausted();
            assertEquals(0, round.host.recalls);
        });
    }

    private void note(String what, boolean happened) {
        if (happened) {
            struck.add(what);
        }
    }

    private void each(Consumer<Round> test) {
        each(Start.PLAIN, test);
    }

    private void each(Start start, Consumer<Round> test) {
        List<String> failures = IntStream.range(0, rounds())
                .parallel()
                .mapToObj(seed -> {
                    var round = new Round(seed, start);
                    try {
                        test.accept(round);
                        return null;
                    } catch (AssertionError | RuntimeException failure) {
                        return "Seed %d, %s, cells %s: %s%n%s"
                                .formatted(
                                        seed,
                                        round.shuffle.capacity(),
                                        Arrays.toString(round.host.scheduler.cellRows()),
                                        failure,
                                        String.join("\n", round.host.log));
                    }
                })
                .filter(Objects::nonNull)
                .toList();
        assertEquals(
                0,
                failures.size(),
                () -> failures.stream()
                        .min(Comparator.comparingInt(String::length))
                        .orElseThrow());
    }
}
