package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Maps;
import hypercube.core.report.BatchPlan;
import hypercube.spark.fuzz.Snapshots;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Test;

/** A batch's plan says what the batch will do, and changes nothing. */
class ExplainBatchTest {
    private static final String HOPS = "SELECT count(*) FROM t a JOIN t b ON a.dst = b.src AND a.id < b.id";
    private static final Map<String, String> QUERIES = Map.of(
            "ada", HOPS + " WHERE a.id > 10",
            "bob", HOPS + " WHERE a.id > 20",
            "cyd", HOPS + " WHERE a.id > 30",
            "copy of ada", HOPS + " WHERE a.id > 10",
            "plain", "SELECT count(*) FROM t");

    @Test
    void theBatchGetsTheLayoutTheCoverAndTheCeilingsOfItsPlan() {
        var spark = session(Map.of("spark.hypercube.share", true), 200);
        var plan = explain(spark);
        var layout = plan.layout().orElseThrow();
        assertFalse(layout.isBuilt());
        assertEquals(
                Set.of(List.of("src"), List.of("dst")),
                Set.copyOf(layout.tables().get(0).keys()));
        assertEquals(Optional.of("id"), layout.tables().get(0).orderColumn());
        assertEquals(List.of(List.of("ada", "bob", "cyd")), plan.covers());
        assertEquals(List.of(List.of("ada", "copy of ada")), plan.equalQueries());
        assertTrue(plan.text().contains("plain: no join"), plan.text());

        QUERIES.values().forEach(sql -> Hypercube.expect(spark.sql(sql)));
        var reduction = Outcome.of(spark, QUERIES.get("ada")).report().reduction();
        assertEquals(Optional.of(layout.estimate().withReserve()), reduction.layout());
        assertEquals(plan.queries().get(0).ceilings(), reduction.ceilings());
        assertTrue(explain(spark).layout().orElseThrow().isBuilt());
    }

    @Test
    void explainingBuildsNoLayoutAndEvictsNone() {
        var night = session(Map.of(), 200);
        Hypercube.expect(night.sql(HOPS));
        Outcome.of(night, HOPS);
        for (int others = 0; others < 3; others++) {
            var other = session(Map.of(), 200);
            explain(other);
            assertEquals(
                    Optional.empty(),
                    Outcome.of(other, HOPS).report().reduction().ceilings());
        }
        assertTrue(explain(night).layout().orElseThrow().isBuilt());
    }

    @Test
    void withoutALayoutEachQueryHasItsEstimate() {
        var spark = session(Map.of("spark.hypercube.reduce", false), 200);
        var plan = explain(spark);
        assertEquals(Optional.of("reduction is turned off"), plan.whyNoLayout());
        assertEquals(
                Hypercube.explain(spark.sql(QUERIES.get("ada"))).rows(),
                plan.queries().get(0).estimate().orElseThrow().rows());
    }

    @Test
    void anEmptyTableHasAPlanToo() {
        assertEquals(QUERIES.size(), explain(session(Map.of(), 0)).queries().size());
    }

    private static BatchPlan explain(SparkSession spark) {
        return Hypercube.explainBatch(
                (org.apache.spark.sql.classic.SparkSession) spark, Maps.transformValues(QUERIES, spark::sql), QUERIES);
    }

    private static SparkSession session(Map<String, Object> settings, int rows) {
        var spark = LocalSpark.session(settings);
        var table =
                spark.sql("SELECT id, id % 50 AS src, id * 7 % 60 AS dst, 'n' || id AS name FROM range(" + rows + ")");
        Snapshots.hold(table, 2).createOrReplaceTempView("t");
        return spark;
    }
}
