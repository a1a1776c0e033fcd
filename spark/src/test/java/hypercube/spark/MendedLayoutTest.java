package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.layout.LayoutBuilder;
import hypercube.spark.fuzz.Snapshots;
import hypercube.spark.layout.LayoutGeneration;
import hypercube.spark.layout.StandingLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.functions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A lost executor costs its own shards, also beside merged ones, and one that comes gets shards while queries go on. */
@Tag("slow")
@Timeout(300)
class MendedLayoutTest {
    private static final int EXECUTORS = 4;
    private static final int SHARDS = 12;
    private static final int DAYS = 10;
    private static final List<String> KIN = IntStream.range(0, 4)
            .mapToObj(least -> "SELECT a.id, b.id, c.payee " + Hops.RING + " WHERE b.day >= " + least)
            .toList();

    private static SparkSession cluster;

    @TempDir
    Path signals;

    private final SparkSession spark = cluster.newSession();
    private final ExecutorProcesses executors = new ExecutorProcesses(cluster);

    /** The tests count on equal shares, and executors that take turns on a few cores would seem to differ in speed. */
    @BeforeAll
    static void startExecutors() throws IOException {
        cluster = LocalSpark.cluster(
                EXECUTORS, 1, 1024, Map.of("spark.hypercube.shards", SHARDS, "spark.hypercube.speedWindow", "1h"));
    }

    @AfterAll
    static void stopExecutors() {
        cluster.stop();
    }

    @BeforeEach
    void awaitExecutors() throws Exception {
        executors.awaitGreeted(EXECUTORS);
        spark.conf().set("spark.hypercube.eager", true);
        spark.conf().set("spark.hypercube.share", true);
    }

    @Test
    void aLossCostsItsShardsAndNoCoveringQueryAndTheReplacementGetsThemBack() throws Exception {
        Hops.defineIn(spark);
        var first = startBatch();
        assertTrue(notesOf(first).contains("whose semi-joins"), notesOf(first));

        assertTrue(executors.kill(Collections.min(executors.ids())));
        var mended = answer(KIN.get(1));
        long moved = mended.report().layoutRows();
        assertTrue(moved > 0 && moved < 0.3 * first.report().layoutRows(), moved + " rows were moved");
        assertStartsFromAKeptCover(mended);

        // A query that has been reduced on the old generation stays there while the shards move.
        LayoutGeneration old;
        try (var query = Hypercube.scope(spark);
                var watch = Hypercube.watch(spark, estimate -> {})) {
            var rows = spark.sql(KIN.get(2));
            rows.queryExecution().toRdd();
            old = generation();
            Eventually.holds(
                    "the replacement holds shards",
                    () -> generation().executors().size() == EXECUTORS);
            assertFalse(old.isLost());
            new Outcome(Answer.of(rows), watch.report()).assertAnswer(Outcome.pairwise(spark, KIN.get(2)));
            assertFalse(watch.report().toString().contains("was lost"));
        }
        Eventually.holds("the old one is freed", () -> old == generation() || old.isLost());
        assertTrue(IntStream.range(0, EXECUTORS)
                .allMatch(member -> generation().assignment().count(member) == SHARDS / EXECUTORS));
        assertStartsFromAKeptCover(answer(KIN.get(3)));
    }

    @Test
    void aSecondLossWhileShardsAreBuiltAgainCostsOnlyItsShardsToo() throws Exception {
        var scan = new Tripwire(signals, LayoutBuilder.class, Tripwire.Effect.CRASH);
        Path disarmed = Files.createFile(signals.resolve("reached"));
        Snapshots.hold(Hops.rows(spark), Hops.SPLITS, scan).createOrReplaceTempView("hops");
        long whole = startBatch().report().layoutRows();
        var expected = Outcome.pairwise(spark, KIN.get(1));

        Files.delete(disarmed);
        assertTrue(executors.kill(Collections.min(executors.ids())));
        var mended = Outcome.of(spark, KIN.get(1)).assertAnswer(expected);
        assertTrue(scan.wasReached());
        assertEquals(1, mended.reducedBlocks());
        assertTrue(mended.report().layoutRows() < 0.85 * whole, mended.report().layoutRows() + " of " + whole);
    }

    @Test
    void aShardThatIsLostAfterAMergeIsBuiltFromTheFilesBesideTheMergedOnes() throws Exception {
        var scan = disarmed(Tripwire.Effect.CRASH);
        long whole = night(spark, 0, scan).report().layoutRows();
        SparkSession next = spark.newSession();
        assertEquals(whole / DAYS, night(next, 1, scan).report().layoutRows());
        var digests = BatchLayouts.of(next).ready().get().shardDigests();

        assertTrue(executors.kill(Collections.min(executors.ids())));
        long moved = answer(next, KIN.get(1)).report().layoutRows();
        assertTrue(moved > 0 && moved < 0.3 * whole, moved + " rows were moved");
        assertEquals(digests, BatchLayouts.of(next).ready().get().shardDigests());
    }

    @Test
    void aLossDuringAMergeCostsOneBuildingAndWhatTheMergeWasToMove() throws Exception {
        var scan = disarmed(Tripwire.Effect.CRASH);
        long whole = night(spark, 0, scan).report().layoutRows();

        scan.reset();
        assertEquals(
                whole + whole / DAYS,
                night(spark.newSession(), 1, scan).report().layoutRows());
        assertTrue(scan.wasReached());
        assertEquals(1, answer(KIN.get(1)).reducedBlocks(), "the earlier version is still served");
    }

    @Test
    void aMergeInTheBackgroundCanBeStoppedAndOutlivesALoss() throws Exception {
        var scan = disarmed(Tripwire.Effect.WAIT);
        scan.release();
        night(spark, 0, scan);
        var earlier = generation();
        var design = StandingLayout.designOf(classic(spark), table -> Optional.of("hops"))
                .orElseThrow();
        SparkSession day = spark.newSession();
        var relation = Optional.of(defineDays(day, 1, scan).queryExecution().analyzed());
        var later = new StandingLayout(classic(day), design, name -> relation);

        scan.reset();
        var stopped = later.build(true).orElseThrow();
        Eventually.holds("the merge has begun", scan::wasReached);
        StandingLayout.stopBuilding(spark.sparkContext());
        stopped.get();
        scan.reset();
        assertTrue(later.bytes().isEmpty());
        assertEquals(0, answer(KIN.get(1)).report().layoutRows());
        assertFalse(earlier.isLost());

        var struck = later.build(true).orElseThrow();
        Eventually.holds("the merge has begun again", scan::wasReached);
        assertTrue(executors.kill(Collections.min(executors.ids())));
        scan.release();
        struck.get();
        assertTrue(later.bytes().isPresent());
        assertEquals(1, answer(day, KIN.get(1)).reducedBlocks());
    }

    private Tripwire disarmed(Tripwire.Effect effect) throws IOException {
        Files.createFile(signals.resolve("reached"));
        return new Tripwire(signals, LayoutBuilder.class, effect);
    }

    /** The first query of an operator's night over the days from this one on. Its layout is a standing one. */
    private Outcome night(SparkSession session, int firstDay, Tripwire scan) {
        defineDays(session, firstDay, scan);
        Runnable leave = StandingLayout.attend(classic(session));
        try {
            KIN.forEach(sql -> Hypercube.expect(session.sql(sql)));
            return answer(session, KIN.get(0));
        } finally {
            leave.run();
        }
    }

    /** Each day is a file, and a fifth of its hops begin at one account. */
    private Dataset<Row> defineDays(SparkSession session, int firstDay, Tripwire scan) {
        session.conf().set("spark.hypercube.eager", true);
        var files = new LinkedHashMap<String, Dataset<Row>>();
        for (int day = firstDay; day < firstDay + DAYS; day++) {
            files.put(
                    signals + " " + day,
                    Hops.rows(session)
                            .where("id DIV 1000 = " + day)
                            .withColumn("src", functions.expr("if(id % 5 = 4, 1, src)")));
        }
        var table = Snapshots.holdFiles("hops", files, Hops.SPLITS, scan);
        table.createOrReplaceTempView("hops");
        return table;
    }

    private static org.apache.spark.sql.classic.SparkSession classic(SparkSession session) {
        return (org.apache.spark.sql.classic.SparkSession) session;
    }

    private Outcome startBatch() {
        KIN.forEach(sql -> Hypercube.expect(spark.sql(sql)));
        return answer(KIN.get(0));
    }

    private Outcome answer(String sql) {
        return answer(spark, sql);
    }

    private static Outcome answer(SparkSession session, String sql) {
        return Outcome.of(session, sql).assertAnswer(Outcome.pairwise(session, sql));
    }

    private LayoutGeneration generation() {
        return BatchLayouts.of(spark).ready().get();
    }

    private static void assertStartsFromAKeptCover(Outcome outcome) {
        assertTrue(notesOf(outcome).contains("a covering query for 4 similar ones."), notesOf(outcome));
    }

    private static String notesOf(Outcome outcome) {
        return outcome.report().estimate().text();
    }
}
