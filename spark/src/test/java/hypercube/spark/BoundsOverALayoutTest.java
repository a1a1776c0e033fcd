package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.report.QueryEstimate;
import hypercube.spark.fuzz.Snapshots;
import hypercube.testing.KnownIssue;
import java.util.Map;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Account -1 pays itself 4,000 times. The others pay once each, along a chain. */
@Tag("slow")
class BoundsOverALayoutTest {
    private static final String CHAIN = """
        FROM t a JOIN t b ON b.src = a.dst AND b.id BETWEEN a.id + 1 AND a.id + 2
        JOIN t c ON c.src = b.dst AND c.id BETWEEN b.id + 1 AND b.id + 2
        JOIN t d ON d.src = c.dst AND d.id BETWEEN c.id + 1 AND c.id + 2
        JOIN t e ON e.src = d.dst AND e.id BETWEEN d.id + 1 AND d.id + 2""";

    private final SparkSession spark = LocalSpark.session(Map.of());

    @BeforeEach
    void defineTables() {
        Snapshots.define(
                spark,
                "t",
                "SELECT id, if(id < 4000, -1, id) AS src, if(id < 4000, -1, id + 1) AS dst FROM range(12000)");
    }

    /** The hub is none of the survivors, and a total of the whole table does not have the estimate told early. */
    @ParameterizedTest
    @ValueSource(strings = {"11000", "(SELECT max(id) - 999 FROM t)", "(SELECT count(*) - min(id) FROM t) - 1000"})
    void aHubThatTheReductionHasDroppedIsNotInTheBound(String firstId) {
        var sql = "SELECT a.id, count(*) OVER (PARTITION BY e.id % 7) " + CHAIN + " WHERE a.id >= " + firstId;
        Hypercube.expect(spark.sql(sql));
        var run = FirstEstimate.of(spark, sql, () -> {});
        var report = run.outcome().report();
        run.assertKept();
        assertEquals(996, spark.sql(sql).collectAsList().size());
        assertTrue(run.rows() <= 10_000, report.fields()::toString);
        assertTrue(report.estimate().forecastRows() <= run.rows());
    }

    @Test
    void norIsItInThatOfTheRowsThatAGridGives() {
        spark.conf().set("spark.hypercube.stayRows", 0);
        spark.conf().set("spark.hypercube.slices", 2);
        var sql = "SELECT a.id, count(*) OVER (PARTITION BY e.id % 7) " + CHAIN
                + " WHERE a.id >= 11000 AND a.id % 10 = 0";
        Hypercube.expect(spark.sql(sql));
        var report = FirstEstimate.of(spark, sql, () -> {}).outcome().report();
        long most = report.estimate().rowsAfterJoins();
        assertTrue(
                100 <= report.otherRows() && report.otherRows() <= most && most <= 10_000, report.fields()::toString);
    }

    /** The block waits for the subquery's rows to move, and so is bounded. Nothing in it can fail and leave its joins to Spark. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "NOT EXISTS (SELECT 1 FROM t m WHERE m.dst = a.id AND m.id > 11900)",
                "a.id IN (SELECT dst FROM t WHERE id < 11900)"
            })
    void norIsItInThatOfABlockWithAHarmlessSubquery(String condition) {
        spark.conf().set("spark.hypercube.stayRows", 0);
        spark.conf().set("spark.hypercube.slices", 2);
        var chain = "SELECT a.id, e.id " + CHAIN + " WHERE a.id >= 11000";
        Hypercube.expect(spark.sql(chain));
        var run = FirstEstimate.of(spark, chain + " AND " + condition, () -> {});
        run.assertKept();
        assertTrue(run.rows() <= 1_000_000, run.outcome().report().fields()::toString);
    }

    /** The small table has fewer rows than the hub, and each hop finds one of them. */
    @Test
    void lookupsInASmallTableDoNotMultiplyTheBound() {
        Snapshots.define(spark, "kinds", "SELECT id AS kind, id * 2 AS rate FROM range(1000)");
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", -1);
        var hops = " FROM t a JOIN t b ON b.src = a.dst JOIN t c ON c.src = b.dst";
        var lookups = " JOIN kinds x ON x.kind = a.id % 1000 JOIN kinds y ON y.kind = b.id % 1000"
                + " JOIN kinds z ON z.kind = c.id % 1000";
        long plain = Hypercube.explain(spark.sql("SELECT a.id, c.id" + hops + " ORDER BY 1, 2"))
                .rowsAfterJoins();
        long lookedUp = Hypercube.explain(
                        spark.sql("SELECT x.rate, y.rate, z.rate" + hops + lookups + " ORDER BY 1, 2"))
                .rowsAfterJoins();
        assertTrue(lookedUp <= 100 * plain, lookedUp + " against " + plain);
    }

    @Test
    void aBoundFarAboveItsForecastIsNotPrinted() {
        var estimate = Hypercube.explain(spark.sql("SELECT a.id, e.id " + CHAIN + " ORDER BY 1, 2"));
        assertTrue(estimate.rowsAfterJoins() > 1e12);
        assertFalse(estimate.text().contains("After the joins"), estimate::text);
        var grouped =
                Hypercube.explain(spark.sql("SELECT a.id FROM t a SEMI JOIN range(9) b ON b.id = a.id ORDER BY a.src"));
        assertTrue(grouped.text().contains("After the joins"), grouped::text);
    }

    @Test
    @KnownIssue(name = "bound-ignores-ranges", failsWith = "says nothing")
    void aChainThroughAHubThatOnlyRangesKeepSmallHasABound() {
        var sql = "SELECT a.id, f.id " + CHAIN + " LEFT JOIN t f ON f.id = a.id + e.id";
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", -1);
        assertTrue(
                Hypercube.explain(spark.sql(sql)).rows() < QueryEstimate.capped(Double.POSITIVE_INFINITY),
                "The estimate says nothing");
    }
}
