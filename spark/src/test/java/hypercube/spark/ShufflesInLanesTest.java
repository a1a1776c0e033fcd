package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.spark.runtime.DriverRuntime;
import hypercube.spark.runtime.wide.LaneFetches;
import hypercube.spark.runtime.wide.Lanes;
import hypercube.spark.runtime.wide.WideJobs;
import java.io.IOException;
import java.io.Serializable;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.SparkEnv;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.storage.BlockId;
import org.apache.spark.storage.RDDBlockId;
import org.apache.spark.storage.hypercube.UnlistedBlocks;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import scala.Function1;
import scala.Option;
import scala.collection.immutable.Seq;

/** Lanes write and read the shuffles of a query over a layout, and Spark makes up for what they lose. */
@Tag("slow")
@Timeout(300)
class ShufflesInLanesTest {
    private static final int EXECUTORS = 3;

    /** The first value is computed before the shuffle, and the second after it. No copy is laid out by the grouping. */
    private static final String TOTALS = """
            SELECT grp, %2$s FROM (
              SELECT src %% 1000 AS grp, sum(%1$s) AS total
              FROM (SELECT src, sum(id) AS own FROM hops WHERE day < 6 GROUP BY src) GROUP BY 1)""";

    private static final String PLAIN = TOTALS.formatted("own", "total");

    /** An average may depend on the order of its rows, so the shuffle above it has checksums. Here it is exact. */
    private static final String CHECKSUMMED = """
            SELECT CAST(mean AS BIGINT) %% 100, %2$s FROM (
              SELECT src, avg(%1$s) AS mean FROM hops WHERE day < 6 GROUP BY src) GROUP BY 1""";

    /** Each hop is grouped by a computed key, and so reads a shuffle. */
    private static final String COMPUTED_RING = """
            SELECT count(*), sum(a.n + b.n + c.n)
            FROM (SELECT src + 0 AS src, dst + 0 AS dst, sum(id) AS n FROM hops WHERE day < 6 GROUP BY 1, 2) a
            JOIN (SELECT src * 1 AS src, dst * 1 AS dst, max(id) AS n FROM hops WHERE day < 5 GROUP BY 1, 2) b
              ON b.src = a.dst
            JOIN (SELECT src - 0 AS src, dst - 0 AS dst, min(id) AS n FROM hops WHERE day > 0 GROUP BY 1, 2) c
              ON c.src = b.dst AND c.dst = a.src""";

    /** The numbering is a stage. */
    private static final String STAGED = """
            WITH n AS (SELECT src, dst, row_number() OVER (PARTITION BY src ORDER BY day) AS place FROM hops)
            SELECT count(*), sum(a.place + b.place) FROM n a JOIN n b ON b.src = a.dst""";

    private static SparkSession cluster;

    @TempDir
    Path signals;

    private final SparkSession spark = cluster.newSession();
    private final ExecutorProcesses executors = new ExecutorProcesses(cluster);
    private Answer expected;
    private Outcome inTasks;

    @BeforeAll
    static void startExecutors() throws IOException {
        var settings = Map.<String, Object>of(
                "spark.hypercube.shards", 12,
                "spark.hypercube.eager", true,
                "spark.hypercube.slices", 1,
                "spark.hypercube.stayRows", 0,
                "spark.sql.shuffle.partitions", 6,
                "spark.sql.adaptive.coalescePartitions.enabled", false);
        cluster = LocalSpark.cluster(EXECUTORS, 2, 1024, settings);
    }

    @AfterAll
    static void stopExecutors() {
        cluster.stop();
    }

    @BeforeEach
    void layOut() throws Exception {
        executors.awaitGreeted(EXECUTORS);
        Hops.defineIn(spark);
        Hypercube.expect(spark.sql("SELECT * " + Hops.RING));
        expected = Outcome.pairwise(spark, PLAIN);
        inTasks = Outcome.of(spark, PLAIN).assertAnswer(expected);
    }

    @Test
    void aShuffleTakesNoTaskOfSparksAndIsCountedAlike() {
        long tasks = sparkTasks();
        var outcome = inLanes(PLAIN).assertAnswer(expected);
        assertEquals(tasks, sparkTasks());
        assertTrue(otherRows(outcome) > 0);
        assertEquals(otherRows(inTasks), otherRows(outcome));
    }

    @Test
    void theShuffleInsideATopTakesNoneEither() {
        String sql = "SELECT sum(total) FROM (%s ORDER BY total DESC, grp LIMIT 5)".formatted(PLAIN);
        var top = Outcome.pairwise(spark, sql);
        long tasks = sparkTasks();
        inLanes(sql).assertAnswer(top);
        assertTrue(sparkTasks() - tasks < EXECUTORS, sparkTasks() - tasks + " tasks");
    }

    @Test
    void aShuffleWhoseRowsMayChangeIsLeftToSpark() {
        long lanes = finishedLanes();
        var outcome = inLanes(PLAIN.replace("src % 1000", "CAST(rand() * 9 AS INT)"));
        assertEquals(9, outcome.answer().rows().size());
        assertEquals(lanes, finishedLanes());
    }

    @Test
    void aConstantRowAmongAShufflesInputsTakesTheOnlyTask() {
        String sql = """
                SELECT src % 1000, sum(own) FROM (
                  SELECT src, sum(id) AS own FROM hops WHERE day < 6 GROUP BY src UNION ALL SELECT 7, 70) GROUP BY 1""";
        var answer = Outcome.pairwise(spark, sql);
        long tasks = sparkTasks();
        inLanes(sql).assertAnswer(answer);
        assertEquals(1, sparkTasks() - tasks);
    }

    @Test
    void aShuffleWithChecksumsIsWrittenInLanesAndReadBySpark() {
        String sql = CHECKSUMMED.formatted("id", "sum(src)");
        var answer = Outcome.pairwise(spark, sql);
        long tasks = sparkTasks();
        long lanes = finishedLanes();
        inLanes(sql).assertAnswer(answer);
        assertTrue(finishedLanes() > lanes);
        assertEquals(6, sparkTasks() - tasks);
    }

    @Test
    void theWriterOfAShuffleWithChecksumsIsLost() throws Exception {
        expected = Outcome.pairwise(spark, CHECKSUMMED.formatted("id", "sum(src)"));
        survivesACrashIn(CHECKSUMMED.formatted("tripwire(id)", "sum(src)"));
    }

    @ParameterizedTest
    @ValueSource(strings = {COMPUTED_RING, STAGED})
    void storedRowsAreOnNoListOfTheDriversAndOutliveAnExecutorButNotTheirQuery(String sql) throws Exception {
        var answer = Outcome.pairwise(spark, sql);
        var master = SparkEnv.get().blockManager().master();
        int firstRdd = spark.sparkContext().newRddId();
        Predicate<Boolean> anyIsFound =
                asksExecutors -> master.getMatchingBlockIds(new UnlistedAfter(firstRdd), asksExecutors)
                        .nonEmpty();
        try (var query = Hypercube.scope(spark)) {
            var rows = spark.sql(sql);
            assertEquals(answer, WideJobs.allowing(spark.sparkContext(), () -> Answer.of(rows)));
            assertTrue(anyIsFound.test(true));
            assertFalse(anyIsFound.test(false));

            assertTrue(executors.kill(Collections.min(executors.ids())));
            assertEquals(answer, Answer.of(rows));
        }
        executors.awaitGreeted(EXECUTORS);
        Eventually.holds("its blocks are gone", () -> !anyIsFound.test(true));
    }

    @Test
    void aWriterIsLost() throws Exception {
        survivesACrashIn(TOTALS.formatted("tripwire(own)", "total"));
    }

    @Test
    void aWriterIsLostAfterItsAnswerAndBeforeTheOutputsAreRegistered() throws Exception {
        var gate = new Tripwire(signals, Lanes.class, Tripwire.Effect.WAIT).defineIn(spark);
        long lanes = finishedLanes();
        var query = CompletableFuture.supplyAsync(
                () -> inLanes(TOTALS.formatted("if(src = 1, tripwire(own), own)", "total")),
                work -> new Thread(work).start());
        try {
            Eventually.holds("one writer waits", () -> gate.wasReached() && finishedLanes() > lanes);
            var answered = new TreeSet<String>();
            Eventually.holds("another has answered", () -> {
                executors.ids().stream().filter(id -> !runtime().awaits(id)).forEach(answered::add);
                return !answered.isEmpty();
            });
            assertTrue(executors.kill(answered.first()));
            Eventually.holds("Spark has lost it", () -> !executors.ids().contains(answered.first()));
            assertFalse(query.isDone());
        } finally {
            gate.release();
        }
        query.get().assertAnswer(expected);
    }

    /** The readers fail by a mistake, which Spark's tasks would report. */
    @Test
    void readersThatMayNotFetchAgainFailTheirQueryAndGetNoTask() {
        var refusal = new CodedException(ErrorCode.SLACK_EXHAUSTED, "Nothing is left");
        LaneFetches refusing = new LaneFetches() {
            @Override
            public void ended(int partition, Option<Object> rows) {}

            @Override
            public void grantAgain(Seq<Object> partitions) {
                if (partitions.nonEmpty()) throw refusal;
            }
        };
        var accounts = LaneFetches.find();
        long tasks = sparkTasks();
        LaneFetches.find_$eq((properties, work) -> Option.apply(refusing));
        try {
            var failure =
                    assertThrows(Exception.class, () -> inLanes(TOTALS.formatted("own", "total DIV (total - total)")));
            assertTrue(ExceptionUtils.getThrowableList(failure).contains(refusal), failure::toString);
            assertEquals(tasks, sparkTasks());
        } finally {
            LaneFetches.find_$eq(accounts);
        }
    }

    @Test
    void aReaderIsLostWithItsMapOutputsAndTheRepeatedFetchIsCounted() throws Exception {
        var outcome = survivesACrashIn(TOTALS.formatted("own", "tripwire(total)"));
        assertTrue(otherRows(outcome) > otherRows(inTasks), otherRows(outcome) + " rows");
    }

    @Test
    void aWritersMistakeFailsInSparksWords() {
        var failure = assertThrows(Exception.class, () -> inLanes(TOTALS.formatted("own DIV (own - own)", "total")));
        assertTrue(failure.getMessage().contains("[DIVIDE_BY_ZERO]"), failure.getMessage());
    }

    @Test
    void aCancelledShuffleFailsWhileItsWritersStillRun() throws Exception {
        var gate = new Tripwire(signals, Lanes.class, Tripwire.Effect.WAIT).defineIn(spark);
        long tasks = sparkTasks();
        try {
            var query = CompletableFuture.supplyAsync(
                    () -> {
                        spark.sparkContext().setJobGroup("writers", "writers", true);
                        return inLanes(TOTALS.formatted("tripwire(own)", "total"));
                    },
                    work -> new Thread(work).start());
            Eventually.holds("a writer has begun", gate::wasReached);
            assertFalse(query.isDone());

            spark.sparkContext().cancelJobGroup("writers");
            var failure = assertThrows(ExecutionException.class, query::get);
            assertTrue(failure.getMessage().contains("cancelled"), failure.getMessage());
        } finally {
            gate.release();
        }
        Eventually.holds("the lanes have ended", () -> !runtime().awaitsExecutors());
        assertEquals(tasks, sparkTasks(), "Killed writers were left to Spark");
    }

    private record UnlistedAfter(int rdd) implements Function1<BlockId, Object>, Serializable {
        @Override
        public Object apply(BlockId block) {
            return block instanceof RDDBlockId id && id.rddId() > rdd && UnlistedBlocks.includes(id);
        }
    }

    private Outcome survivesACrashIn(String sql) throws Exception {
        var before = executors.ids();
        var crash = new Tripwire(signals, Lanes.class, Tripwire.Effect.CRASH).defineIn(spark);
        var outcome = inLanes(sql);
        assertTrue(crash.wasReached());
        Eventually.holds("an executor has died", () -> !executors.ids().containsAll(before));
        return outcome.assertAnswer(expected);
    }

    private static long otherRows(Outcome outcome) {
        return (long) outcome.figure("other_rows");
    }

    private Outcome inLanes(String sql) {
        return WideJobs.allowing(spark.sparkContext(), () -> Outcome.of(spark, sql));
    }

    private long sparkTasks() {
        return Hypercube.tasksLaunched(spark.sparkContext());
    }

    private long finishedLanes() {
        return runtime().wideJobs().finishedLanes();
    }

    private DriverRuntime runtime() {
        return DriverRuntime.of(spark.sparkContext());
    }
}
