package hypercube.core.route;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class DuplicateRowCounterTest {
    /** A table that took its slots from these hashes' high bits would need about 10^12 steps. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void countsRowsWhoseHashesWereMadeToCollide(@TempDir Path scratch) {
        var occurrences =
                new DuplicateRowCounter(() -> scratch.resolve(UUID.randomUUID().toString()));
        for (int earlier = 0; earlier < 2; earlier++) {
            for (long hash = 0; hash < 1_000_000; hash++) {
                assertEquals(earlier, occurrences.next(hash));
            }
        }
    }

    @Test
    void aSplitOfManyDistinctRowsTakesLittleOfTheHeapAndLeavesNoFile(@TempDir Path scratch) {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        try (var occurrences =
                new DuplicateRowCounter(() -> scratch.resolve(UUID.randomUUID().toString()))) {
            for (long hash = 0; hash < 2_000_000; hash++) {
                occurrences.next(hash);
            }
            assertEquals(1, occurrences.next(0));
        }
        assertTrue(threads.getCurrentThreadAllocatedBytes() - before < 20 << 20);
        assertEquals(0, scratch.toFile().list().length);
    }
}
