package hypercube.core.schedule;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class RunPacerTest {
    private final RunPacer pacer = new RunPacer();
    private long nowNanos = -5;

    @Test
    void aMillionShortSlicesTakeFewRequests() {
        assertTrue(requests(1_000_000, Duration.ofNanos(20_000)) < 220);
    }

    @Test
    void longSlicesComeOneByOne() {
        assertEquals(100, requests(100, Duration.ofMillis(60)));
    }

    @Test
    void oneLongRunIsEnoughToShortenTheNext() {
        requests(1_000, Duration.ofMillis(1));
        requests(1, Duration.ofSeconds(1));
        assertEquals(1, pacer.nextLength(nowNanos));
    }

    private int requests(int slices, Duration each) {
        int requests = 0;
        for (int left = slices; left > 0; requests++) {
            int length = Math.min(left, pacer.nextLength(nowNanos));
            pacer.begin(length, nowNanos);
            nowNanos += length * each.toNanos();
            left -= length;
        }
        return requests;
    }
}
