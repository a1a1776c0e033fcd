package hypercube.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import hypercube.gateway.client.SessionFactory;
import hypercube.store.error.ErrorCode;
import java.io.Externalizable;
import java.io.IOException;
import java.io.ObjectInput;
import java.io.ObjectOutput;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.SparkException;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.api.java.function.VoidFunction;
import org.apache.spark.sql.api.java.UDF0;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class CodedFailureTest {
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

        assertLost(running::join);
        assertLost(() -> spark.range(1).collectAsList());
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

        assertLost(running::join);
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

        assertLost(running::join);
    }

    /** Whatever the request was, it may have been carried out. */
    @Test
    void aConnectionThatClosesUnderARequestIsALostGateway() {
        assertLost(() -> {
            throw new SparkException("org.sparkproject.connect.grpc.StatusRuntimeException: UNKNOWN: channel closed");
        });
    }

    /** Spark passes on the text alone of a failure that it cannot serialise, and of each that it sends to a client. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            MALFORMED_CSV | hypercube.store.error.CodedException: [MALFORMED_CSV] a.csv, line 2: [FAILED] y
            SLACK_EXHAUSTED | hypercube.core.report.RetryBudgetExhaustedException: [SLACK_EXHAUSTED] Too much.
            WORKERS_LOST | ExecutorLostFailure (executor 1 exited caused by one of the running tasks)
            WORKERS_LOST | hypercube.core.tile.CorruptBlockException: A block does not match its checksum.
            WORKERS_LOST | java.io.UncheckedIOException: Cannot read /tmp/a, which holds a cell that is too large for memory: null
            DISK_FULL | java.io.IOException: No space left on device
            DISK_FULL | java.nio.file.FileSystemException: /tmp/a: No space left on device
            DISK_FULL | java.io.FileNotFoundException: /tmp/a (No space left on device)
            STORAGE_UNAVAILABLE | org.apache.hadoop.hdfs.BlockMissingException: Could not obtain block: 1
            STORAGE_UNAVAILABLE | org.apache.hadoop.ipc.RemoteException(org.apache.hadoop.ipc.StandbyException): No.
            STORAGE_UNAVAILABLE | java.net.ConnectException: Call From a/10.0.0.1 to b:8020 failed on connection
            STORAGE_UNAVAILABLE | org.apache.hadoop.ipc.RemoteException(java.io.IOException): File /results/weekly rings/a could only be written to 0 of the 1 minReplication nodes.
            STORAGE_UNAVAILABLE | org.apache.hadoop.ipc.RemoteException(org.apache.hadoop.ipc.RetriableException): NameNode still not started
            STORAGE_UNAVAILABLE | java.io.EOFException: End of File Exception between local host is: "a/10.0.0.1"; destination host is: "b":8020;
            STORAGE_UNAVAILABLE | java.io.IOException: DestHost:destPort b:8020 , LocalHost:localPort a/10.0.0.1:0. Failed on local exception: java.io.IOException: Broken pipe
            STORAGE_UNAVAILABLE | java.net.NoRouteToHostException: No Route to Host from  a/10.0.0.1 to b:8020 failed on socket timeout exception
            FAILED | java.io.FileNotFoundException: File does not exist: /a (No space left on device)
            FAILED | java.lang.RuntimeException: [BAD_CREDENTIALS] UNAVAILABLE: No space left on device
            """)
    void aFailureThatArrivesAsTextIsKnownByItsStart(ErrorCode code, String text) {
        var aborted = new SparkException("Job aborted due to stage failure: Task 0 in stage 1.0 failed 4 times, "
                + "most recent failure: Lost task 0.3 in stage 1.0 (TID 7) (10.0.0.1 executor 1): " + text
                + "\n\tat a.B");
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

    private static void assertLost(Executable query) {
        var failure = CodedFailure.of(assertThrows(Exception.class, query));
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
