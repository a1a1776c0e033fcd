package hypercube.core.schedule;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Map;
import org.junit.jupiter.api.Test;

/** A held query has four threads on four cores. The operating system shares the cores equally among all that run. */
class CoreThrottleTest {
    private static final int CORES = 4;
    private static final long STEP_NANOS = 5_000_000;

    private long nowNanos;
    private long processNanos;
    private final CoreThrottle throttle = new CoreThrottle(() -> nowNanos, () -> processNanos);

    @Test
    void besideOthersWhoWantEveryCoreItGetsItsShare() {
        coresBeside(CORES);
        assertEquals(0.25, coresBeside(CORES), 0.03);
    }

    @Test
    void itGetsTheCoresThatOthersLeaveAndGivesThemBack() {
        coresBeside(1);
        assertEquals(CORES - 1, coresBeside(1), 0.25);
        assertEquals(CORES, coresBeside(0), 0.2);
        coresBeside(CORES);
        assertEquals(0.25, coresBeside(CORES), 0.03);
    }

    @Test
    void aShareThatIsNotRenewedLapses() {
        throttle.hold(Map.of("runaway", 0.001), CORES);
        assertFalse(throttle.pay("runaway", 1_000_000_000));
        assertTrue(throttle.pay("another", 1_000_000_000));
        nowNanos += CoreThrottle.LAPSE_NANOS + 1;
        assertTrue(throttle.pay("runaway", 0));
        assertFalse(throttle.holdsAny());
    }

    /** What the held query gets over five seconds. */
    private double coresBeside(int otherThreads) {
        throttle.hold(Map.of("runaway", 0.25), CORES);
        long used = 0;
        long owed = 0;
        for (int step = 0; step < 1000; step++) {
            int own = throttle.pay("runaway", owed) ? CORES : 0;
            long each = STEP_NANOS * CORES / Math.max(CORES, own + otherThreads);
            owed = own * each;
            used += owed;
            processNanos += (own + otherThreads) * each;
            nowNanos += STEP_NANOS;
        }
        return used / (1000.0 * STEP_NANOS);
    }
}
