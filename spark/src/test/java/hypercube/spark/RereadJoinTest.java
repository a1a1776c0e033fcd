package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A program may read a join's rows twice in one job or query, as it may those of Spark's joins. */
@Tag("slow")
@Timeout(300)
class RereadJoinTest {
    static final String ONE_CELL = "SELECT a.id " + Hops.RING;

    private static final String PAIRS = "SELECT a.id AS x, b.id AS y FROM t a JOIN t b ON b.src = a.dst";
    private static final CountDownLatch BEGUN = new CountDownLatch(1);
    private static final CountDownLatch READ = new CountDownLatch(1);

    private final SparkSession spark = LocalSpark.session();

    @BeforeEach
    void defineTable() {
        spark.sql("SELECT id, pmod(hash(id), 300) AS src, pmod(hash(id, 1), 300) AS dst FROM range(300)")
                .createOrReplaceTempView("t");
    }

    @Test
    void onBothSidesOfALazyCheckpointsOuterJoin(@TempDir Path folder) {
        spark.sparkContext().setCheckpointDir(folder.toString());
        assertCountsAsSparkDoes(() -> {
            var rows = spark.sql(PAIRS).checkpoint(false);
            return rows.join(rows.selectExpr("y AS x"), "x", "left").count();
        });
    }

    @Test
    void inACartesianProduct() {
        var numbers = JavaSparkContext.fromSparkContext(spark.sparkContext()).parallelize(List.of(1, 2, 3, 4), 2);
        assertCountsAsSparkDoes(
                () -> numbers.cartesian(spark.sql(PAIRS).javaRDD()).count());
    }

    @Test
    void zippedWithThemselves() {
        assertCountsAsSparkDoes(() -> {
            var rows = spark.sql(PAIRS).javaRDD();
            return rows.zip(rows).count();
        });
    }

    @Test
    void zippedWithThemselvesEachRowMeetsItself() {
        spark.conf().set("spark.hypercube.slices", 4);
        assertCountsAsSparkDoes(() -> {
            var rows = spark.sql("SELECT a.id, b.id FROM range(3000) a JOIN range(3000) b ON a.id % 100 = b.id % 100")
                    .javaRDD();
            return rows.zip(rows).filter(pair -> pair._1().equals(pair._2())).count();
        });
    }

    /** Each task is in the middle of one partition when it asks for another, which a second task is in the middle of. */
    @Test
    void inACartesianProductWithThemselves() {
        spark.conf().set("spark.hypercube.slices", 2);
        assertCountsAsSparkDoes(() -> {
            var rows = spark.sql(PAIRS + " WHERE a.id < 20").javaRDD();
            return rows.cartesian(rows).count();
        });
    }

    @Test
    void aCartesianProductStaysWithinTheEstimate() {
        spark.conf().set("spark.hypercube.slices", 2);
        var numbers = JavaSparkContext.fromSparkContext(spark.sparkContext()).parallelize(List.of(1, 2, 3, 4), 4);
        FirstEstimate.ofProgram(
                        spark,
                        () -> numbers.cartesian(spark.sql(PAIRS).javaRDD())
                                .coalesce(1)
                                .count())
                .assertKept();
    }

    /** Numbering the rows takes a job of its own, and so does the sample for a sort. */
    @Test
    void soDoSeveralJobsOverOneRdd() {
        spark.conf().set("spark.hypercube.slices", 2);
        FirstEstimate.ofProgram(spark, () -> inThreeJobs(spark.sql(PAIRS).javaRDD()))
                .assertKept();
    }

    @Test
    void andOverASingleCell() {
        Hops.defineIn(spark);
        Hypercube.expect(spark.sql(ONE_CELL));
        var run = FirstEstimate.ofProgram(
                spark, () -> inThreeJobs(spark.sql(ONE_CELL).javaRDD()));
        assertEquals(1, run.outcome().singleCells());
        run.assertKept();
    }

    @Test
    void andAProductWithAJoinOfSparks() throws Exception {
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", -1);
        var fetched = spark.sparkContext().longAccumulator();
        try (var watch = Hypercube.watch(spark, estimate -> {})) {
            var rows = spark.sql(PAIRS.replace("JOIN", "LEFT JOIN")).javaRDD();
            rows.cartesian(spark.range(0, 4, 1, 4).javaRDD()).foreachPartition(pairs -> {
                pairs.forEachRemaining(pair -> {});
                var metrics = TaskContext.get().taskMetrics();
                metrics.mergeShuffleReadMetrics();
                fetched.add(metrics.shuffleReadMetrics().recordsRead());
            });
            assertTrue(fetched.sum() <= 1.5 * watch.report().estimate().rows(), FirstEstimate.BROKEN);
        }
    }

    /** The first part streams, the count stores the rows, and the second part reads what is stored. */
    @Test
    void thePartsOfASplitAgreeAlthoughACountHasStoredTheRows() {
        spark.conf().set("spark.hypercube.slices", 2);
        try (var watch = Hypercube.watch(spark, estimate -> {})) {
            var rows = spark.sql("SELECT x, y, count(*) FROM (" + PAIRS + ") GROUP BY ALL")
                    .javaRDD();
            var parts = rows.randomSplit(new double[] {1, 1}, 7);
            var found = new ArrayList<>(parts[0].collect());
            long count = rows.count();
            found.addAll(parts[1].collect());
            assertEquals(count, found.size());
            assertEquals(count, Set.copyOf(found).size());
            assertTrue(watch.report().otherRows() > count, "The second fetch is not counted");
        }
    }

    static long inThreeJobs(JavaRDD<Row> rows) {
        return rows.zipWithIndex().values().sortBy(index -> index, true, 2).reduce(Long::sum);
    }

    /** The first task stays in the middle of a partition until the second has read all of that partition. */
    @Test
    void whileAnotherReaderStandsStill() {
        spark.conf().set("spark.hypercube.slices", 2);
        var rows = spark.sql(PAIRS).javaRDD();
        var holder = rows.mapPartitions(some -> {
            long count = 0;
            for (; some.hasNext(); some.next()) {
                if (count++ == 0) {
                    BEGUN.countDown();
                    assertTrue(READ.await(20, TimeUnit.SECONDS), "The other reader waits for this one");
                }
            }
            return List.of(count).iterator();
        });
        var first = holder.coalesce(1).collectAsync();
        assertTrue(assertDoesNotThrow(() -> BEGUN.await(60, TimeUnit.SECONDS)));
        long second = rows.count();
        READ.countDown();

        long expected = Outcome.withoutEngine(spark, () -> spark.sql(PAIRS).count());
        assertEquals(expected, second);
        assertEquals(expected, assertDoesNotThrow(() -> first.get()).stream().reduce(0L, Long::sum));
    }

    /** Each pipe reads its input on a thread of its own. */
    @Test
    void byTwoThreadsOfOneTask() {
        spark.conf().set("spark.hypercube.slices", 4);
        assertCountsAsSparkDoes(() -> {
            var rows = spark.sql("SELECT a.id, b.id FROM range(3000) a JOIN range(3000) b ON a.id % 100 = b.id % 100")
                    .javaRDD();
            return rows.pipe("cat").zip(rows.pipe("cat")).count();
        });
    }

    private void assertCountsAsSparkDoes(Supplier<Long> program) {
        assertEquals(Outcome.withoutEngine(spark, program), assertDoesNotThrow(program::get));
    }
}
