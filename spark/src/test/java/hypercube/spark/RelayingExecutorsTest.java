package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.fuzz.Snapshots;
import hypercube.spark.runtime.ExecutorRuntime;
import java.io.IOException;
import java.util.Collections;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.spark.SparkEnv;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;

/** A few executors that relay for each other, as those of a large cluster do. */
@Tag("slow")
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RelayingExecutorsTest {
    private static final int EXECUTORS = 4;
    private static final String RINGS = "SELECT a.id, b.id, c.payee " + Hops.RING;
    private static final String TRIANGLES = """
            SELECT count(*), sum(a.mark ^ b.mark ^ c.mark)
            FROM edges a JOIN edges b ON b.src = a.dst JOIN edges c ON c.src = b.dst AND c.dst = a.src""";

    private static SparkSession cluster;

    private final SparkSession spark = cluster.newSession();
    private final ExecutorProcesses executors = new ExecutorProcesses(cluster);
    private Answer expected;

    @BeforeAll
    static void startExecutors() throws IOException {
        cluster = LocalSpark.cluster(
                EXECUTORS, 2, 600, Map.of("spark.hypercube.shards", 9, "spark.hypercube.directPeers", 1));
    }

    @AfterAll
    static void stopExecutors() {
        cluster.stop();
    }

    @BeforeEach
    void awaitExecutors() throws Exception {
        executors.awaitGreeted(EXECUTORS);
        Hops.defineIn(spark);
        expected = Outcome.pairwise(spark, RINGS);
        defineEdges(150_000);
    }

    private void defineEdges(int rows) {
        var edges = "SELECT id AS src, id - id % 3 + (id + 1) % 3 AS dst, hash(id) AS mark FROM range(" + rows + ")";
        Snapshots.hold(spark.sql(edges), 2 * EXECUTORS).createOrReplaceTempView("edges");
    }

    @Test
    void aLayoutIsBuiltAndReduced() {
        assertEquals(1, Outcome.inABatch(spark, RINGS).assertAnswer(expected).singleCells());
    }

    /** Of four mappers, one is here, two are a hop away, and one is two hops away. */
    @Test
    void tilesAreRelayedAndTheirSecondHopIsCounted() {
        var outcome = Outcome.of(inAGrid(), TRIANGLES).assertAnswer(Outcome.pairwise(spark, TRIANGLES));
        assertEquals(1, crossings(outcome.assertOneRound()), 0.12);
    }

    @Test
    void aLargeCellFetchesItsTilesDirectly() {
        var wide = "SELECT *, repeat(md5(string(mark)), 5) AS memo FROM edges";
        Snapshots.hold(spark.sql(wide), 2 * EXECUTORS).createOrReplaceTempView("edges");
        var sql = TRIANGLES.replace("a.mark ^ b.mark ^ c.mark", "crc32(a.memo || b.memo || c.memo)");
        spark.conf().set("spark.hypercube.workers", 1);
        var outcome = Outcome.of(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));
        assertEquals(0.75, crossings(outcome.assertOneRoundWithReserve()), 0.05);
    }

    @Test
    void aRelayThatDiesCostsNoAnswerAndKeepsTheEstimate() {
        var answer = Outcome.pairwise(spark, TRIANGLES);
        Outcome.of(inAGrid(), TRIANGLES);
        var outcome =
                struckAtItsEstimate(TRIANGLES, () -> assertTrue(executors.kill(Collections.min(executors.ids()))));
        assertTrue(outcome.assertAnswer(answer).accuracy() <= 1.5);
    }

    /** It comes last, since the ports stay closed. */
    @Test
    @Order(Integer.MAX_VALUE)
    void survivorsAndTilesArriveOnceWhenNoRelayAnswers() {
        Outcome.of(inAGrid(), TRIANGLES);
        spark.conf().unset("spark.hypercube.workers");
        Hypercube.expect(spark.sql(RINGS));
        var reduced = struckAtItsEstimate(RINGS, this::closePeerPorts).assertAnswer(expected);
        assertEquals(1, reduced.singleCells());
        assertFalse(reduced.report().blocks().get(0).events().toString().contains("reduced again"));
        var inAGrid = Outcome.of(inAGrid(), TRIANGLES).assertAnswer(Outcome.pairwise(spark, TRIANGLES));
        // The tasks' code crosses the network too, and is all that does so for a few rows.
        defineEdges(300);
        double code = Outcome.of(inAGrid(), TRIANGLES).assertOneRound().figure("network_bytes");
        assertEquals(0.75, crossings(inAGrid.assertOneRound()) - code / inAGrid.figure("shuffled_bytes"), 0.05);
    }

    private SparkSession inAGrid() {
        spark.conf().set("spark.hypercube.workers", 16);
        return spark;
    }

    private Outcome struckAtItsEstimate(String sql, Runnable fault) {
        var hasStruck = new AtomicBoolean();
        try (var watch = Hypercube.watch(spark, estimate -> {
            if (!estimate.blocks().isEmpty() && !hasStruck.getAndSet(true)) fault.run();
        })) {
            var outcome = new Outcome(Answer.of(spark.sql(sql)), watch.report());
            assertTrue(hasStruck.get());
            return outcome;
        }
    }

    private void closePeerPorts() {
        Set<String> open = new HashSet<>(executors.ids());
        var tasks = JavaSparkContext.fromSparkContext(spark.sparkContext()).parallelize(Collections.nCopies(8, 0), 8);
        while (!open.isEmpty()) {
            tasks.map(any -> {
                        ExecutorRuntime.here().peers().close();
                        return SparkEnv.get().executorId();
                    })
                    .collect()
                    .forEach(open::remove);
        }
    }

    /** How often a byte of the tiles crossed the network, on average. */
    private static double crossings(Outcome outcome) {
        return outcome.figure("network_bytes") / outcome.figure("shuffled_bytes");
    }
}
