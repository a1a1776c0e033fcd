package hypercube.core.schedule;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShuffleAccountingTest {
    private static final long PLANNED = 1200;

    @ParameterizedTest
    @CsvSource({
        "300, 0, 1800, 1200",
        "300, 150, 1800, 1300",
        "900, 150, 2100, 1500",
        "900, 600, 2100, 1800",
        "1200, 600, 2400, 2000"
    })
    void inputsThatAreReadAgainRaiseTheEstimateAndNotTheLimit(long exposure, long reread, long limit, long estimate) {
        var accounting = new ShuffleAccounting(PLANNED, exposure, 0, false, reread);

        assertEquals(estimate, accounting.estimate());
        assertEquals(limit, accounting.left());
    }

    @Test
    void theirReserveIsLentFirstAndThenWhatTheRoundCanSpare() {
        var accounting = new ShuffleAccounting(PLANNED, 300, 0, false, 150);

        assertEquals(100, accounting.lend(100, 600));
        assertEquals(1800, accounting.left());
        assertEquals(650, accounting.lend(1000, 600));
        assertEquals(PLANNED, accounting.left());
        assertEquals(0, accounting.lend(1, 0));
    }

    /** A stage's round ends before its query does. */
    @Test
    void aRoundThatHasEndedLendsOnlyWhatItHadLeft() {
        var accounting = new ShuffleAccounting(PLANNED, 300, 0, false, 0);
        accounting.charge("1", PLANNED, 0);
        assertEquals(100, accounting.lend(100, accounting.left()));
        accounting.renew();

        assertEquals(PLANNED / 2 - 100, accounting.lend(PLANNED, accounting.left()));
        assertEquals(PLANNED + 100, accounting.takeRenewed());
        assertEquals(0, accounting.takeRenewed());
    }
}
