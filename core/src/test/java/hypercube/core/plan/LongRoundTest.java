package hypercube.core.plan;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import hypercube.core.stats.LargeTriangle;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The unfiltered triangles on machines of 8 cores and 32 GB, which also hold a layout of the transfers. */
class LongRoundTest {
    private static final double STORED_BYTES = 11.4e9;
    private static final double LAYOUT_ROW_BYTES = 51;
    private static final Map<Double, LargeTriangle> TRIANGLES =
            Map.of(768e6, LargeTriangle.withLookups(768e6), 6e9, LargeTriangle.withLookups(6e9));

    @ParameterizedTest
    @CsvSource({"768e6, 31, 4", "768e6, 32, 4", "6e9, 127, 7", "6e9, 128, 7", "6e9, 249, 9", "6e9, 250, 9"})
    void isFoldedAlikeWhateverElseIsRunning(double transfers, int machines, int share) {
        long memoryBytes = (long) (STORED_BYTES - LAYOUT_ROW_BYTES * transfers / machines);
        for (var triangle :
                List.of(TRIANGLES.get(transfers), TRIANGLES.get(transfers).plain())) {
            for (int queries : new int[] {1, 2, 8}) {
                GridPlan plan = new GridPlanner(
                                triangle.query(),
                                triangle.profiles(),
                                new OptimizerFeatures(true, true, true, false),
                                new ClusterCapacity(OptionalInt.empty(), machines, 8, memoryBytes, queries))
                        .plan();
                String which =
                        "%d atoms among %d queries".formatted(triangle.query().size(), queries);
                assertEquals(Map.of("a", share, "b", share, "c", share), plan.shares(), which);
                assertEquals(0b111, plan.grid().routing().groups().get(0).atoms(), which);
                assertFalse(plan.piecewise() || plan.order().partitioner().outOfCore(), which);
            }
        }
    }
}
