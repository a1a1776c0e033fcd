package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.fuzz.Snapshots;
import java.util.List;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reduced queries run on vector operators, among Spark's generated loops, and give what they give without them. */
@Tag("slow")
class VectorPipelinesTest {
    private static final String SHARES =
            "(SELECT payer, count_if(amount > 50) AS large, sum(amount) / count_if(amount > 50) AS share FROM pays GROUP BY payer)";

    private static SparkSession spark;

    private record Result(List<String> rows, String plan) {}

    @BeforeAll
    static void layOut() {
        spark = LocalSpark.session(GroupsInPlaceTest.SETTINGS);
        GroupsInPlaceTest.defineIn(spark);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT payer, sum(amount), max(payee) FROM " + GroupsInPlaceTest.BOTH + " GROUP BY payer",
                "SELECT payer, count(DISTINCT payee), count(DISTINCT amount) FROM pays GROUP BY payer",
                "SELECT payer, sum(amount) AS total FROM pays GROUP BY payer ORDER BY total DESC, payer LIMIT 7 OFFSET 2",
                "SELECT payer FROM pays GROUP BY payer HAVING sum(amount) > (SELECT max(rate) FROM rates)",
                "SELECT n, count(*) FROM (SELECT count(*) AS n FROM pays GROUP BY payer) GROUP BY n",
                "SELECT count(*) FROM (SELECT row_number() OVER (PARTITION BY payer ORDER BY id) AS n FROM pays LIMIT 9) WHERE n > 0"
            })
    void givesSparksRows(String query) {
        assertSameRows(query);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT payer, share FROM " + SHARES + " WHERE large > 0",
                "SELECT * FROM " + SHARES + " WHERE large > 0 AND share > 90",
                "SELECT nullif(large, 0) * share FROM " + SHARES + " WHERE large <> 3",
                "SELECT latest * code FROM (SELECT max(id) FILTER (WHERE amount > 50) AS latest, int(if(max(amount) > 50, '1', payer)) AS code, count(*) AS n FROM pays GROUP BY payer) WHERE n <> 3",
                "SELECT /*+ BROADCAST(rates) */ payer, share FROM " + SHARES
                        + " LEFT SEMI JOIN rates ON large = rate + 1"
            })
    void raisesNoErrorOfARowThatIsDroppedLater(String query) {
        assertSameRows(query);
    }

    /** A shard mixes the rows of NULL with those of 0, and here they are too few to be a heavy key. */
    @ParameterizedTest
    @ValueSource(strings = {"BIGINT", "STRING"})
    void groupsShardsAStretchAtATime(String type) {
        String rows = """
                SELECT CAST(CASE id %% 40 WHEN 0 THEN 0 WHEN 1 THEN NULL ELSE hash(id) %% 3000 END AS %s) AS owner, id %% 3 AS kind
                FROM range(60000)""";
        Snapshots.hold(spark.sql(rows.formatted(type)), 2).createOrReplaceTempView("owned_" + type);
        Hypercube.expect(spark.sql("SELECT * FROM owned_%1$s a JOIN owned_%1$s b USING (owner)".formatted(type)));
        String plan = assertSameRows(
                "SELECT owner, count(*), count(DISTINCT kind) FROM owned_%s GROUP BY owner".formatted(type));
        assertFalse(plan.contains("Exchange"), plan);
    }

    @Test
    void raisesTheErrorOfARowThatIsKept() {
        var failure = assertThrows(Exception.class, () -> run("SELECT * FROM " + SHARES, true));
        assertTrue(failure.getMessage().contains("DIVIDE_BY_ZERO"), failure::getMessage);
    }

    @Test
    void thePlanSaysWhyAnOperatorStaysSparks() {
        String plan = assertSameRows(
                "SELECT m, count(*) FROM (SELECT median(amount) AS m FROM pays GROUP BY payer) GROUP BY m");
        assertTrue(plan.contains("has no vector aggregate"), plan);
    }

    private static String assertSameRows(String query) {
        Result expected = run(query, false);
        Result actual = run(query, true);
        assertFalse(expected.plan().contains("VectorPipeline"), expected::plan);
        assertTrue(actual.plan().contains("VectorPipeline"), actual::plan);
        assertEquals(expected.rows(), actual.rows());
        return actual.plan();
    }

    private static Result run(String query, boolean withVectors) {
        spark.conf().set("spark.hypercube.vector", withVectors);
        var frame = spark.sql(query);
        List<String> rows =
                frame.collectAsList().stream().map(Row::toString).sorted().toList();
        return new Result(rows, frame.queryExecution().executedPlan().toString());
    }
}
