package hypercube.gateway.query;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Instant;
import org.junit.jupiter.api.Test;

class RebuildPacingTest {
    private Instant now = Instant.parse("2026-01-01T00:00:00Z");
    private final RebuildPacing pacing = new RebuildPacing(() -> now);

    @Test
    void aFewChangesAreFollowedAtOnceAndEndlessOnesGetAQuarterOfTheTime() {
        for (int change = 0; change < 3; change++) {
            assertTrue(pacing.mayRebuild());
            rebuild(30);
        }
        assertFalse(pacing.mayRebuild());
        Instant end = now.plusSeconds(12_000);
        int rebuilds = 0;
        while (now.isBefore(end)) {
            if (pacing.mayRebuild()) {
                rebuild(30);
                rebuilds++;
            }
            now = now.plusSeconds(1);
        }
        assertEquals(100, rebuilds, 1);
    }

    @Test
    void appendsAreTakenInOnceAnHourAndAfterEachNightThatNeedsThem() {
        assertTrue(pacing.mayTakeInAppends());
        pacing.tookInAppends();
        now = now.plusSeconds(3599);
        assertFalse(pacing.mayTakeInAppends());
        now = now.plusSeconds(1);
        assertTrue(pacing.mayTakeInAppends());
        pacing.nightEnded(true);
        assertFalse(pacing.mayTakeInAppends());
        pacing.nightEnded(false);
        assertTrue(pacing.mayTakeInAppends());
    }

    @Test
    void eachFailureDoublesThePause() {
        for (int seconds : new int[] {60, 120, 240}) {
            pacing.failed();
            now = now.plusSeconds(seconds - 1);
            assertFalse(pacing.mayRebuild());
            now = now.plusSeconds(1);
            assertTrue(pacing.mayRebuild());
        }
    }

    private void rebuild(int seconds) {
        Instant start = now;
        now = now.plusSeconds(seconds);
        pacing.rebuilt(start);
    }
}
