package hypercube.core.reduce;

import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BatchArraysTest {
    private static final long[] NONE = new long[0];

    @Test
    void lendsNoArrayTwiceBeforeItIsReclaimed() {
        BatchArrays.reclaim();
        Set<long[]> lent = Collections.newSetFromMap(new IdentityHashMap<>());
        for (int length = 1; length < 40_000; length += 97) {
            long[] array = BatchArrays.atLeast(NONE, length);
            assertTrue(array.length >= length);
            assertTrue(lent.add(array));
            assertSame(array, BatchArrays.atLeast(array, length));
        }
    }

    @Test
    void lendsAReclaimedArrayAgainButOnlyToItsOwnThread() {
        BatchArrays.reclaim();
        long[] first = BatchArrays.atLeast(NONE, 10);
        BatchArrays.reclaim();
        var other =
                CompletableFuture.supplyAsync(() -> BatchArrays.atLeast(NONE, 10), work -> new Thread(work).start());
        assertNotSame(first, other.join());
        assertSame(first, BatchArrays.atLeast(NONE, 1000));
    }
}
