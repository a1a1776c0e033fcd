package hypercube.spark;

import static org.apache.spark.sql.functions.udf;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.join.LocalJoin;
import hypercube.spark.driver.DriverRuntime;
import hypercube.spark.driver.RequestHandler;
import hypercube.spark.executor.DriverRequest;
import hypercube.spark.executor.ExecutorRuntime;
import hypercube.spark.executor.FailureReply;
import hypercube.spark.executor.RemoteFailure;
import java.io.File;
import java.io.IOException;
import java.lang.ref.Reference;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.apache.commons.lang3.SerializationUtils;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.commons.lang3.function.Failable;
import org.apache.spark.ExceptionFailure;
import org.apache.spark.SparkEnv;
import org.apache.spark.api.java.function.ForeachFunction;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Another job leaves a join one slot, on one of three executors. No executor may have half of the rows, so the other two
 * must join for the tasks in that slot.
 */
@Tag("slow")
@Timeout(300)
class RemoteAttemptsTest {
    private static final int EXECUTORS = 3;
    private static final int CORES = 2;
    private static final int HEAP_MIB = 768;
    private static final long PAIRS = 4_000_000;

    private static final String JOIN =
            " FROM range(0, 20000, 1, 12) a JOIN range(0, 200000, 1, 12) b" + " ON a.id % 1000 = b.id % 1000";
    private static final String DIGEST = "SELECT count(*), bit_xor(xxhash64(a.id, b.id)), sum(hash(b.id, a.id))" + JOIN;

    /** It is met about once in a megabyte of output, and so in the middle of a stream. */
    private static final String RARELY_TRIPPED =
            " AND if(xxhash64(a.id, b.id) % 50000 = 0, tripwire(a.id + b.id), 0) >= 0";

    private static final List<String> TASK_ERRORS = new CopyOnWriteArrayList<>();
    private static SparkSession cluster;

    @TempDir
    Path signals;

    private final SparkSession spark = cluster.newSession();
    private final ExecutorProcesses executors = new ExecutorProcesses(cluster);
    private Set<String> before;
    private String reader;
    private volatile OccupiedSlots occupied;

    @BeforeAll
    static void startExecutors() throws IOException {
        var settings = Map.<String, Object>of(
                "spark.sql.autoBroadcastJoinThreshold", -1,
                "spark.hypercube.workers", 3,
                "spark.hypercube.prune", false,
                "spark.locality.wait", 0);
        cluster = LocalSpark.cluster(EXECUTORS, CORES, HEAP_MIB, settings);
        cluster.sparkContext().addSparkListener(new SparkListener() {
            @Override
            public void onTaskEnd(SparkListenerTaskEnd end) {
                if (end.reason() instanceof ExceptionFailure failure) TASK_ERRORS.add(failure.description());
            }
        });
    }

    @AfterAll
    static void stopExecutors() {
        cluster.stop();
    }

    @BeforeEach
    void awaitExecutors() throws Exception {
        Eventually.holds("all have come", () -> executors.ids().size() == EXECUTORS);
        before = executors.ids();
        reader = Collections.min(before);
        Outcome.of(spark, "SELECT count(*)" + JOIN);
        taskErrors();
        TASK_ERRORS.clear();
    }

    @AfterEach
    void freeTheSlots() throws IOException {
        if (occupied != null) occupied.close();
    }

    @Test
    void anOutputFarLargerThanTheHeapsIsStreamed() throws Exception {
        var sql = """
                SELECT count(*), bit_xor(xxhash64(memo, b.id))
                FROM (SELECT id, repeat(string(id + 100000), 125) AS memo FROM range(0, 20000, 1, 12)) a
                JOIN range(0, 200000, 1, 12) b ON a.id % 1000 = b.id % 1000""";
        var expected = Outcome.pairwise(spark, sql);
        var outcome = runInOneSlot(sql).assertAnswer(expected).assertOneRound();
        assertEquals(PAIRS * 2.0 / 3, outcome.report().otherRows(), PAIRS * 0.1);
        assertTrue(outcome.figure("network_bytes") > 2.0 * HEAP_MIB * (1 << 20));
        assertEquals(List.of(), taskErrors());
    }

    @Test
    void theExecutorThatJoinsMayDie() throws Exception {
        var expected = Outcome.pairwise(spark, DIGEST);
        var join = inRemoteAttempts(Tripwire.Effect.CRASH);
        var outcome = runInOneSlot(DIGEST + RARELY_TRIPPED).assertAnswer(expected);
        assertTrue(join.wasReached());
        assertTrue(executors.ids().contains(reader));
        assertFalse(executors.ids().containsAll(before));
        assertTrue(taskErrors().toString().contains("WORKERS_LOST"), TASK_ERRORS::toString);
        assertTrue(outcome.accuracy() > 1 && outcome.accuracy() <= 1.5, () -> "" + outcome.accuracy());
    }

    /** Two of the three cells were joined for its tasks, and the budget would not pay for fetching both again. */
    @Test
    void theExecutorThatReadsMayDie() throws Exception {
        var expected = Outcome.pairwise(spark, DIGEST);
        var join = inRemoteAttempts(Tripwire.Effect.WAIT);
        var running = startInOneSlot(DIGEST + RARELY_TRIPPED);
        Eventually.holds("a remote attempt is at work", join::wasReached);
        assertTrue(executors.kill(reader));
        join.release();
        var outcome = running.get().assertAnswer(expected);
        assertTrue(outcome.accuracy() > 1 && outcome.accuracy() <= 1.5, () -> "" + outcome.accuracy());
    }

    /** The task gives the direct way up, and asks for the same batch by way of the driver. */
    @Test
    void theExecutorThatJoinsMayFallSilentForAWhile() throws Exception {
        var expected = Outcome.pairwise(spark, DIGEST);
        var join = inRemoteAttempts(Tripwire.Effect.WAIT);
        var running = startInOneSlot(DIGEST + RARELY_TRIPPED);
        Eventually.holds("a remote attempt is at work", join::wasReached);
        var others = before.stream().filter(id -> !id.equals(reader)).toList();
        others.forEach(id -> assertTrue(executors.signal(id, "STOP")));
        join.release();
        TimeUnit.SECONDS.sleep(5);
        others.forEach(id -> assertTrue(executors.signal(id, "CONT")));
        running.get().assertAnswer(expected).assertOneRound();
        assertEquals(List.of(), taskErrors());
    }

    @Test
    void theTaskMapsLostSplitsAgainForItsRemoteAttempt() throws Exception {
        var expected = Outcome.pairwise(spark, DIGEST);
        var firstCell = new Tripwire(signals, LocalJoin.class, Tripwire.Effect.WAIT).defineIn(spark);
        var running = startInOneSlot(DIGEST + RARELY_TRIPPED);
        Eventually.holds("the first cell has been fetched", firstCell::wasReached);
        for (Path folder : occupied.scratchFolders()) {
            ScratchFiles.in(folder).stream()
                    .filter(file -> file.getName().startsWith("shuffle_"))
                    .forEach(File::delete);
        }
        firstCell.release();
        var outcome = running.get().assertAnswer(expected).assertOneRound();
        assertTrue(outcome.report().blocks().get(0).events().toString().contains("is unreadable"));
        assertTrue(outcome.report().otherRows() > PAIRS / 2);
    }

    @Test
    void aLimitStopsARemoteAttempt() {
        var sql = "SELECT count(*), count(DISTINCT x, y) FROM (SELECT /*+ COALESCE(1) */ a.id x, b.id y" + JOIN
                + " LIMIT 2000000)";
        var outcome = runInOneSlot(sql).assertAnswer(Outcome.pairwise(spark, "SELECT 2000000L, 2000000L"));
        assertTrue(outcome.report().shuffledRows() < outcome.report().estimate().rows(), "a cell is never fetched");
        assertTrue(outcome.report().otherRows() > PAIRS / 10);
    }

    @Test
    void anErrorInARemoteAttemptIsTheQuerysAndIsHeardWhereItArose() {
        String sound = reader;
        File heard = signals.resolve("heard").toFile();
        UDF1<Long, Boolean> check = any -> {
            if (SparkEnv.get().executorId().equals(sound)) return true;
            RemoteFailure.listen(cause -> heard.mkdir());
            throw new ArithmeticException("Raised on another executor");
        };
        spark.udf().register("checked", udf(check, DataTypes.BooleanType));
        var failure = assertThrows(Exception.class, () -> runInOneSlot(DIGEST + " AND checked(a.id + b.id)"));
        assertEquals(
                "Raised on another executor",
                ExceptionUtils.getRootCause(failure).getMessage());
        assertTrue(RemoteFailure.isIn(failure));
        assertTrue(heard.exists());
    }

    /** Once its retry budget is spent, a join answers every task with the last error. No executor may leave for that. */
    @Test
    void anErrorThatTheDriverRepeatsIsNotTheExecutorsOwn() {
        RequestHandler spent =
                request -> new FailureReply(SerializationUtils.serialize(new IOException("No space left on device")));
        DriverRuntime.of(spark.sparkContext()).open(-1, spent);
        ForeachFunction<Long> ask = any -> ExecutorRuntime.here().ask(-1, DriverRequest.Descriptor$.MODULE$);
        var failure = assertThrows(Exception.class, () -> spark.range(1).foreach(ask));
        Reference.reachabilityFence(spent);
        assertEquals(
                "No space left on device", ExceptionUtils.getRootCause(failure).getMessage());
        assertTrue(RemoteFailure.isIn(failure));
    }

    /** New executors take no command, and have no slot for the task that would make them. */
    @Test
    void executorsThatHaveRunNoTaskOfOursAreGreeted() throws Exception {
        var expected = Outcome.pairwise(spark, DIGEST);
        before.stream().filter(id -> !id.equals(reader)).forEach(executors::kill);
        Eventually.holds(
                "two are replaced",
                () -> executors.ids().stream()
                                .filter(id -> !before.contains(id))
                                .count()
                        == 2);
        occupy();
        var running = startInOneSlot(DIGEST);
        Eventually.holds(
                "the task waits for a greeting",
                () -> Thread.getAllStackTraces().keySet().stream()
                        .anyMatch(thread -> thread.getName().equals("hypercube-greeting")));
        occupied.close();
        assertTrue(
                running.get().assertAnswer(expected).assertOneRound().report().otherRows() > PAIRS / 100);
        assertEquals(List.of(), taskErrors());
    }

    private Tripwire inRemoteAttempts(Tripwire.Effect effect) {
        return new Tripwire(signals.toString(), "hypercube.spark.executor.RemoteAttempts", effect).defineIn(spark);
    }

    private CompletableFuture<Outcome> startInOneSlot(String sql) {
        return CompletableFuture.supplyAsync(() -> runInOneSlot(sql), work -> new Thread(work).start());
    }

    private Outcome runInOneSlot(String sql) {
        try (var watch = Hypercube.watch(spark, estimate -> Failable.run(this::occupy))) {
            return new Outcome(Answer.of(spark.sql(sql)), watch.report());
        }
    }

    private void occupy() throws Exception {
        if (occupied == null) occupied = new OccupiedSlots(cluster, EXECUTORS * CORES, reader, signals);
    }

    private static List<String> taskErrors() throws Exception {
        cluster.sparkContext().listenerBus().waitUntilEmpty();
        return TASK_ERRORS;
    }
}
