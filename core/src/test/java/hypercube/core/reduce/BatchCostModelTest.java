package hypercube.core.reduce;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;

class BatchCostModelTest {
    private static final long ROWS = 1_000_000;
    private static final ReductionPlan.Relation HOP =
            new ReductionPlan.Relation(0, ROWS, List.of(), List.of(), ReductionPlan.Relation.ANY_COPY);
    private static final ReductionPlan PATH = new ReductionPlan(
            List.of(HOP, HOP),
            List.of(ReductionPlan.Link.of(List.of(new AtomCopy(0, 1), new AtomCopy(1, 0)))),
            List.of(),
            List.of(),
            null,
            RandomPlans.EAGER);

    @Test
    void onlyAJoinThatNothingThinsPaysForAllItsRows() {
        assertEquals(28 * ROWS, BatchCostModel.block(PATH, atom -> 0.01), 1);
        assertEquals((253 + 2 * 2500) * ROWS, BatchCostModel.block(PATH, atom -> 1), 1);
    }

    @Test
    void theCoresOrTheGatewaySetThePaceAfterTheLayout() {
        assertEquals(1 + 10, BatchCostModel.seconds(4e9, 40e9, 25, 4), 1e-9);
        assertEquals(1 + 80, BatchCostModel.seconds(4e9, 40e9, 2000, 4), 1e-9);
    }
}
