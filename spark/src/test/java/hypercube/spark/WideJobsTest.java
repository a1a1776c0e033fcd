package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.runtime.DriverRuntime;
import hypercube.spark.runtime.ExecutorCommand;
import hypercube.spark.runtime.wide.Lanes;
import hypercube.spark.runtime.wide.WideJobStatus;
import hypercube.spark.runtime.wide.WideJobs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.spark.SparkEnv;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.storage.BroadcastBlockId;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import scala.concurrent.Future;
import scala.reflect.ClassTag;

/** A job over a layout runs in the executors' lanes, and what they do not finish in Spark's tasks. */
@Tag("slow")
@Timeout(300)
class WideJobsTest {
    private static final int EXECUTORS = 3;
    private static final String TOTALS = "SELECT src, sum(%s) FROM hops WHERE day < 6 GROUP BY src";
    private static final String TRIPPED = TOTALS.formatted("tripwire(id)");

    /** Takes an expression of `id`, which only one partition evaluates. */
    private static final String IN_ONE_PARTITION = TOTALS.formatted("if(id = 1, %s, id)");

    private static SparkSession cluster;

    @TempDir
    Path signals;

    private final SparkSession spark = cluster.newSession();
    private final ExecutorProcesses executors = new ExecutorProcesses(cluster);
    private Answer expected;

    @BeforeAll
    static void startExecutors() throws IOException {
        var settings = Map.<String, Object>of(
                "spark.hypercube.shards",
                12,
                "spark.hypercube.eager",
                true,
                "spark.hypercube.slices",
                1,
                "spark.hypercube.stayRows",
                0);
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
        expected = Outcome.pairwise(spark, TOTALS.formatted("id"));
        Outcome.of(spark, TOTALS.formatted("id")).assertAnswer(expected);
    }

    @Test
    void itTakesNoTaskOfSparksUnlessNobodyAllowedLanes() {
        long tasks = sparkTasks(), lanes = finishedLanes();
        Outcome.of(spark, TOTALS.formatted("id")).assertAnswer(expected);
        long partitions = sparkTasks() - tasks;
        assertTrue(partitions >= EXECUTORS, partitions + " tasks");
        assertEquals(lanes, finishedLanes());

        inLanes(TOTALS.formatted("id")).assertAnswer(expected);
        assertEquals(partitions, sparkTasks() - tasks);
        assertEquals(partitions, finishedLanes() - lanes);
    }

    @Test
    void aLostExecutorsPartitionsAreLaunchedInLanesAgain() throws Exception {
        var before = executors.ids();
        var crash = new Tripwire(signals, Lanes.class, Tripwire.Effect.CRASH).defineIn(spark);
        long lanes = finishedLanes();

        var outcome = inLanes(TRIPPED);
        assertTrue(crash.wasReached());
        Eventually.holds("an executor has died", () -> !executors.ids().containsAll(before));
        outcome.assertAnswer(expected);
        assertEquals(lastJob().partitions(), finishedLanes() - lanes);
    }

    /** Else a partition that kills its executor could go on to kill them all. */
    @Test
    void aPartitionThatIsLostAgainIsLeftToSpark(@TempDir Path moreSignals) throws Exception {
        var first = new Tripwire(signals, Lanes.class, Tripwire.Effect.CRASH).defineIn(spark);
        var second = new Tripwire(moreSignals, Lanes.class, Tripwire.Effect.CRASH).defineIn(spark, "second");
        long lanes = finishedLanes();

        inLanes(IN_ONE_PARTITION.formatted("second(tripwire(id))")).assertAnswer(expected);
        assertTrue(first.wasReached() && second.wasReached());
        assertTrue(finishedLanes() - lanes < lastJob().partitions());
    }

    @Test
    void aJobThatWasPlannedBeforeALossRunsInLanesAfterIt() throws Exception {
        try (var query = Hypercube.scope(spark);
                var watch = Hypercube.watch(spark, estimate -> {})) {
            var rows = spark.sql(TOTALS.formatted("id")).queryExecution().toRdd();
            assertTrue(executors.kill(Collections.min(executors.ids())));
            long lanes = finishedLanes();

            assertEquals(expected.rows().size(), (long) WideJobs.allowing(spark.sparkContext(), rows::count));
            assertEquals(rows.getNumPartitions(), finishedLanes() - lanes);
        }
    }

    /** Each executor is the root of one of the calls. */
    @Test
    void aFrozenRelayHoldsUpNoOtherExecutorAndItsLanesCountOnce() throws Exception {
        var gate = new Tripwire(signals, Lanes.class, Tripwire.Effect.WAIT).defineIn(spark);
        long tasks = sparkTasks(), lanes = finishedLanes();
        var query = CompletableFuture.supplyAsync(() -> inLanes(TRIPPED), work -> new Thread(work).start());
        try {
            Eventually.holds("a lane has begun", gate::wasReached);
            Eventually.holds("all relay", () -> runtime().executorsInTree().size() == EXECUTORS);
            String frozen = Collections.min(executors.ids());
            try (var thaw = executors.freeze(frozen)) {
                var calls = Stream.generate(() -> runtime().tellAll(ExecutorCommand.Listen$.MODULE$))
                        .limit(EXECUTORS)
                        .toList();
                Eventually.holds(
                        "the others answer",
                        () -> calls.stream().allMatch(answers -> answers.count(Future::isCompleted) == EXECUTORS - 1));
                Eventually.holds(
                        "it is left out", () -> !runtime().executorsInTree().contains(frozen));
            }
        } finally {
            gate.release();
        }
        query.get().assertAnswer(expected);
        assertEquals(lastJob().partitions(), finishedLanes() - lanes);
        assertEquals(tasks, sparkTasks());
    }

    @Test
    void lanesAreSeenWhileTheirJobRuns() throws Exception {
        var gate = new Tripwire(signals, Lanes.class, Tripwire.Effect.WAIT).defineIn(spark);
        var query = CompletableFuture.supplyAsync(
                () -> inGroup("seen", () -> inLanes(IN_ONE_PARTITION.formatted("tripwire(id)"))),
                work -> new Thread(work).start());
        try {
            Eventually.holds("one lane runs and the others have ended", () -> {
                runtime().scheduling().measure();
                var job = gate.wasReached() ? lastJob() : null;
                return job != null && job.runningLanes() == 1 && job.finishedLanes() == job.partitions() - 1;
            });
            assertEquals("seen", lastJob().group());
            assertFalse(lastJob().hasEnded());
        } finally {
            gate.release();
        }
        query.get().assertAnswer(expected);
        Eventually.holds("it has ended", () -> lastJob().hasEnded());
        assertEquals(lastJob().partitions(), lastJob().finishedLanes());
    }

    @Test
    void aMistakeFailsInSparksWordsWhileOtherLanesStillRun() {
        var gate = new Tripwire(signals, Lanes.class, Tripwire.Effect.WAIT).defineIn(spark);
        try {
            // The first partition meets the mistake, and the lane of the last waits at the gate.
            List<Long> accounts = accountsInOrder();
            String sql = TOTALS.formatted("CASE src WHEN %d THEN 1 DIV (id - id) WHEN %d THEN tripwire(id) END"
                    .formatted(accounts.get(0), accounts.get(accounts.size() - 1)));
            int jobs = Hypercube.wideJobs(spark.sparkContext()).size();
            var failure = assertThrows(ArithmeticException.class, () -> inLanes(sql));
            assertEquals(jobs + 1, Hypercube.wideJobs(spark.sparkContext()).size(), "It did not run in lanes");
            assertTrue(failure.getMessage().startsWith("[DIVIDE_BY_ZERO]"), failure.getMessage());
        } finally {
            gate.release();
        }
    }

    @Test
    void aCancelledJobFailsAtOnceAndItsLanesAreNotLeftToSpark() throws Exception {
        var gate = new Tripwire(signals, Lanes.class, Tripwire.Effect.WAIT).defineIn(spark);
        long tasks = sparkTasks();
        try {
            var query = CompletableFuture.supplyAsync(
                    () -> inGroup("wide", () -> inLanes(TRIPPED)), work -> new Thread(work).start());
            Eventually.holds("a lane has begun", gate::wasReached);
            assertFalse(query.isDone());

            spark.sparkContext().cancelJobGroup("wide");
            var failure = assertThrows(ExecutionException.class, query::get);
            assertTrue(failure.getMessage().contains("cancelled"), failure.getMessage());
            assertTrue(runtime().awaitsExecutors(), "The lanes are still at the gate");
        } finally {
            gate.release();
        }
        Eventually.holds("the lanes have ended", () -> !runtime().awaitsExecutors());
        assertEquals(tasks, sparkTasks(), "Killed lanes were left to Spark");
        inLanes(TOTALS.formatted("id")).assertAnswer(expected);
    }

    @Test
    void aSmallBroadcastIsOnEveryExecutorWithoutAFetchAndIsFetchedOnceFreed() throws Exception {
        var broadcast = runtime().broadcasts().of("value", 5, ClassTag.apply(String.class));
        var whole = new BroadcastBlockId(broadcast.id(), "");
        var piece = new BroadcastBlockId(broadcast.id(), "piece0");
        var readers = JavaSparkContext.fromSparkContext(spark.sparkContext())
                .parallelize(List.of(1, 2, 3), 3)
                .map(any -> broadcast.value());

        assertEquals(EXECUTORS + 1, holdersOf(whole));
        assertEquals(Collections.nCopies(3, "value"), readers.collect());
        assertEquals(1, holdersOf(piece));

        runtime().broadcasts().unpersist(broadcast.id());
        Eventually.holds("only the driver has it", () -> holdersOf(whole) == 1);
        assertEquals(Collections.nCopies(3, "value"), readers.collect());
    }

    private int holdersOf(BroadcastBlockId block) {
        return SparkEnv.get()
                .blockManager()
                .master()
                .getBlockStatus(block, true)
                .size();
    }

    private <T> T inGroup(String group, Supplier<T> work) {
        spark.sparkContext().setJobGroup(group, group, true);
        return work.get();
    }

    private Outcome inLanes(String sql) {
        return WideJobs.allowing(spark.sparkContext(), () -> Outcome.of(spark, sql));
    }

    private List<Long> accountsInOrder() {
        try (var watch = Hypercube.watch(spark, estimate -> {})) {
            return spark.sql(TOTALS.formatted("id")).collectAsList().stream()
                    .filter(row -> !row.isNullAt(0))
                    .map(row -> row.getLong(0))
                    .toList();
        }
    }

    private WideJobStatus lastJob() {
        return Collections.max(Hypercube.wideJobs(spark.sparkContext()), Comparator.comparing(WideJobStatus::id));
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
