package hypercube.core.schedule;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GridTaskCountTest {
    @Test
    void aBusyNightsTaskGetsThreeSecondsOfWork() {
        assertEquals(2000, grid(300, 100, 250, 8).forLatency());
        assertEquals(100, grid(300, 100, 250, 8).forThroughput(157));
    }

    @ParameterizedTest
    @CsvSource({"1, 4", "3, 2", "4, 8", "250, 8"})
    void theRunningQueriesTogetherCanFillEverySlot(int machines, int cores) {
        GridTaskCount grid = grid(0.12 * machines * cores + 1, machines, machines, cores);
        for (int queries = 1; queries <= 600; queries++) {
            assertTrue(grid.forThroughput(queries) * queries >= machines * cores, queries + " queries");
        }
    }

    @Test
    void theLastQueriesOfANightGetAsManyTasksAsAnInteractiveOne() {
        assertEquals(32, grid(6, 4, 4, 8).forThroughput(2));
        assertEquals(8, grid(6, 4, 4, 8).forThroughput(8));
    }

    @Test
    void noMachineMustHoldMoreRowsThanALossCanFetchAgain() {
        assertEquals(3, grid(1, 6, 6, 2).forThroughput(500));
    }

    @Test
    void noTaskIsLeftWithTwiceTheOthersCells() {
        assertEquals(4, grid(6, 4, 4, 8).forThroughput(64));
    }

    @Test
    void littleWorkGetsOneTask() {
        assertEquals(1, grid(0.1, 1, 250, 8).forThroughput(1));
    }

    private static GridTaskCount grid(double workSeconds, int cells, int machines, int cores) {
        return new GridTaskCount(workSeconds * 1e9, (int) (workSeconds / 0.12), cells, machines, machines * cores);
    }
}
