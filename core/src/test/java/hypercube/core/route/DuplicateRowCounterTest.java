package hypercube.core.route;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DuplicateRowCounterTest {
    /** A table that took its slots from these hashes' high bits would need about 10^12 steps. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void countsRowsWhoseHashesWereMadeToCollide() {
        var occurrences = new DuplicateRowCounter();
        for (int earlier = 0; earlier < 2; earlier++) {
            for (long hash = 0; hash < 1_000_000; hash++) {
                assertEquals(earlier, occurrences.next(hash));
            }
        }
    }
}
