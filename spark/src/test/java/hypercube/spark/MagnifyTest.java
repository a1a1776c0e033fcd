package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.fuzz.Snapshots;
import java.util.Map;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Magnified data takes the routes of large data, and keeps its own answers and counts. */
@Tag("slow")
class MagnifyTest {
    private static final int LINKS = 60_000;
    private static final double TO_FULL_SIZE = 6e9 / LINKS;
    private static final String PATHS = """
            SELECT a.id, c.id FROM links a JOIN links b ON b.src = a.dst JOIN links c ON c.src = b.dst
            WHERE a.id < 20000""";

    @Test
    void survivorsThatOneTaskWouldJoinGetAGridAndTheShardsOfAFullMachine() {
        var small = session(1);
        var plain = Outcome.inABatch(small, PATHS);
        assertEquals(1, plain.singleCells());
        assertEquals(2, BatchLayouts.of(small).definition().spec().shards());

        var large = session(TO_FULL_SIZE);
        var magnified = Outcome.inABatch(large, PATHS).assertAnswer(plain.answer());
        magnified.assertOneRound();
        assertEquals(1, magnified.reducedBlocks());
        assertEquals(0, magnified.singleCells());
        assertEquals(16, BatchLayouts.of(large).definition().spec().shards());
        assertEquals(plain.report().layoutRows(), magnified.report().layoutRows());
    }

    @Test
    void onlyAListOfCodesIsStillCopiedToEveryMachine() {
        var spark = session(TO_FULL_SIZE);
        Snapshots.define(spark, "kinds", "SELECT id AS kind, id % 3 AS risk FROM range(20)");
        Snapshots.define(spark, "nodes", "SELECT id AS node, id % 3 AS risk FROM range(2000)");

        var withKinds = Outcome.of(spark, "SELECT id, risk FROM links JOIN kinds ON kind = id % 20");
        assertEquals(1, withKinds.stayingBlocks());
        assertEquals(20, withKinds.report().shuffledRows(), "The real engine has one executor");
        assertEquals(LINKS, withKinds.answer().rows().size());

        var withNodes = Outcome.of(spark, "SELECT id, risk FROM links JOIN nodes ON node = src");
        assertEquals(0, withNodes.assertOneRound().stayingBlocks());
        assertTrue(withNodes.report().shuffledRows() > 2000);
    }

    @Test
    void anUnfilteredRingOfBusyNodesGetsItsGridWithoutAPass() {
        var spark = session(TO_FULL_SIZE);
        String ring = """
                SELECT count(*) FROM %1$s a JOIN %1$s b ON b.src = a.dst JOIN %1$s c ON c.src = b.dst AND c.dst = a.src""";
        String links = "SELECT pmod(hash(id), 2000) AS src, %d + pmod(hash(id, 1), 2000) AS dst FROM range(%d)";
        Snapshots.define(spark, "busy", links.formatted(0, LINKS));
        Snapshots.define(spark, "one_way", links.formatted(1500, LINKS));

        var busy = Outcome.inABatch(spark, ring.formatted("busy"));
        busy.assertAnswer(Outcome.pairwise(spark, ring.formatted("busy"))).assertOneRound();
        String plan = busy.report().estimate().text();
        assertTrue(plan.contains("semi-joins would leave about 180,000 of 180,000 rows"), plan);

        var oneWay = Outcome.inABatch(spark, ring.formatted("one_way"));
        oneWay.assertAnswer(Outcome.pairwise(spark, ring.formatted("one_way")));
        assertEquals(1, oneWay.reducedBlocks());
    }

    private static SparkSession session(double factor) {
        var spark = LocalSpark.session(Map.of("spark.hypercube.magnify", factor));
        Snapshots.define(spark, "links", """
                SELECT id, pmod(hash(id), 50000) AS src, pmod(hash(id, 1), 50000) AS dst FROM range(%d)""".formatted(LINKS));
        return spark;
    }
}
