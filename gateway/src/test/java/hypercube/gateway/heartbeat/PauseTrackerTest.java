package hypercube.gateway.heartbeat;

import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.gateway.heartbeat.HeartbeatMessage.Address;
import hypercube.gateway.heartbeat.PauseTracker.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Executors with real meters, on clocks of the test's own. */
class PauseTrackerTest {
    private static final long MILLION = 1_000_000;

    /** As far as any executor has come. */
    private long nowMillis;

    private final PauseTracker tracker = new PauseTracker(Duration.ofSeconds(12), () -> nowMillis * MILLION);
    private final List<String> verdicts = new ArrayList<>();
    private final List<Executor> all =
            Stream.of("a", "b", "c", "d").map(id -> new Executor(id, id)).toList();
    private final Executor victim = all.get(0);

    @ParameterizedTest
    @CsvSource({"900, 100, 2", "9000, 1000, 2", "180, 20, 12", "500, 500, 6"})
    void anExecutorThatKeepsBeingPausedIsWithdrawn(int pausedMillis, int runMillis, int cycles) {
        repeat(cycles, victim, one -> one.pause(pausedMillis).run(runMillis));
        assertEquals(List.of("WITHDRAW a"), verdicts);
    }

    @Test
    void rarePausesAreSatOutHoweverLong() {
        repeat(20, victim, one -> one.pause(11_000).run(4000));
        repeat(100, victim, one -> one.pause(200).run(800));
        assertEquals(List.of(), verdicts);
    }

    @Test
    void collectionsAreNoPausesEvenOnAStarvedMachine() {
        repeat(20, victim, one -> one.stall(3000, 300, 3000).run(100));
        assertEquals(List.of(), verdicts);
    }

    @Test
    void norIsALongLoopThatKeepsTheOtherThreadsAtASafepoint() {
        repeat(20, victim, one -> one.stall(3000, 3000, 0).run(100));
        assertEquals(List.of(), verdicts);
    }

    @Test
    void nobodyIsWithdrawnWhileManyArePaused() {
        for (int cycle = 0; cycle < 20; cycle++) {
            all.subList(0, 2).forEach(one -> one.pause(900).run(100));
        }
        assertEquals(List.of(), verdicts);
    }

    /** Its threads use up the quota in the first 20 ms of each period, as those of a heavy cell might. */
    @Test
    void aProcessorQuotaIsNoPause() {
        repeat(600, victim, one -> one.pause(80).run(20));
        assertEquals(List.of(), verdicts);
    }

    @Test
    void nobodyIsWithdrawnWhileAFifthOfALargeClusterIsPaused() {
        List<Executor> paused = largeCluster().subList(0, 50);
        for (int second = 0; second < 300; second++) {
            paused.forEach(one -> one.pause(600).run(400));
        }
        assertEquals(List.of(), verdicts);
    }

    @Test
    void pausesThatWanderFromMachineToMachineCostANightFewExecutors() {
        List<Executor> cluster = largeCluster();
        for (int second = 0; second < 300; second++) {
            Executor paused = cluster.get(second / 5);
            cluster.forEach(one -> one.pause(one == paused ? 900 : 0).run(one == paused ? 100 : 1000));
        }
        assertEquals(
                4, verdicts.stream().filter(it -> it.startsWith("WITHDRAW")).count(), verdicts::toString);
    }

    @Test
    void nobodyIsWithdrawnJustAfterALoss() {
        tracker.retain(Set.of("a", "b", "c"));
        repeat(23, victim, one -> one.pause(900).run(100));
        assertEquals(List.of(), verdicts);
        repeat(2, victim, one -> one.pause(900).run(100));
        assertEquals(List.of("WITHDRAW a"), verdicts);
    }

    @Test
    void itIsReplacedOnceItRunsSteadilyAndLaterAfterARelapse() {
        repeat(100, victim, one -> one.pause(900).run(100));
        victim.run(16_000);
        assertEquals(List.of("WITHDRAW a"), verdicts);
        victim.run(3000);
        assertEquals(List.of("WITHDRAW a", "REPLACE a"), verdicts);

        verdicts.clear();
        tracker.retain(Set.of("b", "c", "d"));
        var successor = new Executor("e", "a");
        repeat(100, successor, one -> one.pause(900).run(100));
        successor.run(28_000);
        assertEquals(List.of("WITHDRAW e"), verdicts);
        successor.run(3000);
        assertEquals(List.of("WITHDRAW e", "REPLACE e"), verdicts);
    }

    private List<Executor> largeCluster() {
        return IntStream.range(0, 250)
                .mapToObj(number -> new Executor("x" + number, "host" + number))
                .toList();
    }

    private static void repeat(int times, Executor executor, Consumer<Executor> cycle) {
        for (int count = 0; count < times; count++) {
            cycle.accept(executor);
        }
    }

    private final class Executor {
        private final Address address;
        private long millis = nowMillis;
        private long cpuMillis;
        private long collectorMillis;
        private long beatMillis;
        private final PauseMeter meter =
                new PauseMeter(() -> millis * MILLION, () -> cpuMillis * MILLION, () -> collectorMillis * MILLION);

        Executor(String id, String host) {
            address = new Address(id, host, 7210);
            beat();
        }

        Executor pause(long length) {
            return stall(length, 0, 0);
        }

        /** None of its timers runs meanwhile. Afterwards the beat's thread wakes first. */
        Executor stall(long length, long computed, long collected) {
            millis += length;
            nowMillis = Math.max(nowMillis, millis);
            cpuMillis += computed;
            collectorMillis += collected;
            if (millis - beatMillis >= 500) {
                beat();
            }
            meter.tick();
            return this;
        }

        void run(long length) {
            long tick = PauseMeter.TICK.toMillis();
            for (long ran = 0; ran < length; ran += tick) {
                stall(tick, 8 * tick, 0);
            }
        }

        private void beat() {
            beatMillis = millis;
            Verdict verdict = tracker.hear(address, meter.take());
            if (verdict != Verdict.NONE) {
                verdicts.add(verdict + " " + address.executor());
            }
            if (verdict == Verdict.WITHDRAW) {
                tracker.withdrawn(address);
            }
        }
    }
}
