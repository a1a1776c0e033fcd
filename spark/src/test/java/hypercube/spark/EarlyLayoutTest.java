package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;

import hypercube.spark.fuzz.Snapshots;
import hypercube.spark.layout.LayoutCache;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class EarlyLayoutTest {
    /** The table is large enough to be drawn from. Its last fifth pays account 7, and the others pay along a chain. */
    @Test
    void aLayoutThatIsStartedBeforeAnyQueryFindsAHubAndServesTheBatch() {
        var spark = LocalSpark.session(Map.of("spark.hypercube.eager", "true"));
        var rows = spark.sql("SELECT id AS src, if(id >= 1600000, 7, id + 1) AS dst FROM range(2000000)");
        Snapshots.hold(rows, 64).createOrReplaceTempView("t");
        var sql = "SELECT count(*) FROM t a JOIN t b ON a.dst = b.src WHERE b.dst < 100";
        Hypercube.expect(spark.sql(sql));

        var session = (org.apache.spark.sql.classic.SparkSession) spark;
        Hypercube.lookAhead(session);
        Hypercube.startLayout(session);
        var layout = BatchLayouts.of(spark);
        assertArrayEquals(new long[] {7}, layout.definition().spec().heavyKeys());

        assertEquals(98 + 400_000 + 1, spark.sql(sql).collectAsList().get(0).getLong(0));
        assertSame(layout, BatchLayouts.of(spark));
    }

    @Test
    void startingAgainOnceAllAreExpectedKeepsTheLayoutAndPlansItForAll() {
        var spark = LocalSpark.session(Map.of("spark.hypercube.eager", "true"));
        Snapshots.hold(spark.sql("SELECT id AS src, id + 1 AS dst FROM range(2000000)"), 8)
                .createOrReplaceTempView("t");
        var sql = "SELECT count(*) FROM t a JOIN t b ON a.dst = b.src WHERE b.dst < ";
        var session = (org.apache.spark.sql.classic.SparkSession) spark;
        Hypercube.expect(spark.sql(sql + 100));
        Hypercube.expectMore(session, true);
        Hypercube.startLayout(session);
        var layout = BatchLayouts.of(spark);
        var batch = LayoutCache.of(spark.sparkContext()).batchOf(session).get();

        Hypercube.expect(spark.sql(sql + 200));
        Hypercube.expectMore(session, false);
        assertEquals(1, batch.plannedJoins().size());
        Hypercube.startLayout(session);

        assertEquals(2, batch.plannedJoins().size());
        assertEquals(198, spark.sql(sql + 200).collectAsList().get(0).getLong(0));
        assertSame(layout, BatchLayouts.of(spark));
    }
}
