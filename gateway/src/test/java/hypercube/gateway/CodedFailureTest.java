package hypercube.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.core.report.RetryBudgetExhaustedException;
import hypercube.core.tile.CorruptBlockException;
import hypercube.gateway.client.SessionFactory;
import hypercube.spark.layout.BrokenBuildingException;
import java.io.EOFException;
import java.io.Externalizable;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.ObjectInput;
import java.io.ObjectOutput;
import java.net.ConnectException;
import java.net.NoRouteToHostException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.hadoop.hdfs.BlockMissingException;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.net.NetUtils;
import org.apache.hadoop.security.AccessControlException;
import org.apache.spark.SparkException;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.api.java.function.VoidFunction;
import org.apache.spark.sql.api.java.UDF0;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.util.ThreadUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import scala.concurrent.Future;
import scala.concurrent.Future$;
import scala.concurrent.duration.Duration;

@Tag("slow")
class CodedFailureTest {
    /** This is what `CALL lay_out()` gets from a building that has lost a member. */
    @Test
    void aBuildingThatLostAnExecutorSaysSo() {
        var broken = new BrokenBuildingException("The layout could not be built: Executor 8 was lost", 1);
        assertEquals(ErrorCode.WORKERS_LOST, CodedFailure.of(broken).code());
    }

    @Test
    void aSparkThatStopsUnderAQueryOrBeforeItIsALostGateway() throws InterruptedException {
        var spark = SparkSession.builder()
                .master("local[1]")
                .config("spark.ui.enabled", false)
                .create();
        var endless = spark.range(Long.MAX_VALUE).selectExpr("max(id)");
        var running = CompletableFuture.runAsync(endless::collectAsList);
        while (!running.isDone() && spark.sparkContext().statusTracker().getActiveJobIds().length == 0) {
            Thread.sleep(10);
        }
        spark.stop();

        assertLost(spark, running::join);
        assertLost(spark, () -> spark.range(1).collectAsList());
    }

    /** Spark stops its scheduler's thread by an interruption, which fails the job that the thread is submitting. */
    @Test
    @Timeout(120)
    void soIsOneThatStopsWhileItSubmitsTheQuery() throws InterruptedException {
        var spark = SparkSession.builder()
                .master("local[1]")
                .config("spark.ui.enabled", false)
                .create();
        var rows = JavaSparkContext.fromSparkContext(spark.sparkContext()).parallelize(List.of(1));
        var running = CompletableFuture.runAsync(() -> rows.foreach(new HoldsUpTheScheduler()));
        HoldsUpTheScheduler.HELD.await();
        spark.stop();

        assertLost(spark, running::join);
    }

    /** A query that is still being planned then fails in any of many ways, such as a NullPointerException. */
    @Test
    @Timeout(120)
    void soIsOneThatStopsWhileItPlansTheQuery(@TempDir Path home) throws InterruptedException {
        var spark = SessionFactory.embedded(home);
        var slowToPlan = "SELECT max(id) FROM range(9) WHERE id < (SELECT length(held()) FROM VALUES (1))";
        var planning = new CountDownLatch(1);
        var stopped = new CountDownLatch(1);
        UDF0<String> held = () -> {
            planning.countDown();
            stopped.await();
            return "";
        };
        spark.udf().register("held", held, DataTypes.StringType);
        var running = CompletableFuture.runAsync(
                () -> SessionFactory.call(spark, "CALL show(:sql)", Map.of("sql", slowToPlan)));
        planning.await();
        spark.stop();
        stopped.countDown();

        assertLost(spark, running::join);
    }

    static Stream<Arguments> failuresOfTasks() {
        var noDataNode = new RemoteException(IOException.class.getName(), "?");
        noDataNode.setStackTrace(
                new StackTraceElement[] {new StackTraceElement("org.apache.hadoop.hdfs.DataStreamer", "run", null, 1)});
        return Stream.of(
                arguments(
                        ErrorCode.MALFORMED_CSV,
                        new CodedException(ErrorCode.MALFORMED_CSV, "a.csv, line 2: [FAILED] y")),
                arguments(ErrorCode.SLACK_EXHAUSTED, new RetryBudgetExhaustedException("Too much.")),
                arguments(ErrorCode.WORKERS_LOST, new CorruptBlockException("?")),
                arguments(ErrorCode.OUT_OF_MEMORY, new OutOfMemoryError("?")),
                arguments(ErrorCode.DISK_FULL, new IOException("No space left on device")),
                arguments(ErrorCode.DISK_FULL, new FileSystemException("/tmp/a", null, "No space left on device")),
                arguments(ErrorCode.DISK_FULL, new FileNotFoundException("/tmp/a (No space left on device)")),
                arguments(ErrorCode.STORAGE_UNAVAILABLE, new BlockMissingException("/a", "?", 0)),
                arguments(
                        ErrorCode.STORAGE_UNAVAILABLE,
                        new RemoteException("org.apache.hadoop.ipc.StandbyException", "?")),
                arguments(
                        ErrorCode.STORAGE_UNAVAILABLE,
                        new RemoteException("org.apache.hadoop.ipc.RetriableException", "?")),
                arguments(ErrorCode.STORAGE_UNAVAILABLE, noDataNode),
                arguments(ErrorCode.STORAGE_UNAVAILABLE, ofACallToHdfs(new ConnectException("?"))),
                arguments(ErrorCode.STORAGE_UNAVAILABLE, ofACallToHdfs(new EOFException())),
                arguments(ErrorCode.STORAGE_UNAVAILABLE, ofACallToHdfs(new IOException("Broken pipe"))),
                arguments(ErrorCode.STORAGE_UNAVAILABLE, ofACallToHdfs(new NoRouteToHostException("?"))),
                arguments(ErrorCode.FAILED, ofACallToHdfs(new IOException(new AccessControlException("No ticket.")))),
                arguments(
                        ErrorCode.FAILED, new ConnectException("Call From a/10.0.0.1 to b:8020 failed on connection")),
                arguments(
                        ErrorCode.FAILED,
                        new FileNotFoundException("File does not exist: /a (No space left on device)")),
                arguments(ErrorCode.FAILED, new RuntimeException("(x): ExecutorLostFailure")),
                arguments(
                        ErrorCode.FAILED,
                        new RuntimeException("[BAD_CREDENTIALS] UNAVAILABLE: No space left on device")));
    }

    @Test
    void anAbortedJobWithoutACauseHasLostItsWorkersOnlyIfSparkSaysSo() {
        var lost = abortedBy("ExecutorLostFailure (executor 1 exited caused by one of the running tasks)", null);
        assertEquals(ErrorCode.WORKERS_LOST, CodedFailure.of(lost).code());
        var changed =
                abortedBy("org.apache.spark.util.TaskCompletionListenerException: [WORKERS_LOST] Lost rows", null);
        assertEquals(ErrorCode.WORKERS_LOST, CodedFailure.of(changed).code());
        var tooLarge =
                new SparkException("Job aborted due to stage failure: Total size of serialized results is too big");
        assertEquals(ErrorCode.FAILED, CodedFailure.of(tooLarge).code());
    }

    @Test
    void aFailureThatAnotherThreadHandsOnIsToldByItsCause() {
        Future<Object> failed =
                Future$.MODULE$.failed(new ExecutionException(new IllegalStateException("The real reason.")));
        var thrown = assertThrows(SparkException.class, () -> ThreadUtils.awaitResult(failed, Duration.Inf()));
        assertEquals(new CodedFailure(ErrorCode.FAILED, "The real reason."), CodedFailure.of(thrown));
    }

    @ParameterizedTest
    @MethodSource("failuresOfTasks")
    void aTasksFailureIsKnownByItsType(ErrorCode code, Throwable cause) {
        var aborted = abortedBy(cause.toString(), cause);
        assertEquals(code, CodedFailure.of(aborted).code());
        assertEquals(code == ErrorCode.DISK_FULL, CodedFailure.isFullDisk(aborted));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ResultStage 2 (run x) has failed the maximum allowable number of times: 4.",
                "rollback failed due to: ShuffleMapStage 2 (run x) has failed the maximum allowable number of times: 4.",
                "A shuffle map stage with indeterminate output was failed and retried. However, Spark cannot rollback"
            })
    void aStageThatSparkGivesUpAfterALossHasLostItsWorkers(String reason) {
        var aborted = new SparkException("Job aborted due to stage failure: " + reason);
        assertEquals(ErrorCode.WORKERS_LOST, CodedFailure.of(aborted).code());
    }

    @Test
    void aFullDiskCountsEvenIfAnotherFailureHasSuppressedIt() {
        var closed = new IOException("Stream closed");
        closed.addSuppressed(new IOException("No space left on device"));
        assertEquals(
                ErrorCode.DISK_FULL,
                CodedFailure.of(new SparkException("Job aborted", closed)).code());
    }

    private static SparkException abortedBy(String text, Throwable cause) {
        return new SparkException(
                "Job aborted due to stage failure: Task 0 in stage 1.0 failed 4 times, "
                        + "most recent failure: Lost task 0.3 in stage 1.0 (TID 7) (10.0.0.1 executor 1): " + text
                        + "\n\tat a.B",
                cause);
    }

    private static IOException ofACallToHdfs(IOException failure) {
        return NetUtils.wrapException("b", 8020, "a", 0, failure);
    }

    private static void assertLost(org.apache.spark.sql.SparkSession spark, Executable query) {
        var failure = CodedFailure.of(assertThrows(Exception.class, query), spark.sparkContext());
        assertEquals(ErrorCode.GATEWAY_UNAVAILABLE, failure.code(), failure.message());
    }

    /** A task that the scheduler's thread never finishes serialising. */
    public static final class HoldsUpTheScheduler implements VoidFunction<Integer>, Externalizable {
        static final CountDownLatch HELD = new CountDownLatch(1);

        @Override
        public void call(Integer row) {}

        @Override
        public void writeExternal(ObjectOutput out) {
            if (Thread.currentThread().getName().equals("dag-scheduler-event-loop")) {
                HELD.countDown();
                try {
                    Thread.sleep(Long.MAX_VALUE);
                } catch (InterruptedException stopped) {
                    throw ExceptionUtils.asRuntimeException(stopped);
                }
            }
        }

        @Override
        public void readExternal(ObjectInput in) {}
    }
}
