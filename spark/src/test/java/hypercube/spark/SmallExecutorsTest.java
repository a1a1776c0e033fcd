package hypercube.spark;

import static org.apache.spark.sql.functions.udf;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Streams;
import hypercube.core.report.RetryBudgetExhaustedException;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.spark.SparkException;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.function.MapPartitionsFunction;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF0;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Executors in processes of their own, whose heaps are far smaller than the cells and the results. */
@Tag("slow")
@Timeout(900)
class SmallExecutorsTest {
    private static final int HEAP_MIB = 512;
    private static final int CORES = Math.max(2, LocalSpark.CORES / 2);

    private static SparkSession cluster;

    private final SparkSession spark = cluster.newSession();

    @BeforeAll
    static void startExecutors() throws IOException {
        cluster = LocalSpark.cluster(2, CORES, HEAP_MIB, Map.of("spark.sql.parquet.compression.codec", "zstd"));
    }

    @AfterAll
    static void stopExecutors() {
        cluster.stop();
    }

    @BeforeEach
    void awaitExecutors() throws Exception {
        new ExecutorProcesses(cluster).awaitGreeted(2);
    }

    @Test
    void aCellFourTimesTheHeapGivesTheExactAnswer() {
        int memoBytes = 256;
        long rows = 3 * (4L * HEAP_MIB * 1024 * 1024 / memoBytes / 3 + 1);
        // Hop i leads to the next of its group of three, so the answer can be had without a join.
        spark.sql("CREATE TEMP FUNCTION next(i BIGINT) RETURNS BIGINT RETURN i - i % 3 + (i + 1) % 3");
        spark.sql(
                "CREATE TEMP FUNCTION memo(i BIGINT) RETURNS STRING RETURN repeat(lpad(hex(xxhash64(i)), 16, '0'), 16)");
        spark.sql("CREATE TEMP VIEW t AS SELECT xxhash64(id) src, xxhash64(next(id)) dst, memo(id) memo FROM range(%d)"
                .formatted(rows));
        var expected = Answer.of(
                spark.sql("SELECT count(*), sum(crc32(memo(id) || memo(next(id)))) FROM range(%d)".formatted(rows)));
        var executors = executors();

        spark.conf().set("spark.hypercube.workers", 1);
        var outcome = Outcome.of(spark, """
                SELECT count(*), sum(crc32(a.memo || b.memo))
                FROM t a JOIN t b ON b.src = a.dst JOIN t c ON c.src = b.dst AND c.dst = a.src""");
        outcome.assertAnswer(expected).assertOneRoundWithReserve();
        assertTrue(outcome.figure("worker_rows_max") >= rows);
        assertEquals(executors, executors(), "no executor died");
    }

    @Test
    void writesHalfABillionRows(@TempDir Path folder) throws SQLException {
        var executors = executors();
        var out = folder.resolve("out").toString();
        try (var watch = Hypercube.watch(spark, estimate -> {})) {
            spark.sql(
                            "SELECT a.id % 7 AS x, b.id % 5 AS y FROM range(700000) a JOIN range(715000) b ON a.id % 1000 = b.id % 1000")
                    .write()
                    .parquet(out);
            new Outcome(new Answer(List.of()), watch.report()).assertOneRoundWithReserve();
        }
        assertEquals(executors, executors(), "no executor died");
        try (var duckDb = new DuckDb(LocalSpark.CORES)) {
            assertEquals(
                    List.of("500500000 | 1501500000 | 1001000000"),
                    duckDb.answer("SELECT count(*), sum(x), sum(y) FROM '%s/*.parquet'".formatted(out))
                            .rows());
        }
    }

    @Test
    void limitStopsAJoinThatWouldNeverEnd() {
        var outcome = Outcome.of(spark, """
                SELECT * FROM range(100000) a JOIN range(100000) b ON a.id % 2 = b.id % 2
                              JOIN range(100000) c ON b.id % 3 = c.id % 3 LIMIT 10""");
        assertEquals(10, outcome.answer().rows().size());
        assertEquals(1, outcome.rounds());
    }

    /** A row that drew its key twice would be lost or repeated, so the query may start again or fail, and no more. */
    @Test
    void losingAChanceInputNeverGivesAWrongAnswer(@TempDir Path folder) {
        var fuse = folder.resolve("blown").toString();
        UDF0<Long> roll = () -> ThreadLocalRandom.current().nextLong(100_000);
        UDF1<Long, Long> crashOnce = value -> {
            if (value % 50_000 == 0 && new File(fuse).createNewFile())
                Runtime.getRuntime().halt(1);
            return value;
        };
        spark.udf().register("roll", udf(roll, DataTypes.LongType).asNondeterministic());
        spark.udf().register("crash_once", udf(crashOnce, DataTypes.LongType).asNondeterministic());
        spark.conf().set("spark.hypercube.workers", 32);
        var executors = executors();
        try {
            Outcome.of(spark, """
                    SELECT count(*), sum(id) FROM (
                      SELECT crash_once(c.id + a.id - c.drawn) AS id
                      FROM (SELECT id, roll() AS drawn FROM range(200000)) c JOIN range(100000) a ON a.id = c.drawn)""").assertAnswer(new Answer(List.of("200000 | 19999900000")));
        } catch (Exception failure) {
            assertTrue(
                    failure instanceof SparkException || failure instanceof RetryBudgetExhaustedException,
                    failure::toString);
        }
        assertTrue(new File(fuse).exists());
        assertFalse(executors().containsAll(executors), "an executor died");
    }

    @Test
    void outputThatALivingExecutorMustMakeAgainCostsNoRow() {
        MapPartitionsFunction<Long, Long> sumAtSecondAttempt = ids -> {
            long sum = Streams.stream(ids).mapToLong(id -> id).sum();
            if (TaskContext.get().attemptNumber() == 0) throw new IOException("The finished output is lost");
            return List.of(sum).iterator();
        };
        spark.conf().set("spark.hypercube.workers", 4);
        try (var watch = Hypercube.watch(spark, estimate -> {})) {
            List<Long> sums = spark.sql("SELECT a.id FROM range(200000) a JOIN range(100000) b ON a.id % 100000 = b.id")
                    .as(Encoders.LONG())
                    .mapPartitions(sumAtSecondAttempt, Encoders.LONG())
                    .collectAsList();
            assertEquals(19_999_900_000L, sums.stream().mapToLong(sum -> sum).sum());
            new Outcome(new Answer(List.of()), watch.report()).assertOneRoundWithReserve();
        }
    }

    private Set<String> executors() {
        return new ExecutorProcesses(cluster).ids();
    }
}
