package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.report.QueryReport;
import hypercube.spark.fuzz.Snapshots;
import hypercube.spark.graph.RandomGraph;
import hypercube.spark.ledger.AnnouncedRows;
import hypercube.spark.ledger.RowLedger;
import hypercube.spark.runtime.DriverRuntime;
import java.io.IOException;
import java.io.Serializable;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.spark.SparkEnv;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.executor.Executor;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import scala.Function1;
import scala.Tuple2;
import scala.reflect.ClassTag;
import scala.reflect.ClassTag$;
import scala.runtime.BoxedUnit;

/** Several executors run the plans of one machine, and each block of probes has its own estimate and count. */
@Tag("slow")
@Timeout(300)
class ProbesOnAClusterTest {
    private static final int EXECUTORS = 3;
    private static final String STAR = "SELECT a.id, f.flag FROM hops a JOIN flags f ON f.account = a.src";
    private static final String PAIRS = "SELECT a.id, b.id FROM hops a JOIN hops b ON b.src = a.dst";
    private static final String OVER_A_STAGE = """
            WITH busy AS (SELECT account, sum(flag) AS n FROM flags GROUP BY account HAVING sum(flag) > 9)
            SELECT a.id, x.n, y.n FROM hops a JOIN busy x ON x.account = a.src JOIN busy y ON y.account = a.dst + 3""";

    private static SparkSession cluster;

    private final SparkSession spark = cluster.newSession();
    private final ExecutorProcesses executors = new ExecutorProcesses(cluster);

    @BeforeAll
    static void startExecutors() throws IOException {
        cluster = LocalSpark.cluster(
                EXECUTORS, 2, 1024, Map.of("spark.hypercube.shards", 6, "spark.deploy.maxExecutorRetries", -1));
    }

    @AfterAll
    static void stopExecutors() {
        cluster.stop();
    }

    @BeforeEach
    void awaitExecutors() throws Exception {
        executors.awaitGreeted(EXECUTORS);
        Hops.defineIn(spark);
        spark.conf().set("spark.hypercube.stayRows", 100);
    }

    @ParameterizedTest
    @ValueSource(strings = {STAR, PAIRS})
    void aBlockOfTablesHasItsOwnEstimateAndNoBound(String sql) {
        var report = run(sql, () -> {});
        assertFalse(report.estimate().isBound(), report.estimate()::text);
        assertTrue(
                report.shuffledRows() + report.otherRows() <= report.estimate().rows(), report.fields()::toString);
    }

    @Test
    void aRingOfTablesWithALookupIsToldNoBoundEither() {
        spark.conf().set("spark.hypercube.stayRows", 1);
        Snapshots.define(spark, "days", "SELECT int(id) AS day, id * 2 AS rate FROM range(7)");
        var sql = """
                SELECT a.id, d.rate FROM hops a JOIN days d ON d.day = a.day
                JOIN hops b ON b.src = a.dst JOIN hops c ON c.src = b.dst AND c.dst = a.src AND c.id > d.rate""";
        var estimate = Outcome.inABatch(spark, sql)
                .assertAnswer(Outcome.pairwise(spark, sql))
                .report()
                .estimate();
        assertFalse(estimate.scans().isEmpty() || estimate.isBound(), estimate::text);
    }

    /** The owners lie by the first hop's key, or are gathered with it. The survivors do not fit a cell of 4 MB. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLookupThatMovesNoRowIsFoldedIntoItsHopAndTheEstimateStaysExact(boolean isAGrid) {
        spark.conf().set("spark.hypercube.stayRows", 1);
        if (isAGrid) {
            spark.conf().set("spark.hypercube.cellMemory", 4 << 20);
        }
        Snapshots.define(spark, "owners", "SELECT id AS account, id % 5 AS tier FROM range(12000)");
        Snapshots.define(
                spark,
                "t",
                "SELECT id, id % 15000 AS src, id % 15000 - id % 3 + (id + 1) % 3 AS dst FROM range(30000)");
        var sql = """
                SELECT a.id, o.tier FROM t a JOIN owners o ON o.account = a.src
                JOIN t b ON b.src = a.dst JOIN t c ON c.src = b.dst AND c.dst = a.src AND c.id > o.tier""";
        var report = Outcome.inABatch(spark, sql)
                .assertAnswer(Outcome.pairwise(spark, sql))
                .report();
        var estimate = report.estimate();
        assertEquals(3, estimate.blocks().get(0).atoms().size(), estimate::text);
        assertEquals(isAGrid, !estimate.text().contains("one task joins them all"), estimate::text);
        assertFalse(estimate.isBound(), estimate::text);
        assertTrue(report.shuffledRows() + report.otherRows() <= estimate.rows(), report.fields()::toString);
    }

    @ParameterizedTest
    @ValueSource(strings = {STAR, PAIRS, OVER_A_STAGE})
    void itOutlivesALossWithinTheFirstEstimate(String sql) {
        run(sql, () -> assertTrue(executors.kill(Collections.min(executors.ids())), "The fault struck"));
    }

    @Test
    void aBlockOverAStageIsCountedWithinTheBound() {
        var estimate = run(OVER_A_STAGE, () -> {}).estimate();
        assertTrue(estimate.isBound() && estimate.blockRows() <= estimate.rows(), estimate::text);
    }

    @Test
    void repeatedKeysAreFoundAndTheirBytesAreCounted() {
        spark.conf().set("spark.hypercube.eager", true);
        var sql = """
                WITH first AS (SELECT *, row_number() OVER (PARTITION BY src ORDER BY id) AS n FROM hops)
                SELECT a.id, b.id FROM first a JOIN first b ON b.src = a.dst WHERE a.n = 1 AND b.n = 1""";
        var outcome = Outcome.inABatch(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));
        var plan = spark.sql(sql).queryExecution().normalized().toString();
        assertTrue(plan.contains("may_repeat"), plan);
        assertTrue(
                !outcome.report().estimate().scans().isEmpty(), outcome.report().estimate()::text);
        assertTrue(outcome.report().networkBytes() >= Long.BYTES * Hops.ROWS * (EXECUTORS - 1) / EXECUTORS);
    }

    /** The executor dies as it reads the transfers, or with its part of every round as it gives the answer. */
    @ParameterizedTest
    @CsvSource({"reach, false", "reach, true", "shortest_paths, true", "components, true"})
    void aQuestionAboutAGraphOutlivesALossWithinItsBound(String function, boolean diesLast, @TempDir Path folder) {
        var graph = new RandomGraph(3, 60, 260, false);
        var search = new RandomGraph.Search(List.of(5, 6, 7), null, 5, true, "forward", 8);
        var tripwire = new Tripwire(folder, Executor.class, Tripwire.Effect.CRASH).defineIn(spark);
        graph.defineIn(spark, "paid", 6);
        spark.sql("CREATE TEMP VIEW tripped AS SELECT id, tripwire(src) AS src, dst, day FROM paid");
        String rows = function.equals("components")
                ? "FROM components(TABLE(paid), 'src', 'dst', max_fanout => 8)"
                : graph.call(function, diesLast ? "paid" : "tripped", search);
        try (var watch = Hypercube.watch(spark, estimate -> {})) {
            var found = spark.sql((diesLast ? "SELECT *, tripwire(is_hub) " : "") + rows)
                    .collectAsList();
            assertTrue(tripwire.wasReached(), "The fault struck");
            switch (function) {
                case "reach" -> graph.assertReach(search, found);
                case "components" -> graph.assertComponents(8, found);
                default -> graph.assertShortestPaths(search, found);
            }
            var report = watch.report();
            assertTrue(
                    report.shuffledRows() + report.otherRows()
                            <= report.estimate().rows(),
                    report.fields()::toString);
        }
    }

    /** The executor dies as it reads its part of the transfers. */
    @Test
    void aSearchThatShufflesNoTransferOutlivesALoss(@TempDir Path folder) {
        var graph = new RandomGraph(4, 60, 260, true);
        var search = new RandomGraph.Search(List.of(5, 6, 7), List.of(8, 9), 5, true, "both", Integer.MAX_VALUE);
        var tripwire = new Tripwire(folder, Executor.class, Tripwire.Effect.CRASH).defineIn(spark);
        graph.defineWithBallast(spark, "paid", 6);
        spark.sql("CREATE TEMP VIEW tripped AS SELECT id, src, dst, tripwire(day) AS day FROM paid_with_ballast");
        try (var watch = Hypercube.watch(spark, estimate -> {})) {
            var found =
                    spark.sql(graph.call("shortest_paths", "tripped", search)).collectAsList();
            assertTrue(tripwire.wasReached(), "The fault struck");
            graph.assertShortestPaths(search, found);
            var report = watch.report();
            assertTrue(report.shuffledRows() + report.otherRows()
                    <= report.estimate().rows());
        }
    }

    @Test
    void aRoundCountsAFetchThatIsCutShortAndStoredRowsThatAreReadFromAfar() {
        var context = JavaSparkContext.fromSparkContext(spark.sparkContext());
        var total = new AtomicLong();
        var ledger = RowLedger.unwatched();
        var rounds = new AnnouncedRows(ledger, DriverRuntime.of(spark.sparkContext()), total);
        ClassTag<String> tag = ClassTag$.MODULE$.apply(String.class);
        var tenRows = (Function1<String, Object> & Serializable) chunk -> 10;
        var chunks = context.parallelize(Collections.nCopies(12, ""), 6)
                .map(chunk -> SparkEnv.get().executorId());

        var fetched = rounds.shuffled(
                chunks.map(chunk -> new Tuple2<Object, String>(0, chunk)).rdd(), 1, tenRows, tag);
        fetched.first();
        assertEquals(120, total.getAndSet(0));

        var stored =
                rounds.stored(chunks.rdd(), rdd -> BoxedUnit.UNIT, tenRows, tag).toJavaRDD();
        stored.count();
        assertEquals(0, total.get());
        long fromAfar = stored.coalesce(1)
                .filter(holder -> !holder.equals(SparkEnv.get().executorId()))
                .count();
        assertEquals(10 * fromAfar, total.get());
        long ofStoredRows = ledger.networkBytes();
        assertEquals(fromAfar > 0, ofStoredRows > 0);

        var sentToOne = stored.map(
                holder -> new Tuple2<Object, String>(0, SparkEnv.get().executorId()));
        long fromOthers = rounds.shuffled(sentToOne.rdd(), 1, tenRows, tag)
                .toJavaRDD()
                .filter(sender -> !sender.equals(SparkEnv.get().executorId()))
                .count();
        assertTrue(ledger.networkBytes() - ofStoredRows >= fromOthers, "a shuffle's bytes are counted");
    }

    private QueryReport run(String sql, Runnable fault) {
        var expected = Outcome.pairwise(spark, sql);
        Hypercube.expect(spark.sql(sql));
        var first = FirstEstimate.of(spark, sql, fault);
        first.outcome().assertAnswer(expected);
        first.assertKept();
        var report = first.outcome().report();
        assertTrue(report.estimate().text().contains("There is no grid"), report.estimate()::text);
        assertEquals(1, report.blocks().size());
        assertEquals(first.rows(), report.estimate().rows());
        assertTrue(
                report.shuffledRows() > 0
                        && report.shuffledRows() <= report.estimate().blockRows(),
                report.fields()::toString);
        return report;
    }
}
