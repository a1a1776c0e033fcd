package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.spark.estimate.ShuffleReads;
import org.junit.jupiter.api.Test;

class ShuffleReadsTest {
    private final ShuffleReads reads = new ShuffleReads();

    @Test
    void theFirstFetchOfEachPartitionIsNoRepeat() {
        reads.add("one", 0, new ShuffleReads.Attempt(100, true));
        reads.add("one", 1, new ShuffleReads.Attempt(100, true));
        reads.add("two", 0, new ShuffleReads.Attempt(100, true));
        assertEquals(0, reads.repeatedRows());
    }

    @Test
    void aFailedAttemptCostsWhatItHadRead() {
        reads.add("one", 0, new ShuffleReads.Attempt(30, true));
        reads.add("one", 0, new ShuffleReads.Attempt(100, true));
        assertEquals(30, reads.repeatedRows());
    }

    @Test
    void oneThatWasLostCostsAWholeFetch() {
        reads.add("one", 0, new ShuffleReads.Attempt(0, false));
        reads.add("one", 0, new ShuffleReads.Attempt(100, true));
        assertEquals(100, reads.repeatedRows());
    }
}
