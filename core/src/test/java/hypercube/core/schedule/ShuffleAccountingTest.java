package hypercube.core.schedule;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShuffleAccountingTest {
    private static final long PLANNED = 1200;

    @ParameterizedTest
    @CsvSource({"300, 0, 1800, 1200", "300, 150, 1800, 1300", "900, 150, 2100, 1500", "900, 600, 2100, 1600"})
    void inputsThatAreReadAgainRaiseTheEstimateUpToAFullReserve(long exposure, long reread, long limit, long estimate) {
        var accounting = new ShuffleAccounting(PLANNED, exposure, 0, false, reread);

        assertEquals(estimate, accounting.estimate());
        assertEquals(limit, accounting.left());
    }
}
