package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.fuzz.Snapshots;
import java.util.Map;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A layout adds nothing to the estimate of a join that will not read it. */
@Tag("slow")
class UnreducedEstimateTest {
    private static final String JOINS = "FROM sales JOIN shops USING (shop) JOIN towns USING (town)";
    private static final String BY_REGION = "SELECT region, sum(amount) " + JOINS + " GROUP BY region";
    private static final String PAIRS = "SELECT a.id, b.id FROM sales a JOIN sales b ON a.id = b.amount AND a.shop = 1";

    private final SparkSession spark = LocalSpark.session(Map.of("spark.hypercube.stayRows", 1000));

    @BeforeEach
    void defineTables() {
        Snapshots.define(spark, "sales", "SELECT id, id % 50 AS shop, id % 11 AS amount FROM range(5000)");
        Snapshots.define(spark, "shops", "SELECT id AS shop, id % 5 AS town FROM range(60)");
        Snapshots.define(spark, "towns", "SELECT id AS town, id % 2 AS region FROM range(4)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                BY_REGION,
                BY_REGION + " UNION ALL " + PAIRS,
                "SELECT id, (SELECT sum(amount + region) " + JOINS + ") FROM range(2)"
            })
    void aBatchLeavesTheLargeInputInPlace(String sql) {
        openBatchWithoutProbes();
        assertExact(Outcome.inABatch(spark, sql).assertAnswer(Outcome.pairwise(spark, sql)));
    }

    @Test
    void aBatchLeavesTheLargeInputOfAWriteInPlace() {
        openBatchWithoutProbes();
        try (var watch = Hypercube.watch(spark, estimate -> {})) {
            spark.sql(BY_REGION).write().format("noop").mode("append").save();
            assertExact(new Outcome(null, watch.report()));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {BY_REGION, BY_REGION + " UNION ALL " + PAIRS})
    void theLayoutComesAfterTheQueryWasPlanned(String sql) {
        var planned = spark.sql(sql);
        planned.queryExecution().executedPlan();
        assertTrue(
                Outcome.inABatch(spark, BY_REGION + " UNION ALL " + PAIRS).reducedBlocks() > 0, "Nothing was laid out");
        try (var watch = Hypercube.watch(spark, estimate -> {})) {
            planned.collectAsList();
            assertExact(new Outcome(null, watch.report()));
        }
    }

    /** Without probes, a block whose largest input stays is not reduced. */
    private void openBatchWithoutProbes() {
        spark.conf().set("spark.hypercube.vector", false);
        Hypercube.expect(spark.sql(PAIRS));
    }

    private static void assertExact(Outcome outcome) {
        var report = outcome.report();
        assertTrue(BroadcastJoinsTest.stays(outcome), report.estimate()::text);
        assertFalse(
                report.estimate().isBound(),
                "It is a bound: " + report.estimate().text());
        assertTrue(report.shuffledRows() <= report.estimate().rows(), report.fields()::toString);
        assertEquals(report.estimate().blockRows(), report.estimate().rows());
    }
}
