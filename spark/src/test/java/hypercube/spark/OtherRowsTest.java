package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.ledger.FetchReason;
import hypercube.spark.ledger.JoinProgress;
import hypercube.spark.ledger.OtherRows;
import java.util.List;
import org.junit.jupiter.api.Test;
import scala.Option;
import scala.jdk.javaapi.CollectionConverters;

class OtherRowsTest {
    private static final FetchReason RECOVERY = FetchReason.Recovery$.MODULE$;
    private static final FetchReason PLACEMENT = FetchReason.Placement$.MODULE$;

    private final OtherRows other = new OtherRows();

    /** A bound on 300 rows, with its reserve. */
    private final Option<OtherRows.Terms> terms = Option.apply(new OtherRows.Terms(
            400, CollectionConverters.asScala(List.<JoinProgress>of()).toSeq()));

    @Test
    void tasksThatRunSideBySideShareOneBudget() {
        assertTrue(other.grantExchange(1, 300, terms));
        for (int task = 0; task < 3; task++) assertTrue(other.grant(100, RECOVERY, terms));
        assertFalse(other.grant(100, RECOVERY, terms));
        assertEquals(600, other.rows());
    }

    @Test
    void aLaterStepIsRefusedOnceRecoveriesHaveSpentItsPart() {
        assertTrue(other.grantExchange(1, 100, terms));
        assertTrue(other.grant(400, RECOVERY, terms));
        assertTrue(other.grantExchange(1, 100, terms), "It is the same exchange");
        assertFalse(other.grantExchange(2, 200, terms));
        assertEquals(500, other.rows());
    }

    @Test
    void aMistakeInABoundFailsNoQueryThatFetchesItsRowsTwiceAtMost() {
        assertTrue(other.grantExchange(1, 1000, terms));
        assertTrue(other.grant(1000, RECOVERY, terms));
        assertFalse(other.grant(1, RECOVERY, terms));
    }

    @Test
    void nothingIsRefusedBeforeAFault() {
        assertTrue(other.grant(1000, PLACEMENT, terms));
        assertTrue(other.grantExchange(1, 10, terms));
    }
}
