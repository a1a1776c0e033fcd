package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.spark.ledger.ShuffleReads;
import org.junit.jupiter.api.Test;

class ShuffleReadsTest {
    private final ShuffleReads reads = new ShuffleReads();

    @Test
    void theFirstFetchOfEachPartitionIsNoRepeat() {
        assertEquals(0, reads.add("one", 0, new ShuffleReads.Attempt(100, true)));
        assertEquals(0, reads.add("one", 1, new ShuffleReads.Attempt(100, true)));
        assertEquals(0, reads.add("two", 0, new ShuffleReads.Attempt(100, true)));
    }

    @Test
    void aFailedAttemptCostsWhatItHadRead() {
        assertEquals(0, reads.add("one", 0, new ShuffleReads.Attempt(30, true)));
        assertEquals(30, reads.add("one", 0, new ShuffleReads.Attempt(100, true)));
    }

    @Test
    void oneThatWasLostCostsAWholeFetch() {
        assertEquals(0, reads.add("one", 0, new ShuffleReads.Attempt(0, false)));
        assertEquals(100, reads.add("one", 0, new ShuffleReads.Attempt(100, true)));
    }

    @Test
    void afterTwoLostAttemptsAThirdIsChargedForBoth() {
        reads.add("one", 0, new ShuffleReads.Attempt(0, false));
        assertEquals(0, reads.ofAnotherAttempt("one", 0, 100));
        reads.add("one", 0, new ShuffleReads.Attempt(0, false));
        assertEquals(200, reads.ofAnotherAttempt("one", 0, 100));
    }
}
