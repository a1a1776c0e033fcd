package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.util.Map;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The cases of docs/spark-fixes.md that depend on the plan. Once Spark plans one as we do, its fix can go. */
@Tag("slow")
class SparkFixesTest {
    private final SparkSession fixed = LocalSpark.session();
    private final SparkSession disabled = LocalSpark.session(Map.of("spark.hypercube.enabled", false));
    private final SparkSession stock = LocalSpark.stockSession(fixed);

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            0.6000000000000001 | 0.6; SELECT x + y + z, z + y + x FROM (SELECT /*+ REPARTITION(1) */ * FROM VALUES (0.1D, 0.2D, 0.3D) AS t(x, y, z))
            1 | 2;                    SELECT t.id, l.id FROM range(1, 2) t, LATERAL (SELECT u.id FROM range(9) u WHERE u.id = t.id * 2 ORDER BY u.id LIMIT 1) l
            8 | 8;                    SELECT id, (SELECT max(b.id) FROM range(9) b WHERE b.id = a.id) FROM (SELECT id FROM range(9) ORDER BY id DESC LIMIT 1) a
            7;                        SELECT count(*) FROM (SELECT 1 FROM range(5) a FULL JOIN (SELECT id FROM range(3000000) WHERE id % 7 > 0 ORDER BY hash(id) LIMIT 24 OFFSET 2) b USING (id) LIMIT 7)
            199999 | true;            SELECT id, id % 9 BETWEEN 1 AND 2 FROM (SELECT id FROM range(0, 200000, 1, 16) ORDER BY -id LIMIT 1)
            """)
    void changesThePlanAndMendsTheAnswerUnlessDisabled(String row, String query) {
        assertEquals(row, String.join("\n", Answer.of(fixed.sql(query)).rows()));
        assertNotEquals(plan(stock, query), plan(fixed, query));
        assertEquals(plan(stock, query), plan(disabled, query));
    }

    @ParameterizedTest
    @CsvSource({"range(9), false", "range(9) JOIN range(9) USING (id), true"})
    void theJoinAloneKeepsTheOrderOnlyUnderALimitAboveIt(String rows, boolean isMended) {
        var query = "SELECT id, id %% 9 BETWEEN 1 AND 2 FROM (SELECT id FROM %s ORDER BY -id LIMIT 1)".formatted(rows);
        var plan = plan(LocalSpark.sessionWithoutFixes(fixed), query);
        assertEquals(isMended, plan.contains("TakeOrderedAndProject"), plan);
    }

    /** Without the ids, which are drawn anew each time. */
    private static String plan(SparkSession session, String query) {
        var execution = session.sql(query).queryExecution();
        return (execution.optimizedPlan() + "\n" + execution.executedPlan()).replaceAll("(#|id=|_expr_)\\d+", "$1");
    }
}
