package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.layout.LayoutBuilder;
import hypercube.core.reduce.SemiJoinReducer;
import hypercube.spark.fuzz.Snapshots;
import hypercube.spark.layout.LayoutGeneration;
import hypercube.spark.ledger.LayoutBudget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each shard has two holders, so a slow executor's work goes to others, and a lost one's shards need no building. */
@Tag("slow")
@Timeout(400)
class SpareShardsTest {
    private static final int EXECUTORS = 4;
    private static final int SHARDS = 24;
    private static final List<String> KIN = IntStream.range(0, 4)
            .mapToObj(least -> "SELECT a.id, b.id, c.payee " + Hops.RING + " WHERE b.day >= " + least)
            .toList();
    private static final String WITH_A_FACT =
            "SELECT a.id, c.id " + Hops.RING + " WHERE b.day * (b.currency + 1) > a.day * (a.currency + 1)";
    private static final String WITH_A_STAGE = """
            WITH g AS (SELECT src, dst, row_number() OVER (PARTITION BY day ORDER BY id) AS n FROM hops)
            SELECT a.n, b.id, c.n FROM g a JOIN hops b ON b.src = a.dst JOIN g c ON c.src = b.dst AND c.dst = a.src
            WHERE a.n % 20 = 0""";
    private static final String BY_KEY = "SELECT src, count(*), max(dst) FROM hops GROUP BY src";

    private static SparkSession cluster;

    @TempDir
    Path signals;

    private final SparkSession spark = cluster.newSession();
    private final ExecutorProcesses executors = new ExecutorProcesses(cluster);
    private Tripwire scan;

    @BeforeAll
    static void startExecutors() throws IOException {
        cluster = LocalSpark.cluster(
                EXECUTORS, 1, 1024, Map.of("spark.hypercube.shards", SHARDS, "spark.hypercube.leastRowsForSpares", 0));
    }

    @AfterAll
    static void stopExecutors() {
        cluster.stop();
    }

    @BeforeEach
    void defineTheTable() throws Exception {
        executors.awaitGreeted(EXECUTORS);
        spark.conf().set("spark.hypercube.eager", true);
        spark.conf().set("spark.hypercube.share", true);
        spark.conf().set("spark.hypercube.slices", 1);
        spark.conf().set("spark.hypercube.stayRows", 0);
        scan = new Tripwire(Files.createDirectory(signals.resolve("scan")), LayoutBuilder.class, Tripwire.Effect.WAIT);
        scan.release();
        Snapshots.hold(Hops.rows(spark), Hops.SPLITS, scan).createOrReplaceTempView("hops");
    }

    @Test
    void theEstimateAndTheReportsCountTheSpares() throws Exception {
        var first = startBatch().report();
        long whole = first.layoutRows();
        assertEquals(2 * whole, BatchLayouts.of(spark).definition().estimate().rows());
        awaitSpares();
        assertEquals(whole, answer(KIN.get(1)).report().layoutRows());
        assertEquals(0, answer(KIN.get(2)).report().layoutRows());
    }

    @Test
    void aSlowExecutorsShardsGoToTheirDeputiesForEveryKindOfQuery() throws Exception {
        startBatch();
        awaitSpares();
        int generation = generation().id();
        try (var lagging = new Lagging()) {
            for (String sql : List.of(KIN.get(1), KIN.get(2), WITH_A_FACT, WITH_A_STAGE, BY_KEY)) {
                lagging.awaitRelief();
                assertTrue(answer(sql).report().reduction().measured().isPresent(), sql);
            }
            assertTrue(notesOf(answer(WITH_A_FACT)).contains("kept as facts"));
            assertTrue(notesOf(answer(WITH_A_STAGE)).contains("computed rows are laid out"));
        }
        assertEquals(generation, generation().id(), "no shard was shipped");
    }

    @Test
    void oneLossAfterAnotherBuildsNothing() throws Exception {
        startBatch();
        answer(WITH_A_FACT);
        for (int loss = 0; loss < 2; loss++) {
            awaitSpares();
            forgetScans();
            assertTrue(executors.kill(Collections.min(executors.ids())));
            assertTrue(notesOf(answer(KIN.get(1 + loss))).contains("a covering query for 4 similar ones."));
            answer(WITH_A_FACT);
            assertFalse(scan.wasReached());
        }
    }

    @Test
    void survivorsThatWereLeftWithDeputiesAreThereAgainAfterALoss() throws Exception {
        startBatch();
        awaitSpares();
        var expected = Outcome.pairwise(spark, BY_KEY);
        try (var lagging = new Lagging();
                var query = Hypercube.scope(spark);
                var watch = Hypercube.watch(spark, estimate -> {})) {
            var rows = spark.sql(BY_KEY);
            String slow = lagging.awaitRelief();
            rows.queryExecution().toRdd();
            lagging.stop();
            assertTrue(executors.kill(Collections.min(
                    executors.ids().stream().filter(id -> !id.equals(slow)).toList())));
            var report = new Outcome(Answer.of(rows), watch.report())
                    .assertAnswer(expected)
                    .report();
            assertTrue(report.reduction().measured().isPresent());
            // The lost executor had at most 9 of the shards.
            assertTrue(report.otherRows() < 0.45 * Hops.ROWS, report.otherRows() + " rows were fetched");
        }
    }

    @Test
    void shardsThatLoseBothHoldersAreBuiltFromTheFiles() throws Exception {
        startBatch();
        awaitSpares();
        var digests = generation().shardDigests();
        forgetScans();
        List<String> lost = executors.ids().stream().sorted().limit(2).toList();
        // The second cannot hand its spares over meanwhile.
        executors.freeze(lost.get(1));
        lost.forEach(executors::kill);
        answer(KIN.get(1));
        assertTrue(scan.wasReached());
        assertEquals(digests, generation().shardDigests());
        awaitSpares();
        answer(KIN.get(2));
    }

    @Test
    void aLayoutThatHasNoRoomForThemOnTheHeapsGetsNone() {
        spark.conf().set("spark.hypercube.layoutMemory", 1000);
        long whole = startBatch().report().layoutRows();
        assertEquals(whole, BatchLayouts.of(spark).definition().estimate().rows());
    }

    /** Keeps running queries whose filter is slow on one executor. */
    private final class Lagging implements AutoCloseable {
        private final SparkSession own = ((org.apache.spark.sql.classic.SparkSession) spark).cloneSession();
        private final Tripwire filter = new Tripwire(signals, SemiJoinReducer.class, Tripwire.Effect.LAG).defineIn(own);
        private final AtomicBoolean isOver = new AtomicBoolean();
        private final CompletableFuture<Void> running = CompletableFuture.runAsync(
                () -> {
                    for (int least = 0; !isOver.get(); least++) {
                        own.sql("SELECT a.id " + Hops.RING + " WHERE if(a.id % 20 = 0, tripwire(a.id), 0) >= " + least)
                                .collectAsList();
                    }
                },
                work -> new Thread(work).start());

        /** Gives that executor, once it has fewer shards than it owns. */
        String awaitRelief() throws Exception {
            Eventually.holds("one executor lags", () -> executors.ids().stream().anyMatch(filter::lags));
            String slow =
                    executors.ids().stream().filter(filter::lags).findAny().orElseThrow();
            int member = generation().executors().indexOf(slow);
            Eventually.holds(
                    "it is relieved", () -> generation().advisedAssignment().count(member) < SHARDS / EXECUTORS);
            return slow;
        }

        @Override
        public void close() {
            stop();
        }

        void stop() {
            isOver.set(true);
            running.join();
        }
    }

    /** Spares are looked after only while a layout is in use. */
    private void awaitSpares() throws Exception {
        var layout = BatchLayouts.of(spark);
        try (var use = layout.use(false)) {
            layout.generation(new LayoutBudget(), 0).get();
            Eventually.holds(
                    "all executors have their spares",
                    () -> layout.ready().exists(own -> own.executors().size() == EXECUTORS && own.hasSpares()));
        }
    }

    private void forgetScans() throws IOException {
        scan.reset();
        scan.release();
    }

    private Outcome startBatch() {
        KIN.forEach(sql -> Hypercube.expect(spark.sql(sql)));
        List.of(WITH_A_FACT, WITH_A_STAGE, BY_KEY).forEach(sql -> Hypercube.expect(spark.sql(sql)));
        return Outcome.of(spark, KIN.get(0));
    }

    private Outcome answer(String sql) {
        return Outcome.of(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));
    }

    private LayoutGeneration generation() {
        return BatchLayouts.of(spark).ready().get();
    }

    private static String notesOf(Outcome outcome) {
        return outcome.report().estimate().text();
    }
}
