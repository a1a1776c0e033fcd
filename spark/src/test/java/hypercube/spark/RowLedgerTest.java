package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.CodedException;
import hypercube.core.layout.KeySelection;
import hypercube.spark.ledger.FetchReason;
import hypercube.spark.ledger.JoinProgress;
import hypercube.spark.ledger.RowEstimate;
import hypercube.spark.ledger.RowLedger;
import hypercube.spark.ledger.Work;
import java.util.List;
import org.junit.jupiter.api.Test;
import scala.Option;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;
import scala.util.Right;

class RowLedgerTest {
    private static final FetchReason PLANNED = FetchReason.Planned$.MODULE$;
    private static final FetchReason RECOVERY = FetchReason.Recovery$.MODULE$;
    private static final FetchReason PLACEMENT = FetchReason.Placement$.MODULE$;
    private static final Work READER = new Work.ShuffleReader(new Right<>(1));
    private static final Work SHARDS = new Work.Shards("first run", 0, KeySelection.ORDINARY);

    private final RowLedger ledger = told(Long.MAX_VALUE);

    @Test
    void tasksThatRunSideBySideShareOneBudget() {
        assertTrue(grantShuffle(1, 300));
        for (int task = 0; task < 3; task++) assertTrue(ledger.grant(READER, partitions(task), 100, RECOVERY));
        assertFalse(ledger.grant(READER, partitions(3), 100, RECOVERY));
        assertEquals(600, ledger.otherRows());
    }

    @Test
    void aLaterStepIsRefusedOnceRecoveriesHaveSpentItsPart() {
        assertTrue(grantShuffle(1, 100));
        assertTrue(ledger.grant(READER, partitions(0), 400, RECOVERY));
        assertTrue(grantShuffle(1, 100), "It is the same exchange");
        assertFalse(grantShuffle(2, 200));
        assertEquals(500, ledger.otherRows());
    }

    @Test
    void aMistakeInABoundFailsNoQueryThatFetchesItsRowsTwiceAtMost() {
        assertTrue(grantShuffle(1, 1000));
        assertTrue(ledger.grant(READER, partitions(0), 1000, RECOVERY));
        assertFalse(ledger.grant(READER, partitions(1), 1, RECOVERY));
    }

    @Test
    void nothingIsRefusedBeforeAFault() {
        assertTrue(ledger.grant(SHARDS, partitions(0), 1000, PLACEMENT));
        assertTrue(grantShuffle(1, 10));
    }

    @Test
    void aPartitionThatIsAskedForAgainIsARecoveryWhateverTheReason() {
        assertTrue(ledger.grant(SHARDS, partitions(0, 1), 500, PLACEMENT));
        assertTrue(ledger.grant(SHARDS, partitions(2), 500, PLACEMENT));
        var secondRun = new Work.Shards("second run", 0, KeySelection.ORDINARY);
        assertTrue(ledger.grant(secondRun, partitions(0), 500, PLACEMENT));
        assertFalse(ledger.grant(SHARDS, partitions(3, 1), 1, PLACEMENT));
        assertEquals(1500, ledger.otherRows());
    }

    @Test
    void aShuffleIsHeldAgainstTheLimitOnceAndBeforeItIsCounted() {
        var limited = told(150);
        for (int planning = 0; planning < 2; planning++) limited.grantOrFail(new Work.Shuffle(1, false), 100, 800);
        var refusal = assertThrows(
                IllegalStateException.class, () -> limited.grantOrFail(new Work.Shuffle(2, false), 100, 800));
        assertEquals("200 rows", refusal.getMessage());
        assertEquals(100, limited.otherRows());
        assertEquals(800, limited.networkBytes());
    }

    @Test
    void eachReaderOfABlockHasItsOwnBudgetAndNoneOfItIsOtherRows() {
        var cell = block(100, true);
        assertTrue(grantBlock(cell, 1, 150));
        assertFalse(grantBlock(cell, 1, 1));
        assertTrue(grantBlock(cell, 2, 100));
        assertEquals(250, ledger.rowsOf(cell));
        assertEquals(0, ledger.otherRows());
        assertTrue(grantBlock(block(100, false), 1, 1000), "No executor can be lost");
    }

    @Test
    void aBlockLendsWhatItCanSpareUntilItsLoansAreForgiven() {
        block(Long.MAX_VALUE, true);
        var cell = block(100, true);
        assertTrue(ledger.grant(READER, partitions(0), 650, RECOVERY));
        assertFalse(ledger.grant(READER, partitions(1), 1, RECOVERY));
        assertTrue(grantBlock(cell, 1, 100));
        assertFalse(grantBlock(cell, 1, 50));
        ledger.forgiveLoans(cell);
        assertTrue(grantBlock(cell, 1, 50));
    }

    @Test
    void aTaskIsHeldAgainstTheLimitOnceAndAlsoAfterTheWatchHasClosed() {
        var limited = told(150);
        var sent = new Work.SentByTasks(1);
        for (int attempt = 0; attempt < 2; attempt++) assertTrue(limited.grant(sent, partitions(0), 100, PLANNED));
        assertEquals(0, limited.otherRows());
        limited.close();
        assertThrows(CodedException.class, () -> limited.grant(sent, partitions(1), 100, PLANNED));
    }

    /** Its estimate is 100 rows. */
    private JoinProgress block(long keptRows, boolean isEnforced) {
        var block = new JoinProgress(1);
        ledger.open(block, 100, keptRows, isEnforced);
        ledger.follow(block);
        return block;
    }

    private boolean grantBlock(JoinProgress block, long reader, long rows) {
        return ledger.grant(new Work.Block(block, reader), partitions(0), rows, PLANNED);
    }

    /** Its estimate is a bound on 300 rows, with its reserve. */
    private static RowLedger told(long limitRows) {
        var ledger = new RowLedger(Option.empty(), limitRows, total -> {
            throw new IllegalStateException(total + " rows");
        });
        ledger.addRowsAfterJoins(RowEstimate.exactly(400));
        ledger.commit();
        return ledger;
    }

    private boolean grantShuffle(int operator, long rows) {
        return ledger.grant(new Work.Shuffle(operator, false), partitions(), rows, PLANNED);
    }

    private static Seq<Object> partitions(Object... numbers) {
        return CollectionConverters.asScala(List.of(numbers)).toSeq();
    }
}
