package hypercube.core.plan;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.testing.KnownIssue;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RoundingTest {
    @ParameterizedTest
    @CsvSource({"250, 9, 249", "247, 9, 243", "243, 9, 243", "2000, 18, 1956", "1950, 18, 1944"})
    void aFewMissingWorkersDoNotCostTheTriangleAWholeShare(int workers, int share, long cells) {
        var plan = SizeOnlyPlanner.of("t(a,b) t(b,c) t(c,a)", Map.of("t", 6e9), workers)
                .fields();
        assertEquals(Map.of("a", share, "b", share, "c", share), plan.get("shares"));
        assertEquals(cells, plan.get("cells"));
        assertEquals(3 * 6e9 / share / share, (long) plan.get("estimated_worker_rows_max"), 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {124, 127, 128, 249, 250})
    void theBusiestCellIsNearItsEvenShareOfTheWork(int workers) {
        assertTrue(3 / Math.pow(copies(workers), 3) <= 1.15 / workers);
    }

    /** The last two figures are the busiest worker's rows and all rows, over those of the fold that fits unpacked. */
    @ParameterizedTest
    @CsvSource({
        "20, 3, 0.57, 1.25",
        "32, 4, 0.88, 1.18",
        "41, 4, 0.75, 1.17",
        "242, 8, 0.89, 1.1",
        "700, 12, 0.95, 1.09"
    })
    void aFinerFoldUsesTheIdleWorkers(int workers, int unpackedShare, double busiest, double all) {
        var plan = SizeOnlyPlanner.of("t(a,b) t(b,c) t(c,a)", Map.of("t", 6e9), workers)
                .fields();
        long cells = (long) plan.get("cells");
        assertTrue(cells <= workers && cells >= 0.9 * workers, plan::toString);
        double unpackedBusiest = 3 * 6e9 / unpackedShare / unpackedShare;
        assertTrue((long) plan.get("estimated_worker_rows_max") <= busiest * unpackedBusiest, plan::toString);
        assertTrue(copies(workers) <= all * unpackedShare * (1 + 1e-9), plan::toString);
    }

    @Test
    @KnownIssue(name = "rounding-leaves-workers-idle", failsWith = "of 100 workers have a cell")
    void theTriangleLeavesAtMost13Of100WorkersIdle() {
        var plan = SizeOnlyPlanner.of("t(a,b) t(b,c) t(c,a)", Map.of("t", 6e9), 100);
        long cells = (long) plan.fields().get("cells");
        assertTrue(cells >= 87, cells + " of 100 workers have a cell");
    }

    /** A cell has at most three of the grid's points, so no fold can do with fewer workers. */
    @Test
    void eachShareIsTakenAsSoonAsItsPointsFit() {
        for (int share = 5; share <= 18; share++) {
            int fewest = (share * share * share + 2) / 3;
            assertEquals(share, copies(fewest));
        }
    }

    /** With one worker too few, the next smaller share is taken as it is, or a packing that pays for its further rows. */
    @ParameterizedTest
    @CsvSource({
        "5, 4.67",
        "6, 5.84",
        "7, 6.86",
        "8, 7.95",
        "9, 8.74",
        "10, 9.91",
        "11, 11.4",
        "12, 12.05",
        "13, 12.91",
        "14, 13.71",
        "15, 14",
        "16, 16.23",
        "17, 17.04",
        "18, 17"
    })
    void aShareThatJustDoesNotFitCostsLittle(int share, double mostCopies) {
        int workers = (share * share * share + 2) / 3 - 1;
        var plan = SizeOnlyPlanner.of("t(a,b) t(b,c) t(c,a)", Map.of("t", 6e9), workers)
                .fields();
        double copies = (long) plan.get("estimated_rows") / 6e9;
        double saved = 3 * 6e9 / (share - 1) / (share - 1) - (long) plan.get("estimated_worker_rows_max");
        assertTrue(copies <= mostCopies, plan::toString);
        assertTrue(copies == share - 1 ? Math.abs(saved) <= 1 : saved > 1, plan::toString);
    }

    /** A fold copies each row as often as its share says. */
    private static double copies(int workers) {
        var plan = SizeOnlyPlanner.of("t(a,b) t(b,c) t(c,a)", Map.of("t", 6e9), workers);
        return (long) plan.fields().get("estimated_rows") / 6e9;
    }
}
