package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.spark.logical.PlanEquivalence;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class PlanEquivalenceTest {
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            true;  x + y + z; X + t.y + z
            true;  x < y; y > x
            true;  x = 1D; 1D = x
            true;  (SELECT max(id + x + y) FROM (SELECT id, 1 AS x, 2 AS y FROM range(2))); (SELECT max(id + x + y) FROM (SELECT id, 1 AS x, 2 AS y FROM range(2)))
            false; x + y + z; x + z + y
            false; s.x + s.y + s.z; s.x + s.z + s.y
            false; x * 0D; x * -0.0D
            false; n + x; CAST(n AS DOUBLE) + x
            false; x > 0 AND y / x > 1; y / x > 1 AND x > 0
            false; (SELECT x + y + z); (SELECT x + z + y)
            false; zip_with(array(x), array(y), (a, b) -> a + z + b); zip_with(array(x), array(y), (a, b) -> b + z + a)
            """)
    void tellsComputationsApart(boolean areTheSame, String one, String other) {
        var both = selecting(one + " AS one, " + other + " AS other");
        var first = both.expressions().head().children().head();
        var second = both.expressions().last().children().head();
        assertEquals(areTheSame, PlanEquivalence.holds(first, second), "as expressions");
        assertEquals(areTheSame, PlanEquivalence.holds(selecting(one), selecting(other)), "as plans");
    }

    private static LogicalPlan selecting(String columns) {
        return LocalSpark.session()
                .sql("SELECT " + columns
                        + " FROM (SELECT *, struct(x, y, z) AS s FROM VALUES (1D, 2D, 3D, 4) v(x, y, z, n)) t")
                .queryExecution()
                .analyzed();
    }
}
