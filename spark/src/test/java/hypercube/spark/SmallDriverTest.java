package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.schedule.RoundDemand;
import hypercube.core.shuffle.MemoryBudget;
import hypercube.spark.fuzz.Snapshots;
import hypercube.spark.runtime.DriverRuntime;
import hypercube.spark.runtime.ExecutorRuntime;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A Spark whose limits are so small that little data reaches them. The JVM's heap is never near its end. */
@Tag("slow")
@Timeout(300)
class SmallDriverTest {
    private static final Semaphore ADMITTED = new Semaphore(0);

    private static SparkSession driver;

    private final SparkSession spark = driver.newSession();

    /** Spark manages 64 MiB, and takes a hundredth of its usual limit in results. */
    @BeforeAll
    static void start() {
        driver = LocalSpark.start(
                "local[2]",
                Map.of(
                        "spark.testing.memory",
                        940 << 20,
                        "spark.memory.fraction",
                        0.1,
                        "spark.buffer.pageSize",
                        "1m",
                        "spark.driver.maxResultSize",
                        "10m"));
    }

    @AfterAll
    static void stop() {
        driver.stop();
    }

    /** The small join's task stops at its first row. The large one would need all the memory. */
    @Test
    void aJoinThatWasNotReadToItsEndKeepsNoOtherWaiting() throws Exception {
        var pairs = "FROM range(20000) x JOIN range(20000) y ON x.id % 1000 = y.id % 1000";
        assertALargeJoinIsAdmittedAfter("SELECT count(*) " + pairs);
        assertALargeJoinIsAdmittedAfter("SELECT EXISTS (SELECT 1 " + pairs + ")");
    }

    /** No task stops early here. The join's second partition is never asked for. */
    @Test
    void aJoinOfWhichOnePartitionWasReadKeepsNoOtherWaiting() throws Exception {
        spark.conf().set("spark.hypercube.workers", 4);
        spark.conf().set("spark.hypercube.slices", 2);
        try (var query = Hypercube.scope(spark)) {
            var pairs = spark.sql(
                            "SELECT x.id, y.id FROM range(2000) x JOIN range(2000) y ON x.id % 1000 = y.id % 1000")
                    .javaRDD();
            assertTrue(pairs.getNumPartitions() > 1);
            pairs.collectPartitions(new int[] {0});
            assertALargeJoinIsAdmitted();
        }
    }

    @Test
    void cellsAndLayoutsLeaveMemoryForSparksOperators() throws Exception {
        DriverRuntime.of(spark.sparkContext()).greetExecutors();
        var runtime = ExecutorRuntime.here();
        var forLayouts = (MemoryBudget) FieldUtils.readField(runtime.layouts(), "memory", true);
        try (var layouts = exhaust(forLayouts);
                var cells = exhaust(runtime.memory())) {
            assertDoesNotThrow(() -> spark.sql("SELECT id FROM range(0, 1000, 1, 1) SORT BY hash(id)")
                    .collect());
        }
    }

    /** 1,500 payments into one account and 1,500 out of it make over two million paths. */
    @Test
    void aSingleTasksHashJoinKeepsWithinMemory() {
        Snapshots.define(spark, "t", """
            SELECT 1 + id AS src, 0L AS dst, id % 1000 AS amount FROM range(1500)
            UNION ALL SELECT 0, 100000 + id, id % 900 FROM range(1500)
            UNION ALL SELECT 1 + id, 100000 + id, id % 700 FROM range(1500)""");
        var sql = """
            SELECT count(*) FROM t WHERE NOT EXISTS (
              SELECT 1 FROM t x JOIN t y ON x.dst = y.src WHERE x.src = t.src AND y.dst = t.dst AND x.amount + y.amount > t.amount * 3)""";
        var expected = Outcome.of(spark, sql).answer();
        assertDoesNotThrow(() -> Outcome.inABatch(spark, sql)).assertAnswer(expected);
    }

    /** What a split reports grows with the workers and not with its rows. A table of full size has 6,000 splits. */
    @Test
    void theSketchesOfManySplitsFitTheDriver() {
        spark.conf().set("spark.hypercube.workers", 2000);
        var ring = spark.sql("""
            WITH t AS (SELECT id, id AS src, id - id % 4 + (id + 1) % 4 AS dst, 20000 - id % 4 AS amount FROM range(0, 4000, 1, 60))
            SELECT count(*) FROM t a
            JOIN t b ON b.src = a.dst AND b.id >= 1
            JOIN t c ON c.src = b.dst AND c.id >= 2
            JOIN t d ON d.src = c.dst AND d.id >= 3 AND d.dst = a.src AND d.amount < a.amount""");
        assertEquals(
                1, assertDoesNotThrow(() -> Hypercube.explain(ring)).blocks().size());
    }

    /** However a shard comes to be too large, as by more hubs than can be split, the query does without the layout. */
    @Test
    void aShardThatWouldNotFitIsNotBuilt() {
        spark.conf().set("spark.hypercube.shards", 1);
        Snapshots.define(
                spark,
                "t",
                "SELECT id AS src, id * 7 % 3000 AS dst, id || repeat('x', 10000) AS memo FROM range(3000)");
        var sql = "SELECT max(length(a.memo || b.src)) FROM t a JOIN t b ON a.dst = b.src WHERE b.dst < 10";
        var outcome = Outcome.inABatch(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));
        assertEquals(0, outcome.reducedBlocks());
        assertTrue(outcome.report().estimate().text().contains("A shard would take"));
    }

    private void assertALargeJoinIsAdmittedAfter(String sql) throws Exception {
        try (var query = Hypercube.scope(spark)) {
            spark.sql(sql).collect();
            assertALargeJoinIsAdmitted();
        }
    }

    /** A task runs meanwhile, since nobody is kept from a cluster that idles. */
    private void assertALargeJoinIsAdmitted() throws Exception {
        String state = Hypercube.scheduler(spark.sparkContext()).describe().join();
        assertFalse(state.contains("is mapped"), "A join that seems unread is forgotten anyway, after a while");
        var busy = spark.range(0, 1, 1, 1).javaRDD().foreachAsync(id -> ADMITTED.acquire());
        try (var large = Hypercube.scheduler(spark.sparkContext()).openRound("large")) {
            var admission =
                    new FutureTask<>(() -> large.await(new RoundDemand(1, 1, 1, 1L << 40, Map.of(), false, false)));
            new Thread(admission).start();
            try {
                Eventually.holds("it is admitted", admission::isDone);
                assertTrue(admission.get());
            } finally {
                admission.cancel(true);
            }
        } finally {
            ADMITTED.release();
            busy.get();
        }
    }

    /** Reserves all that the budget gives, until the result is closed. */
    private static AutoCloseable exhaust(MemoryBudget budget) {
        long stepBytes = 1 << 10;
        long steps = Stream.generate(() -> budget.tryReserve(stepBytes))
                .takeWhile(isGiven -> isGiven)
                .count();
        return () -> budget.release(steps * stepBytes);
    }
}
