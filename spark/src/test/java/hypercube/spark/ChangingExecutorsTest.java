package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.report.QueryReport;
import hypercube.spark.exec.grid.BreakableFetchLimit;
import hypercube.spark.exec.grid.JoinRdd;
import hypercube.spark.exec.grid.JoinTaskDescriptor;
import hypercube.spark.exec.grid.TileFetcher;
import hypercube.spark.fuzz.Snapshots;
import hypercube.spark.layout.reduction.SingleCellJoinRdd;
import hypercube.spark.runtime.DriverRequest;
import hypercube.spark.runtime.ExecutorRuntime;
import hypercube.spark.runtime.MapOutput;
import hypercube.spark.runtime.MapOutputLocations;
import hypercube.spark.runtime.TaskPlace;
import hypercube.testing.KnownIssue;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.spark.SparkEnv;
import org.apache.spark.SparkException;
import org.apache.spark.TaskCommitDenied;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.api.java.function.FilterFunction;
import org.apache.spark.api.java.function.MapFunction;
import org.apache.spark.api.java.function.MapPartitionsFunction;
import org.apache.spark.rdd.RDD;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.classic.Dataset;
import org.apache.spark.sql.execution.LogicalRDD;
import org.apache.spark.sql.execution.SQLExecution;
import org.apache.spark.sql.hypercube.DamagedBlocksPlugin;
import org.apache.spark.sql.hypercube.ReplicatedRdd;
import org.apache.spark.sql.hypercube.SparkSchedulerState;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.storage.BlockId;
import org.apache.spark.storage.BlockManagerId;
import org.apache.spark.storage.RandomBlockReplicationPolicy;
import org.apache.spark.util.TaskCompletionListener;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import scala.Option;
import scala.Tuple2;
import scala.collection.immutable.Map$;
import scala.collection.immutable.Seq;
import scala.collection.mutable.HashSet;
import scala.jdk.javaapi.CollectionConverters;
import scala.reflect.ClassTag$;
import scala.runtime.BoxedUnit;

/** What shows only where executors are processes of their own, which come, go and send each other rows. */
@Tag("slow")
@Timeout(300)
class ChangingExecutorsTest {
    private static final int EXECUTORS = 3;
    private static final int MOST_DECLINES = 100;

    private static SparkSession cluster;

    private final SparkSession spark = cluster.newSession();
    private final ExecutorProcesses executors = new ExecutorProcesses(cluster);

    /** Finds no peer to take a copy, for as long as a task tells it to. */
    public static final class BusyPeers extends RandomBlockReplicationPolicy {
        private static final ThreadLocal<Instant> UNTIL = ThreadLocal.withInitial(() -> Instant.MIN);

        @Override
        public scala.collection.immutable.List<BlockManagerId> prioritize(
                BlockManagerId self,
                Seq<BlockManagerId> peers,
                HashSet<BlockManagerId> taken,
                BlockId block,
                int copies) {
            var chosen = super.prioritize(self, peers, taken, block, copies);
            return Instant.now().isBefore(UNTIL.get()) ? chosen.take(0) : chosen;
        }
    }

    @BeforeAll
    static void startExecutors() throws IOException {
        cluster = LocalSpark.cluster(
                EXECUTORS,
                2,
                1024,
                Map.of(
                        "spark.hypercube.shards",
                        6,
                        "spark.storage.replication.policy",
                        BusyPeers.class.getName(),
                        "spark.plugins",
                        DamagedBlocksPlugin.class.getName()));
    }

    @AfterAll
    static void stopExecutors() {
        cluster.stop();
    }

    @BeforeEach
    void awaitExecutors() throws Exception {
        keepExecutors(EXECUTORS);
        executors.awaitGreeted(EXECUTORS);
        Hops.defineIn(spark);
    }

    /** The estimate pays for two executors' copies, and each of three is the best place for a part of the large input. */
    @Test
    void aJoinInPlaceEndsAlthoughExecutorsArrive() {
        int newest = executors.ids().stream().mapToInt(Integer::parseInt).max().orElseThrow();
        keepExecutors(1);
        defineRowsOn(List.of(Collections.min(executors.ids()), "" + (newest + 1), "" + (newest + 2)));
        var sql = "SELECT count(*) FROM placed JOIN range(100) lookup ON lookup.id = placed.id % 100";

        var context = spark.sparkContext();
        var declines = new AtomicInteger();
        var limit = new SparkListener() {
            @Override
            public void onTaskEnd(SparkListenerTaskEnd task) {
                if (task.reason() instanceof TaskCommitDenied && declines.incrementAndGet() == MOST_DECLINES)
                    context.cancelAllJobs();
            }
        };
        context.addSparkListener(limit);
        try {
            var outcome =
                    FirstEstimate.of(spark, sql, () -> keepExecutors(EXECUTORS)).outcome();
            assertEquals(1, outcome.assertAnswer(new Answer(List.of("3"))).stayingBlocks());
        } catch (Exception cancelled) {
            assertTrue(declines.get() < MOST_DECLINES, "Its tasks are declined for ever");
            throw cancelled;
        } finally {
            context.removeSparkListener(limit);
        }
    }

    /** The estimate pays for two fetches, so the second must not go to what may be the lost machine come back. */
    @Test
    void aSingleCellIsNotFetchedAgainByAnExecutorThatCameLater() {
        var sql = "SELECT a.id, b.id FROM hops a JOIN hops b ON b.src = a.dst";
        Hypercube.expect(spark.sql(sql));
        try (var query = Hypercube.scope(spark);
                var watch = Hypercube.watch(spark, estimate -> {})) {
            var ledger = RepeatedLossesTest.find(
                            SingleCellJoinRdd.class,
                            spark.sql(sql).queryExecution().toRdd())
                    .ledger();
            var newcomer = new DriverRequest.PlaceCell(new TaskPlace("newcomer", -1), 0);
            var survivor = new DriverRequest.PlaceCell(new TaskPlace(Collections.min(executors.ids()), -1), 0);
            assertEquals(true, ledger.answer(newcomer));
            ledger.answer(new DriverRequest.ChargeSurvivors(newcomer.task(), 0, 1, 0));
            assertEquals(List.of(false, true), List.of(ledger.answer(newcomer), ledger.answer(survivor)));
        }
    }

    /** The executor lives, so it is asked to make its lost output again from the cells that it is thought to have kept. */
    @Test
    void anExecutorThatHasLostItsFilesFetchesItsCellsAgain() {
        spark.conf().set("spark.hypercube.workers", 48);
        var sql =
                "SELECT a.id FROM range(30000) a JOIN range(30000) b ON a.id = b.id + 1 JOIN range(30000) c ON c.id = b.id";
        MapPartitionsFunction<Row, Long> countAfterALoss = rows -> {
            if (TaskContext.get().stageAttemptNumber() == 0 && TaskContext.get().attemptNumber() == 0) {
                SparkEnv.get().blockManager().diskBlockManager().getAllFiles().foreach(File::delete);
            }
            long count = 0;
            for (; rows.hasNext(); rows.next()) count++;
            return List.of(count).iterator();
        };
        var counts = spark.sql(sql).repartition(1).mapPartitions(countAfterALoss, Encoders.LONG());
        assertEquals(List.of(29_999L), assertDoesNotThrow(counts::collectAsList));
    }

    /** The loss of its mapper breaks off every cell's fetch, at worst just before the end. */
    @Test
    void theEstimateCoversFetchingOneLargeSplitTwice() {
        var sql = """
            SELECT count(*) FROM (SELECT id, rpad(id, 400, 'x') AS text FROM range(0, 100000, 1, 1)) a
            JOIN range(0, 5000, 1, 3) b ON b.id = a.id % 5000 AND substr(a.text, int(b.id % 100) + 1, 1) != ''""";
        var outcome = Outcome.of(spark, sql).assertAnswer(new Answer(List.of("100000")));
        double mayMove = 1.5 * outcome.figure("estimated_rows");
        assertTrue(mayMove >= 2 * 100_000, outcome::toString);
    }

    /** Both large splits are best read on the same executor, whose loss would break off every cell's fetch. */
    @Test
    void theEstimateCoversWhatCellsFetchFromOneMapperAtOnce() {
        var heavy = Collections.min(executors.ids());
        defineRowsOn(Collections.nCopies(2, heavy));
        spark.conf().set("spark.hypercube.workers", 12);
        var sql = """
            SELECT a.n FROM (SELECT n, rpad(n, 600, 'x') AS text FROM placed LATERAL VIEW explode(sequence(1, 49993 + id)) AS n) a
            JOIN range(0, 50000, 1, 3) b ON b.id = a.n - 1 AND substr(a.text, int(b.id % 100) + 1, 1) != ''""";
        try (var query = Hypercube.scope(spark);
                var watch = Hypercube.watch(spark, estimate -> {})) {
            var execution = spark.sql(sql).queryExecution();
            SQLExecution.withNewExecutionId(execution, Option.empty(), () -> {
                var join = RepeatedLossesTest.find(JoinRdd.class, execution.toRdd());
                var located = (MapOutputLocations)
                        join.handler().answer(new DriverRequest.Locate(-1, -1, Map$.MODULE$.empty(), new BitSet()));
                var descriptor = (JoinTaskDescriptor) join.handler().answer(DriverRequest.Descriptor$.MODULE$);
                var limit = new BreakableFetchLimit(descriptor.breakableRows(), null);
                var outputs = Stream.of(located.outputs().get())
                        .filter(output -> output.server().executor().equals(heavy));
                long atOnce = outputs.filter(output -> output.segments().length > 1 && limit.tryBegin(output))
                        .mapToLong(MapOutput::rows)
                        .sum();
                assertTrue(atOnce > 0, "No output has several segments");
                assertEquals(1, largeOutputsFetchedAtOnce(descriptor, heavy), "A fetcher ignores its limit");
                assertEquals(100_000, join.count());

                var report = watch.report();
                long planned = report.blocks().get(0).cellRows().stream()
                        .mapToLong(rows -> rows)
                        .sum();
                double costOfLoss = planned / 3.0 + atOnce * 2 / 3.0;
                assertTrue(
                        planned + costOfLoss <= 1.5 * report.estimate().blockRows(),
                        "One mapper's rows cannot be fetched twice");
                return atOnce;
            });
        }
    }

    /** An executor that is cut off has the cell's output discarded, time and again. The cell is then lost with one that made it. */
    @Test
    void aSingleCellsOutputMayBeDiscardedAndThenLost() {
        var sql = "SELECT a.id, b.id FROM hops a JOIN hops b ON b.src = a.dst";
        Hypercube.expect(spark.sql(sql));
        try (var query = Hypercube.scope(spark);
                var watch = Hypercube.watch(spark, estimate -> {})) {
            var execution = spark.sql(sql).queryExecution();
            SQLExecution.withNewExecutionId(execution, Option.empty(), () -> {
                var cell = RepeatedLossesTest.find(SingleCellJoinRdd.class, execution.toRdd());
                long rows = cell.count();
                String maker = executorOf(cell);
                for (int discarded = 0; discarded < 5; discarded++) assertEquals(rows, assertDoesNotThrow(cell::count));
                executors.kill(maker);
                for (int discarded = 0; discarded < 3; discarded++) assertEquals(rows, assertDoesNotThrow(cell::count));
                return rows;
            });
            var report = watch.report();
            assertTrue(report.shuffledRows() <= 1.5 * report.estimate().blockRows(), report::toString);
        }
    }

    /** Spark Connect plans before its execution begins. Each count is a new stage, as when a lost output is made again. */
    @Test
    void aSingleCellThatWasPlannedEarlyIsNotFetchedAThirdTime() {
        var sql = "SELECT a.id, b.id FROM hops a JOIN hops b ON b.src = a.dst";
        Outcome.inABatch(spark, sql);
        Hypercube.expect(spark.sql(sql));
        try (var query = Hypercube.scope(spark);
                var watch = Hypercube.watch(spark, estimate -> {})) {
            var execution = spark.sql(sql).queryExecution();
            execution.executedPlan();
            SQLExecution.withNewExecutionId(execution, Option.empty(), () -> {
                var cell = RepeatedLossesTest.find(SingleCellJoinRdd.class, execution.toRdd());
                executors.kill(executorOf(cell));
                executors.kill(executorOf(cell));
                return assertThrows(SparkException.class, cell::count);
            });
            var report = watch.report();
            assertTrue(report.shuffledRows() <= 1.5 * report.estimate().blockRows(), report::toString);
        }
    }

    /** The program may read every partition in one task, and lose that just before it ends. */
    @Test
    void aJoinThatIsReadAsAnRddCanAffordToFetchEveryRowTwice() {
        spark.conf().set("spark.hypercube.workers", 12);
        var sql = "SELECT a.id FROM range(30000) a JOIN range(30000) b ON a.id = b.id + 1";
        try (var watch = Hypercube.watch(spark, estimate -> {})) {
            assertEquals(29_999, spark.sql(sql).javaRDD().coalesce(1).count());
            assertTrue(hasFullReserve(watch.report(), 0), watch.report()::toString);
        }
    }

    /** Spark's optimiser removes the step that makes objects for the RDD, since the function has made them. */
    @Test
    void soCanOneThatAFunctionHasMapped() {
        spark.conf().set("spark.hypercube.workers", 12);
        var ids = spark.sql("SELECT a.id FROM range(30000) a JOIN range(30000) b ON a.id = b.id + 1")
                .map((MapFunction<Row, Long>) row -> row.getLong(0), Encoders.LONG());
        for (var read : List.of(ids, ids.filter((FilterFunction<Long>) id -> id > 0))) {
            try (var watch = Hypercube.watch(spark, estimate -> {})) {
                assertEquals(29_999, read.javaRDD().coalesce(1).count());
                assertTrue(hasFullReserve(watch.report(), 0), watch.report()::toString);
            }
        }
    }

    /** Each partition of the join has six readers in a product, and one in each job. */
    @ParameterizedTest
    @ValueSource(
            strings = {"SELECT a.id FROM range(300) a JOIN range(300) b ON a.id = b.id + 1", RereadJoinTest.ONE_CELL})
    void theReadersOfAJoinsRddGoWhereItsCellsAre(String sql) {
        spark.conf().set("spark.hypercube.workers", 12);
        Hypercube.expect(spark.sql(sql));
        var numbers = spark.range(0, 6, 1, 6).javaRDD();
        FirstEstimate.ofProgram(spark, () -> {
                    var rows = spark.sql(sql).javaRDD();
                    return rows.cartesian(numbers).count() + RereadJoinTest.inThreeJobs(rows);
                })
                .assertKept();
    }

    /** One task reads partitions that lie on all executors. The outer join is Spark's, and ends in its shuffles. */
    @ParameterizedTest
    @ValueSource(strings = {"JOIN", "FULL JOIN"})
    void aProductOfAJoinsRddWithItselfStaysWithinTheEstimate(String join) {
        spark.conf().set("spark.hypercube.workers", 12);
        spark.conf().set("spark.sql.adaptive.coalescePartitions.enabled", false);
        spark.conf().set("spark.sql.shuffle.partitions", 4);
        var sql = "SELECT a.id, b.id FROM range(0, 60, 1, 3) a " + join
                + " range(0, 60, 1, 3) b ON a.id % 30 = b.id % 30";
        var run = FirstEstimate.ofProgram(spark, () -> {
            var rows = spark.sql(sql).javaRDD();
            return rows.cartesian(rows).count() + rows.coalesce(1).count();
        });
        run.assertKept();
        assertTrue(
                run.outcome().report().shuffledRows() + run.outcome().report().otherRows() > run.rows() / 2);
    }

    /** These executors' buffers hold less than the 21 MB of the one large split, so its fetch can break off. */
    @Test
    void theEstimateCoversASplitOfSeveralSmallSegments() {
        defineRowsOn(List.of(Collections.min(executors.ids())));
        spark.conf().set("spark.hypercube.workers", 12);
        var sql = """
            SELECT count(*) FROM (SELECT n, rpad(n, 600, 'x') AS text FROM placed LATERAL VIEW explode(sequence(1, 33993 + id)) AS n) a
            JOIN range(0, 34000, 1, 3) b ON b.id = a.n - 1 AND substr(a.text, int(b.id % 100) + 1, 1) != ''""";
        var outcome = Outcome.of(spark, sql);
        double planned = outcome.figure("shuffled_rows");
        assertTrue(
                planned + planned / 3 + 34_000 * 2 / 3.0 <= 1.5 * outcome.figure("estimated_rows"),
                "The split cannot be fetched twice");
    }

    @Test
    void anEarlyBlockCanAffordToFetchEveryRowTwice() {
        spark.conf().set("spark.hypercube.workers", 12);
        var early = "SELECT a.id FROM range(30000) a JOIN range(30000) b ON a.id = b.id + 1";
        var sql = "SELECT count(*) FROM (%s GROUP BY a.id) e JOIN range(30000) c ON c.id = e.id".formatted(early);
        var report = Outcome.of(spark, sql)
                .assertAnswer(new Answer(List.of("29999")))
                .report();
        assertTrue(hasFullReserve(report, 0), report::toString);
        assertEquals(Hypercube.explain(spark.sql(sql)).rows(), report.estimate().rows());
    }

    @Test
    void rowsThatCannotBeComputedAgainWaitForABusyPeer() {
        var rows = JavaSparkContext.fromSparkContext(spark.sparkContext())
                .parallelize(List.of(1), 1)
                .map(row -> {
                    BusyPeers.UNTIL.set(Instant.now().plusSeconds(15));
                    TaskContext.get()
                            .addTaskCompletionListener((TaskCompletionListener) task -> BusyPeers.UNTIL.remove());
                    return row;
                });
        var stored = ReplicatedRdd.of(
                rows.rdd(), true, delete -> BoxedUnit.UNIT, new ReplicatedRddTest.OneRow(), rows.classTag());
        assertFalse(stored.lacksACopy(), "The input has one copy");
    }

    @Test
    void anInputThatIsSaidToStayDoesNotMove() {
        spark.conf().set("spark.hypercube.stayRows", 1000);
        Snapshots.define(spark, "t", "SELECT id, id % 2000 AS branch, id * 7 % 50000 AS src FROM range(200000)");
        Snapshots.define(spark, "branches", "SELECT id AS branch, id % 5 AS region FROM range(2000)");
        Snapshots.define(spark, "buckets", "SELECT id AS bucket, id % 7 AS risk FROM range(10001)");
        var sql = """
            SELECT max(r.region + b.risk + t.id)
            FROM t JOIN branches r ON r.branch = t.branch JOIN buckets b ON b.bucket = t.src % 10001""";
        Hypercube.expect(spark.sql("SELECT count(*) FROM t a JOIN t b ON b.branch = a.branch AND b.id = a.id + 1"));
        Hypercube.expect(spark.sql(sql));

        FirstEstimate.of(spark, sql, () -> {}).assertKept();
    }

    @Test
    @KnownIssue(name = "explain-reserve-differs", failsWith = "explain gave another figure")
    void explainAndTheQueryAgreeAlthoughAnExecutorHasLeft() {
        spark.conf().set("spark.hypercube.workers", 12);
        var sql = "SELECT count(*) FROM hops a JOIN hops b ON b.src = a.dst";
        long explained = Hypercube.explain(spark.sql(sql)).rows();
        keepExecutors(1);
        assertEquals(explained, Outcome.of(spark, sql).report().estimate().rows(), "explain gave another figure");
    }

    /** The gateway has one of the cluster's executors when the query starts, and all of them when it broadcasts. */
    @Test
    void aBoundAllowsForTheExecutorsThatAnotherGatewayHolds() {
        spark.conf().set("spark.hypercube.gateway.machines", EXECUTORS);
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", "10m");
        var sql = "SELECT max(b.id) FROM range(100000) a LEFT JOIN range(1000) b ON b.id = a.id";
        long withAll = Hypercube.explain(spark.sql(sql)).rows();
        keepExecutors(1);

        var run = FirstEstimate.of(spark, sql, () -> keepExecutors(EXECUTORS));
        assertEquals(withAll, run.rows());
        run.assertKept();
    }

    /** Spark cannot sort and merge such a join, so it broadcasts the subquery's rows however many they are. */
    @Test
    void theBoundCoversTheBroadcastOfACorrelatedScalarSubquery() {
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", -1);
        var sql = "SELECT (SELECT b.id + 1 FROM range(20000) b WHERE b.id = a.id) FROM range(3) a";
        FirstEstimate.of(spark, sql, () -> {}).assertKept();
    }

    /** The rows of a LIMIT that is laid out are stored on a second executor. */
    @Test
    void networkBytesCountTheCopiesOfStoredRows() {
        int textBytes = 20_000;
        var sql = """
            SELECT a.text FROM (SELECT -1 - id AS dst, rpad(id, %d, 'x') AS text FROM range(0, 200, 1, 1) LIMIT 100) a
            JOIN hops b ON b.src = a.dst""".formatted(textBytes);
        var outcome = Outcome.inABatch(spark, sql);

        long copiedBytes = 100L * textBytes;
        long reported = outcome.report().networkBytes();
        assertTrue(
                reported >= copiedBytes,
                "%,d bytes are reported, and copies alone had %,d".formatted(reported, copiedBytes));
    }

    @ParameterizedTest
    @ValueSource(strings = {"JOIN", "LEFT JOIN"})
    void networkBytesCountBroadcastsAsTheyTravel(String join) {
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", "10m");
        spark.conf().set("spark.hypercube.stayRows", 1000);
        var sql = """
            SELECT max(hash(a.id, b.text)) FROM range(100000) a
            %s (SELECT id, rpad(id, 10000, 'x') AS text FROM range(100)) b ON b.id = a.id""".formatted(join);
        var outcome = Outcome.of(spark, sql);

        assertEquals(join.equals("JOIN") ? 1 : 0, outcome.stayingBlocks());
        long reported = outcome.report().networkBytes();
        assertTrue(reported > 100 * 8 * EXECUTORS && reported < 100 * 10_000, reported + " bytes are reported");
    }

    /** Another attempt would fetch its split from the executor that has it, unseen. Here it would also succeed. */
    @Test
    void aPassIsNotTriedAgainAfterAnErrorInAKey() {
        spark.sessionState().functionRegistry().createOrReplaceTempFunction("fails_once", FailingKey::call, "built-in");
        var outcome = Outcome.of(spark, """
            SELECT count(*) FROM range(100) a JOIN range(1, 100) k ON k.id = a.id
            JOIN range(100) c ON c.id = fails_once(a.id)""");

        assertEquals(List.of("99"), outcome.answer().rows());
        assertEquals(1, outcome.fallbacks().size(), "The pass was tried again");
    }

    /** Each of the first two attempts at a task fails on its first group, by when it has fetched all its rows. */
    @Test
    void networkBytesCountWhatFailedTasksHadFetched() throws Exception {
        UDF1<Long, Long> failsTwice = rows -> {
            if (TaskContext.get().attemptNumber() < 2) throw new IllegalStateException("Try again");
            return rows;
        };
        spark.udf().register("fails_twice", failsTwice, DataTypes.LongType);
        var sql = "SELECT max(%s(n)) FROM (SELECT count(*) AS n FROM range(0, 60000, 1, 12) GROUP BY md5(string(id)))";
        long calm = Outcome.of(spark, sql.formatted("abs")).report().networkBytes();

        try (var watch = Hypercube.watch(spark, estimate -> {})) {
            spark.sql(sql.formatted("fails_twice")).collectAsList();
            Eventually.holds("they are counted", () -> watch.report().networkBytes() > 1.25 * calm);
        }
    }

    /** The first attempt at each task fails on its first pair, by when it has fetched and sorted all its rows. */
    @Test
    void whatSparksOwnJoinFetchesAgainIsHeldToTheEstimate() throws Exception {
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", -1);
        UDF1<Long, Long> failsOnce = id -> {
            if (TaskContext.get().attemptNumber() == 0) throw new IllegalStateException("Try again");
            return id;
        };
        spark.udf().register("fails_once", failsOnce, DataTypes.LongType);
        var fetched = new AtomicLong();
        var listener = new SparkListener() {
            @Override
            public void onTaskEnd(SparkListenerTaskEnd task) {
                if (task.taskMetrics() != null) {
                    fetched.addAndGet(task.taskMetrics().shuffleReadMetrics().recordsRead());
                }
            }
        };
        spark.sparkContext().listenerBus().waitUntilEmpty(60_000);
        spark.sparkContext().addSparkListener(listener);
        try {
            var sql = "SELECT fails_once(a.id + b.id) FROM range(5000) a LEFT JOIN range(5000) b ON b.id = 4999 - a.id";
            long told = FirstEstimate.of(spark, sql, () -> {}).rows();
            spark.sparkContext().listenerBus().waitUntilEmpty(60_000);
            assertTrue(
                    fetched.get() <= 1.5 * told, "%s rows are %s, %d".formatted(fetched, FirstEstimate.BROKEN, told));
        } finally {
            spark.sparkContext().removeSparkListener(listener);
        }
    }

    /** Every executor dies once the last frontier has been laid out, and with them both copies of each frontier. */
    @ParameterizedTest
    @ValueSource(strings = {"", " UNION ALL SELECT src, dst FROM two"})
    void aTracesStagesAreComputedAgainWhenAllTheirCopiesAreLost(String directReader) {
        spark.conf().set("spark.hypercube.eager", true);
        var sql = """
            WITH one AS (SELECT src, dst, min(day) AS day FROM hops WHERE id % 50 = 0 GROUP BY 1, 2),
            two AS (SELECT f.src, h.dst, min(h.day) AS day FROM one f JOIN hops h ON h.src = f.dst AND h.day > f.day GROUP BY 1, 2)
            SELECT f.src, h.id FROM two f JOIN hops h ON h.src = f.dst AND h.day > f.day""" + directReader;
        var calm = Outcome.inABatch(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));
        assertEquals(2, ComputedTablesTest.tablesIn(calm.report().estimate()));

        var killed = new AtomicLong();
        try (var watch = Hypercube.watch(spark, estimate -> {
            if (ComputedTablesTest.tablesIn(estimate) == 2 && killed.get() == 0) {
                killed.set(executors.ids().stream().filter(executors::kill).count());
            }
        })) {
            assertEquals(calm.answer().sorted(), Answer.of(spark.sql(sql)).sorted());
            var report = watch.report();
            assertTrue(report.shuffledRows() + report.otherRows()
                    <= 1.5 * report.estimate().rows());
        }
        assertEquals(EXECUTORS, killed.get());
    }

    /** Each task fetches its rows twice and fails. It waits in its third attempt, which the ledger must stop. */
    @Test
    void butAThirdFetchOfAllItsRowsIsRefused() {
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", -1);
        UDF1<Long, Long> failsTwice = id -> {
            if (TaskContext.get().attemptNumber() < 2) throw new IllegalStateException("Try again");
            Eventually.holds("the task is stopped", TaskContext.get()::isInterrupted);
            return id;
        };
        spark.udf().register("fails_twice", failsTwice, DataTypes.LongType);
        var sql = "SELECT fails_twice(a.id + b.id) FROM range(5000) a LEFT JOIN range(5000) b ON b.id = 4999 - a.id";
        var failure = assertThrows(SparkException.class, () -> Outcome.of(spark, sql));
        assertTrue(failure.getMessage().contains("[SLACK_EXHAUSTED]"), failure::toString);
    }

    @Test
    void ifTheQuerysOwnErrorMadeItFetchAgainThatIsWhatItReports() {
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", -1);
        UDF1<Long, Long> zeroTwice = id -> {
            var task = TaskContext.get();
            Eventually.holds("the task is stopped", () -> task.attemptNumber() < 2 || task.isInterrupted());
            return 0L;
        };
        spark.udf().register("zero_twice", zeroTwice, DataTypes.LongType);
        var sql = "SELECT 1 / zero_twice(a.id + b.id) FROM range(5000) a LEFT JOIN range(5000) b ON b.id = 4999 - a.id";
        var failure = assertThrows(Exception.class, () -> Outcome.of(spark, sql));
        assertTrue(failure.getMessage().startsWith("[DIVIDE_BY_ZERO]"), failure::toString);
    }

    /** The one split prefers the executor with the bad disk, which is idle, and two sound ones could read it instead. */
    @Test
    void whatADiskDamagesEachTimeIsComputedOnAnother() {
        // An executor that has only just registered might not take the split in time.
        String bad = executorOf(spark.range(0, 1, 1, 1).queryExecution().toRdd());
        defineRowsOn(List.of(bad));
        FilterFunction<Row> damagesItsOutput = row -> {
            if (SparkEnv.get().executorId().equals(bad)) {
                TaskContext.get().addTaskCompletionListener((TaskCompletionListener) ChangingExecutorsTest::zeroOutput);
            }
            return true;
        };
        var shuffled = spark.table("placed").filter(damagesItsOutput).repartition(2);
        try {
            assertEquals(List.of(RowFactory.create(7L)), assertDoesNotThrow(shuffled::collectAsList));
        } finally {
            // After a failed fetch, Spark no longer knows of this executor's blocks, which would disturb the next test.
            executors.kill(bad);
            assertDoesNotThrow(
                    () -> Eventually.holds("it is gone", () -> !executors.ids().contains(bad)));
        }
    }

    private static void zeroOutput(TaskContext task) {
        var files = SparkEnv.get().blockManager().diskBlockManager().getAllFiles();
        for (File file : CollectionConverters.asJava(files)) {
            if (file.getName().matches("shuffle_\\d+_" + task.taskAttemptId() + "_0\\.data")) {
                assertDoesNotThrow(() -> Files.write(file.toPath(), new byte[(int) file.length()]));
            }
        }
    }

    /** How many of that mapper's outputs of several segments a fetcher begins with, if its buffer has room for all. */
    private int largeOutputsFetchedAtOnce(JoinTaskDescriptor descriptor, String mapper) {
        return JavaSparkContext.fromSparkContext(spark.sparkContext())
                .parallelize(List.of(mapper), 1)
                .map(executor -> {
                    var runtime = ExecutorRuntime.here();
                    var round = runtime.round(descriptor.round());
                    round.locate(-1, Map$.MODULE$.empty(), new BitSet());
                    var limit = new BreakableFetchLimit(descriptor.breakableRows(), null);
                    var fetcher = new TileFetcher(null, runtime, round, descriptor.splits(), 0, limit);
                    return fetcher.takeBatch(1)
                            .count(output ->
                                    output.server().executor().equals(executor) && output.segments().length > 1);
                })
                .first();
    }

    private static boolean hasFullReserve(QueryReport report, int block) {
        long planned = report.blocks().get(block).cellRows().stream()
                .mapToLong(rows -> rows)
                .sum();
        return 1.5 * report.estimate().blocks().get(block).rows() >= 2 * planned;
    }

    /** Computes the only partition, and says where. */
    private static String executorOf(RDD<InternalRow> rows) {
        return rows.toJavaRDD()
                .mapPartitions(all -> List.of(SparkEnv.get().executorId()).iterator())
                .collect()
                .get(0);
    }

    /** One row on each of these executors, in a table that is taken to be large. */
    private void defineRowsOn(List<String> places) {
        var scheduler = new SparkSchedulerState(spark.sparkContext());
        var placed = places.stream()
                .map(executor -> new Tuple2<>(
                        RowFactory.create(7L),
                        CollectionConverters.asScala(List.of(scheduler.locationOf("127.0.0.1", executor)))
                                .toSeq()))
                .toList();
        var rows = spark.sparkContext()
                .makeRDD(CollectionConverters.asScala(placed).toSeq(), ClassTag$.MODULE$.<Row>apply(Row.class));
        var scan = (LogicalRDD) spark.createDataFrame(rows, StructType.fromDDL("id BIGINT"))
                .queryExecution()
                .analyzed();
        var session = (org.apache.spark.sql.classic.SparkSession) spark;
        var large = Option.apply(
                spark.range(10_000_000).queryExecution().optimizedPlan().stats());
        var sized = new LogicalRDD(
                scan.output(),
                scan.rdd(),
                scan.outputPartitioning(),
                scan.outputOrdering(),
                false,
                scan.stream(),
                session,
                large,
                Option.empty());
        Dataset.ofRows(session, sized).createOrReplaceTempView("placed");
    }

    /** Kills executors, or asks for more, and waits until there are so many. */
    private void keepExecutors(int count) {
        executors.keep(count);
    }
}
