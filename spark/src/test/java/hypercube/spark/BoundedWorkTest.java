package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.fuzz.Snapshots;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.hypercube.SparkSchedulerState;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query does about the work that its answer needs. These count evaluations, where a larger table would take hours. */
@Tag("slow")
@Timeout(300)
class BoundedWorkTest {
    private static final int ROWS = 600;
    private static final AtomicLong EVALUATIONS = new AtomicLong();

    private final SparkSession spark = LocalSpark.session();

    @BeforeEach
    void defineTable() {
        Snapshots.define(
                spark,
                "t",
                "SELECT id, id DIV 2 AS src, id * 7 % 300 AS dst, id % 3 AS currency FROM range(" + ROWS + ")");
        UDF1<Long, Long> counted = value -> {
            EVALUATIONS.incrementAndGet();
            return value;
        };
        spark.udf().register("counted", counted, DataTypes.LongType);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "t a JOIN t b ON b.id = a.dst JOIN t c ON c.id = counted(greatest(a.src, b.dst))",
                "t a JOIN t b ON b.id = a.dst JOIN t c ON counted(a.src + b.dst) <=> c.id",
                "t a, t b, t c WHERE b.id = a.dst AND (c.id, c.currency) = (counted(b.dst + a.src), a.currency)",
                "t c JOIN (SELECT counted(a.src + b.dst) AS k FROM t a JOIN t b ON b.id = a.dst) ON c.id = k",
                "t a JOIN t b ON b.id = a.dst JOIN (t c JOIN t d ON d.id = c.dst) ON counted(a.id + b.id) = c.src + d.id",
                "t a JOIN t b ON b.id = a.dst JOIN t c ON c.id = counted(a.src + b.dst) JOIN t d ON d.id = counted(c.dst + a.dst)"
            })
    void aKeyThatReadsTwoTablesMakesNoCartesianProduct(String joins) {
        var sql = "SELECT count(*), sum(c.dst) FROM " + joins;
        assertAboutSparksWork(sql, () -> Outcome.of(spark, sql));
        assertAboutSparksWork(sql, () -> Outcome.inABatch(spark, sql));
    }

    @Test
    void suchAKeyIsUsedBesideAWeakOne() {
        var sql = """
            SELECT count(*) FROM t a JOIN t b ON b.id = a.dst
            JOIN t c ON c.currency = b.currency AND c.id = counted(a.src + b.dst)""";
        assertAboutSparksWork(sql, () -> Outcome.of(spark, sql));
    }

    @Test
    void aLimitStopsABlockThatFeedsAnother() {
        EVALUATIONS.set(0);
        var first = spark.sql("""
            SELECT a.id, b.id, p.dst, q.dst FROM t a JOIN t b ON b.currency = a.currency AND counted(a.id + b.id) >= 0
            LEFT JOIN t p ON p.id = a.src JOIN t q ON q.id = b.src LIMIT 3""");
        assertEquals(3, first.collectAsList().size());
        assertTrue(EVALUATIONS.get() < ROWS * ROWS / 3, EVALUATIONS + " pairs were computed for three rows");
    }

    @Test
    void aRingWithSuchAnEqualityStaysOneRound() {
        var sql = """
            SELECT count(*) FROM t a JOIN t b ON b.src = a.dst
            JOIN t c ON c.src = b.dst AND c.dst = a.src AND c.currency = a.currency + b.currency""";
        var outcome = Outcome.of(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));
        assertEquals(1, outcome.report().estimate().blocks().size());
    }

    @Test
    void aBatchComputesOnlyTheGroupsThatTheirReaderWants() {
        Snapshots.define(spark, "limits", "SELECT id, 10 AS most FROM range(20)");
        var sql = """
            WITH gaps AS (
              SELECT a.src, max(counted(a.id - b.id)) AS widest FROM t a JOIN t b ON a.currency = b.currency GROUP BY a.src)
            SELECT g.src, g.widest FROM gaps g JOIN limits l ON l.id = g.src AND g.widest > l.most WHERE g.src = 15""";
        assertAboutSparksWork(sql, () -> Outcome.inABatch(spark, sql));
    }

    /** The first evaluation cancels the query, and returns once its task has been told. */
    @ParameterizedTest(name = "generated code: {0}")
    @ValueSource(booleans = {true, false})
    void aCancelledTaskStopsReadingItsSurvivors(boolean isGenerated) throws Exception {
        UDF1<Long, Long> cancelling = value -> {
            if (EVALUATIONS.getAndIncrement() == 0) {
                SparkSession.getDefaultSession().get().sparkContext().cancelJobGroup("survivors");
                Eventually.holds("the task is told", TaskContext.get()::isInterrupted);
            }
            return value;
        };
        spark.udf().register("cancelling", cancelling, DataTypes.LongType);
        spark.conf().set("spark.sql.codegen.wholeStage", isGenerated);
        spark.conf().set("spark.sql.execution.interruptOnCancel", false);
        var sql = "SELECT max(cancelling(a.id + b.id)) FROM t a LEFT JOIN t b ON b.id = a.dst WHERE a.currency > 0";
        Hypercube.expect(spark.sql(sql));
        var query = spark.sql(sql);
        var context = spark.sparkContext();

        EVALUATIONS.set(0);
        context.setJobGroup("survivors", "", false);
        try {
            assertThrows(Exception.class, () -> Outcome.of(spark, () -> query));
        } finally {
            context.clearJobGroup();
        }
        Eventually.holds("the task has ended", () -> new SparkSchedulerState(context).runningTasks() == 0);

        assertTrue(query.queryExecution().executedPlan().toString().contains("SurvivorScan"));
        assertEquals(1, EVALUATIONS.get());
    }

    /** Equal rows travel once, with their number, and the five numbers multiply to over 2^63. */
    @Test
    void onlyACountOfTooManyTuplesOverflows() {
        spark.sql("SELECT id % 2 AS k FROM range(20000)").createOrReplaceTempView("keys");
        var joins =
                " FROM keys a JOIN keys b USING (k) JOIN keys c USING (k) JOIN keys d USING (k) JOIN keys e USING (k)";
        Outcome.of(spark, "SELECT DISTINCT k" + joins).assertAnswer(new Answer(List.of("0", "1")));
        Outcome.of(spark, "SELECT max(k) + count(DISTINCT k)" + joins).assertAnswer(new Answer(List.of("3")));
        Outcome.of(spark, "SELECT k DIV 2" + joins + " LIMIT 2").assertAnswer(new Answer(List.of("0", "0")));
        for (var total : List.of("count(*)", "sum(k)")) {
            var failure = assertThrows(Exception.class, () -> Outcome.of(spark, "SELECT " + total + joins));
            assertTrue(failure.getMessage().contains("overflow"), failure::getMessage);
        }
    }

    private void assertAboutSparksWork(String sql, Supplier<Outcome> run) {
        EVALUATIONS.set(0);
        var expected = Outcome.pairwise(spark, sql);
        long sparks = EVALUATIONS.getAndSet(0);
        run.get().assertAnswer(expected);
        assertTrue(EVALUATIONS.get() <= 10 * sparks, EVALUATIONS + " evaluations, where Spark's plan makes " + sparks);
    }
}
