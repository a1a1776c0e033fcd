package hypercube.core.plan;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoundingTest {
    @ParameterizedTest
    @CsvSource({"250, 9, 249", "247, 9, 243", "243, 9, 243", "242, 8, 176", "2000, 18, 1956", "1950, 18, 1944"})
    void aFewMissingWorkersDoNotCostTheTriangleAWholeShare(int workers, int share, long cells) {
        var plan = SizeOnlyPlanner.of("t(a,b) t(b,c) t(c,a)", Map.of("t", 6e9), workers)
                .fields();
        assertEquals(Map.of("a", share, "b", share, "c", share), plan.get("shares"));
        assertEquals(cells, plan.get("cells"));
        assertEquals(3 * 6e9 / share / share, (long) plan.get("estimated_worker_rows_max"), 1);
    }
}
