package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.fuzz.Snapshots;
import java.util.Map;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Inputs that stand beside a hop in a block which one task joins. */
class SingleCellInputsTest {
    private static SparkSession spark;

    @BeforeAll
    static void layOut() {
        spark = LocalSpark.session(
                Map.of("spark.hypercube.eager", true, "spark.hypercube.shards", 3, "spark.hypercube.stayRows", 1));
        Snapshots.define(spark, "trips", "SELECT id, id % 50 AS driver, id % 70 AS stop FROM range(1500)");
        Snapshots.define(spark, "stops", "SELECT id AS stop, id * 4 AS warden FROM range(60)");
        Snapshots.define(spark, "permits", "SELECT id + 1000 AS permit, id % 290 AS driver, id AS day FROM range(900)");
        Hypercube.expect(spark.sql("SELECT * FROM trips JOIN stops USING (stop) JOIN permits USING (driver)"));
    }

    /** Each has a column that the block does not read, before one that it does. A trip and its stop are one atom. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY driver ORDER BY permit) AS n FROM permits) WHERE n = 1",
                "SELECT driver, max(permit) OVER (PARTITION BY driver) AS day FROM permits"
            })
    void aWindowGivesTheColumnsThatAreAskedOfIt(String permits) {
        var sql = """
                SELECT t.id, own.day, b.id, c.id FROM trips t, (%s) own, stops s, trips b, trips c
                WHERE own.driver = t.driver AND s.stop = t.stop AND b.driver = s.warden
                  AND c.stop = b.stop AND c.driver = t.driver""".formatted(permits);
        var outcome = Outcome.of(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));
        var estimate = outcome.report().estimate();
        assertEquals(4, estimate.blocks().get(0).atoms().size(), estimate::text);
        assertTrue(estimate.text().contains("one task joins them all"), estimate::text);
    }
}
