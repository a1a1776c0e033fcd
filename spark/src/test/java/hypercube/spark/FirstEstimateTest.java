package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.report.QueryEstimate;
import hypercube.spark.fuzz.Snapshots;
import hypercube.testing.KnownIssue;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.function.MapPartitionsFunction;
import org.apache.spark.sql.Encoders;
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

/** All the rows that a query moves stay within 1.5 times the first estimate that it is told. */
@Tag("slow")
@Timeout(300)
class FirstEstimateTest {
    private static final String PAIRS =
            "WITH pairs AS (SELECT src, dst, sum(cents) AS total FROM t GROUP BY src, dst) ";

    private final SparkSession spark = LocalSpark.session(Map.of("spark.sql.autoBroadcastJoinThreshold", -1));

    @BeforeEach
    void defineTables() {
        Snapshots.define(spark, "t", """
            SELECT id, id % 1000 AS src, pmod(xxhash64(id), 1000) AS dst, pmod(xxhash64(id, 1), 100000) AS cents, id % 100 AS kind,
                   if(id % 100 = 0, 'n/a', string(id)) AS ref
            FROM range(12000)""");
        Snapshots.define(spark, "kinds", "SELECT id AS kind FROM range(1, 100)");
        Snapshots.define(spark, "watchlist", "SELECT id * 100 AS account FROM range(3)");
    }

    @Test
    void aQueryKeepsToItsBoundAlthoughTheClusterGrows() {
        spark.conf().set("spark.hypercube.workers", 1);
        var sql =
                "SELECT count(*) FROM (SELECT DISTINCT src, dst FROM t) a JOIN t b ON b.src = a.dst JOIN t c ON c.src = b.dst AND c.dst = a.src";
        assertDoesNotThrow(() -> FirstEstimate.of(spark, sql, () -> spark.conf().set("spark.hypercube.workers", 216)))
                .assertKept();
    }

    @Test
    @KnownIssue(name = "grown-cluster-exhausts-bound", failsWith = "since the cluster has grown")
    void soDoesOneThatBroadcasts() throws Exception {
        int grown = 5;
        try (var cluster = LocalSpark.cluster(grown, 1, 512, Map.of())) {
            var executors = new ExecutorProcesses(cluster);
            executors.awaitGreeted(grown);
            executors.keep(1);
            Eventually.holds(
                    "the scheduler knows",
                    () -> new SparkSchedulerState(cluster.sparkContext())
                                    .executors()
                                    .size()
                            == 1);
            var sql = "SELECT max(b.id) FROM range(100000) a LEFT JOIN range(1000) b ON b.id = a.id";
            assertDoesNotThrow(() -> FirstEstimate.of(cluster, sql, () -> executors.keep(grown)))
                    .assertKept();
        }
    }

    @Test
    void forOneBlock() {
        assertKept("SELECT count(*) FROM t a JOIN t b ON b.src = a.dst AND b.dst = a.src");
    }

    /** Every account pays several times, so only a part of a group can divide by zero. */
    @Test
    void whenAReducedQueryMeetsAnErrorThatIsNotItsOwn() {
        assertKeptInABatch("""
            SELECT count(*), sum(share), sum(receipts) FROM t a JOIN (
              SELECT *, 1000 % (count(*) OVER (PARTITION BY src) - 1) AS share
              FROM (SELECT *, count(*) OVER (PARTITION BY dst) AS receipts FROM t) WHERE receipts > 0) b ON b.src = a.dst
            WHERE a.id = 7""");
    }

    @ParameterizedTest
    @ValueSource(strings = {"""
        SELECT count(*) FROM (SELECT DISTINCT a.dst FROM t a JOIN t b ON b.id = a.id + 1 WHERE a.id < 9 AND b.id < 9) s
        JOIN t a ON a.src % 10 = s.dst % 10 JOIN t b ON b.src = a.dst AND b.dst = a.src""", """
        WITH RECURSIVE reached(account, hops) AS (
          SELECT a.dst, 1 FROM t a JOIN t b ON b.id = a.id + 1 WHERE a.id < 9 AND b.id < 9
          UNION ALL SELECT t.dst, hops + 1 FROM reached r JOIN t ON t.src = r.account WHERE hops < 3)
        SELECT count(*) FROM reached"""})
    void whenOneBlockFeedsAnother(String sql) {
        assertKept(sql);
    }

    @Test
    void whenTheFrontiersOfATraceFeedEachOther() {
        assertKeptInABatch("""
            WITH one AS (SELECT dst, min(cents) AS least FROM t WHERE id < 3 GROUP BY dst),
            two AS (SELECT t.dst, min(t.cents) AS least FROM one f JOIN t ON t.src = f.dst AND t.cents > f.least / 9 GROUP BY t.dst)
            SELECT count(*) FROM two f JOIN t ON t.src = f.dst AND t.cents > f.least / 9""");
    }

    @Test
    void whenSingleCellsFeedEachOther() {
        assertKeptInABatch("""
            SELECT count(*) FROM (SELECT DISTINCT a.kind FROM t a JOIN t b ON b.src = a.dst WHERE a.cents > 99000) s
            JOIN kinds k ON k.kind = s.kind""");
    }

    /** The subquery is reduced when the cell begins, and its own cell fetches more rows than a grid over the table would. */
    @Test
    void whenASingleCellsInputHasAJoinInASubquery() {
        var sql = """
            SELECT a.id, b.id FROM t a JOIN t b ON b.src = a.dst
            WHERE a.id = 9 AND b.cents > (
              SELECT min(x.cents + y.cents) FROM t x JOIN t y ON y.src = x.dst JOIN t z ON z.src = y.dst JOIN t w ON w.src = z.dst
              WHERE x.id < 9000)""";
        Hypercube.expect(spark.sql(sql));
        var run = FirstEstimate.of(spark, sql, () -> {});

        run.assertKept();
        assertEquals(2, run.outcome().singleCells());
        assertEquals(2, run.outcome().report().estimate().blocks().size(), "A block was told that never ran");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(b.id) FROM t a LEFT JOIN t b ON b.src = a.dst AND b.dst = a.src",
                "SELECT count(*) FROM t a JOIN t b ON b.src = a.dst WHERE a.id < 9 AND b.id < 2000 AND EXISTS (SELECT 1 FROM t c WHERE c.src = b.dst AND c.dst = a.src)",
                "SELECT count(*) FROM t a JOIN kinds k ON k.kind = a.kind JOIN t b ON b.id = CAST(a.ref AS BIGINT)"
            })
    void whenAJoinIsLeftToSpark(String sql) {
        assertKept(sql);
    }

    /** Each side shuffles the table's 12,000 rows into 12 partitions. Equal sides share their shuffle. */
    @ParameterizedTest
    @ValueSource(strings = {"src", "dst"})
    void whenACartesianProductFetchesEachPartitionForEveryPartner(String key) {
        spark.conf().set("spark.sql.shuffle.partitions", 12);
        spark.conf().set("spark.sql.adaptive.coalescePartitions.enabled", false);
        spark.conf().set("spark.hypercube.workers", 1);
        var side = "(SELECT * FROM (SELECT sum(cents) OVER (PARTITION BY %s) AS n FROM t) WHERE n %% 100 = 0)";
        var sql = "SELECT /*+ SHUFFLE_REPLICATE_NL(a) */ a.n + b.n FROM %s a, %s b"
                .formatted(side.formatted("src"), side.formatted(key));
        var run = FirstEstimate.of(spark, sql, () -> {});

        long fetched = 2 * 12 * 12_000;
        assertAll(
                () -> assertEquals(fetched, run.outcome().report().otherRows()),
                () -> assertTrue(fetched <= run.rows(), "The bound is only " + run.rows()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"range(3) b LEFT JOIN %s", "%s RIGHT JOIN range(3) b", "%s FULL JOIN range(3) b"})
    void whenANestedLoopFetchesItsInputAgainForTheLoneRows(String join) {
        spark.conf().set("spark.hypercube.workers", 1);
        var side = "(SELECT max(n) AS n FROM (SELECT sum(cents) OVER () AS n FROM t)) a";
        var sql = "SELECT /*+ BROADCAST(b) */ a.n, b.id FROM %s ON a.n < b.id".formatted(join.formatted(side));
        var run = FirstEstimate.of(spark, sql, () -> {});

        long fetched = 2 * 12_000 + 3;
        assertAll(
                () -> assertEquals(fetched, run.outcome().report().otherRows()),
                () -> assertTrue(fetched <= run.rows(), "The bound is only " + run.rows()));
    }

    @Test
    void whenAJoinComparesTheSumsOfGroups() {
        assertKeptInABatch(PAIRS + """
            SELECT count(*) FROM pairs a JOIN pairs b ON b.src = a.dst AND b.total BETWEEN a.total * 0.8 AND a.total
            JOIN pairs c ON c.src = b.dst AND c.dst = a.src AND c.total BETWEEN b.total * 0.8 AND b.total""");
    }

    @Test
    void whenALostLayoutIsBuiltAgain() {
        var sql = "SELECT count(*) FROM t a JOIN t b ON b.src = a.dst WHERE a.id < 9";
        assertEquals(1, Outcome.inABatch(spark, sql).singleCells());

        var run = FirstEstimate.of(spark, sql, () -> BatchLayouts.lose(spark));
        long moved = run.outcome().report().layoutRows();
        assertTrue(
                moved <= 1.5 * run.layoutRows(),
                "%,d rows were laid out again, and %,d were told".formatted(moved, run.layoutRows()));
    }

    @Test
    void whenAFullJoinReadsASingleCellsInputTwice() {
        Snapshots.define(spark, "tiers", "SELECT id AS tier, 30000 * id AS least FROM range(1, 4)");
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", "10m");
        spark.conf().set("spark.sql.defaultSizeInBytes", 100);
        var sql = """
            SELECT count(*), count(a.id) FROM (
              SELECT r.tier, s.id FROM tiers r
              %s JOIN (SELECT * FROM t WHERE src IN (SELECT account FROM watchlist)) s ON s.cents > r.least) a
            JOIN tiers n ON n.tier = coalesce(a.tier, 1)""";

        assertEquals(1, Outcome.inABatch(spark, sql.formatted("RIGHT")).accuracy());
        double accuracy = Outcome.inABatch(spark, sql.formatted("FULL")).accuracy();
        assertTrue(accuracy <= 1.5, "The cell's rows were fetched again: " + accuracy + " times the estimate");
    }

    /** Spark Connect asks for a query's plan before it begins the execution that an estimate belongs to. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "(SELECT * FROM t ORDER BY cents, id LIMIT 20)",
                "(SELECT * FROM t WHERE id < (SELECT max(n) FROM (SELECT count(*) AS n FROM t GROUP BY cents)))"
            })
    void whenAQueryIsPlannedBeforeItsExecutionBegins(String firstHop) {
        var sql = "SELECT a.id, c.id FROM " + firstHop
                + " a JOIN t b ON b.src = a.dst JOIN t c ON c.src = b.dst AND c.dst = a.src";
        var expected = Outcome.inABatch(spark, sql);
        assertEquals(1, expected.reducedBlocks());

        var told = new CopyOnWriteArrayList<QueryEstimate>();
        try (var watch = Hypercube.watch(spark, told::add)) {
            var query = spark.sql(sql);
            query.queryExecution().executedPlan();
            assertEquals(0, watch.report().otherRows(), "Rows have moved before the estimate");

            new Outcome(Answer.of(query.collectAsList()), watch.report()).assertAnswer(expected.answer());
            new FirstEstimate(told.get(0).rows(), 0, new Outcome(expected.answer(), watch.report())).assertKept();
        }
    }

    /** Spark looks for the values by a query of its own, before the pivot has a plan. */
    @Test
    void whenAPivotLooksForItsValues() {
        var told = new CopyOnWriteArrayList<Long>();
        try (var watch = Hypercube.watch(spark, estimate -> told.add(estimate.rows()))) {
            var joined = spark.sql("SELECT a.id % 2 AS x, b.id % 2 AS y FROM t a JOIN t b ON b.src = a.dst");
            joined.groupBy("x").pivot("y").count().collectAsList();
            assertTrue(watch.report().shuffledRows() <= 1.5 * told.get(0), FirstEstimate.BROKEN);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a.id, b.id %s ORDER BY a.cents + b.cents",
                "a.id, b.id, count(*) %s GROUP BY ALL",
                "rank() OVER (PARTITION BY a.id ORDER BY b.id) %s"
            })
    void theRowsThatMoveAfterTheLastJoinHaveABoundOfTheirOwn(String query) {
        var sql = "SELECT " + query.formatted("FROM t a JOIN t b ON b.src = a.dst");
        var told = new CopyOnWriteArrayList<QueryEstimate>();
        try (var watch = Hypercube.watch(spark, told::add)) {
            spark.sql(sql).collectAsList();
            long moved = watch.report().otherRows();
            long most = told.get(0).rowsAfterJoins();
            assertTrue(moved <= most && most <= 10 * moved, "%,d rows moved, and %,d were told".formatted(moved, most));
            assertEquals(watch.report().shuffledRows(), told.get(0).rows());
            assertEquals(most, Hypercube.explain(spark.sql(sql)).rowsAfterJoins());
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"SELECT DISTINCT src, dst FROM t", "SELECT * FROM t WHERE cents > (SELECT avg(cents) FROM t)"})
    void andWithinThatOfExplain(String firstHop) {
        spark.conf().set("spark.hypercube.workers", 8);
        var sql = "SELECT count(*) FROM (" + firstHop
                + ") a JOIN t b ON b.src = a.dst JOIN t c ON c.src = b.dst AND c.dst = a.src";
        long told = Hypercube.explain(spark.sql(sql)).rows();
        long rows = Outcome.of(spark, sql).report().shuffledRows();
        assertTrue(rows <= 1.5 * told, "%,d rows were shuffled, and explain gave %,d".formatted(rows, told));
    }

    /** Hot keys, padding, generators, limits and subqueries, each below a join. Here no slack is allowed. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT a.id AS k FROM t a LEFT JOIN t b ON b.kind = a.kind AND b.id < 3000 WHERE a.id < 300",
                "SELECT coalesce(b.id, 7) AS k FROM t a LEFT JOIN kinds k ON k.kind = a.id FULL JOIN t b ON b.id = k.kind",
                "SELECT a.kind AS k FROM t a LEFT JOIN watchlist w ON w.account < a.src",
                "SELECT explode(array(src, dst, n)) AS k FROM (SELECT src, dst, count(*) AS n FROM t GROUP BY ALL)",
                "SELECT explode(ids) AS k FROM (SELECT collect_list(id) AS ids FROM t GROUP BY src)",
                "SELECT count(DISTINCT dst) AS k FROM t GROUP BY ROLLUP (src, kind)",
                "SELECT id AS k FROM t ORDER BY cents LIMIT 5000",
                "SELECT src AS k FROM t EXCEPT ALL SELECT kind FROM kinds",
                "SELECT id AS k FROM t WHERE dst NOT IN (SELECT nullif(account, 5) FROM watchlist) UNION SELECT src FROM t"
            })
    void aBoundIsNeverPassedAndGoesByTheData(String input) {
        var sql = "SELECT count(*), max(x.k) FROM (" + input + ") x LEFT JOIN t y ON y.src = x.k";
        var run = FirstEstimate.of(spark, sql, () -> {});
        var report = run.outcome().report();
        long forTheTotal = spark.sessionState().conf().numShufflePartitions();

        assertTrue(report.estimate().isBound());
        assertEquals(run.rows(), report.estimate().rows());
        assertEquals(run.rows(), Hypercube.explain(spark.sql(sql)).rows());
        assertTrue(report.shuffledRows() + report.otherRows() - forTheTotal <= run.rows(), report.fields()::toString);
        assertTrue(run.rows() <= 10 * report.otherRows(), report.fields()::toString);
    }

    /** One account sends half of the payments and another gets half, but no path goes through either. */
    @Test
    void aBoundOverALongJoinWithHotKeysStillTellsSomething() {
        Snapshots.define(
                spark,
                "paid",
                "SELECT if(id < 6000, -1, id) AS src, if(id % 2 = 0, -2, 6001 + id) AS dst FROM range(12000)");
        var run = FirstEstimate.of(spark, """
            SELECT * FROM (
              SELECT a.src, count(*) AS paths FROM paid a JOIN paid b ON b.src = a.dst JOIN paid c ON c.src = b.dst
              JOIN paid d ON d.src = c.dst GROUP BY a.src) x
            LEFT JOIN watchlist w ON w.account = x.src""", () -> {});

        run.assertKept();
        assertTrue(run.rows() < QueryEstimate.capped(Double.POSITIVE_INFINITY), "The estimate says nothing");
    }

    @Test
    void anOuterJoinOfTablesIsEstimatedExactly() {
        var sql = "SELECT a.id, b.id FROM t a LEFT JOIN t b ON b.id = a.dst WHERE a.cents < 5000";
        var run = FirstEstimate.of(spark, sql, () -> {});
        assertEquals(run.outcome().report().otherRows(), run.rows());
    }

    /** The block's rows are shuffled below the broadcast join, so that the sort can read them twice. */
    @Test
    void theShuffleForALaterSortIsNotChargedToTheJoins() {
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", "10m");
        spark.conf().set("spark.hypercube.workers", 1);
        var sql = """
            SELECT a.id, b.id, w.id FROM t a JOIN t b ON b.src = a.dst LEFT JOIN range(3) w ON w.id = a.id + b.id
            ORDER BY a.cents + b.cents""";
        var report = FirstEstimate.of(spark, sql, () -> spark.conf().set("spark.hypercube.workers", 2))
                .outcome()
                .report();
        assertTrue(report.otherRows() <= report.estimate().rowsAfterJoins(), report.fields()::toString);
    }

    @Test
    void aRangeOfWhichOnlyTheStartIsReadIsNotCounted() {
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", "10m");
        var sql =
                "SELECT a.id FROM range(1000000000000000) a LEFT JOIN range(3) b ON b.id < a.id WHERE a.id % 7 = 1 LIMIT 5";
        assertTrue(Outcome.of(spark, sql).report().estimate().isBound());
    }

    @Test
    void theRowsBeyondALimitAreNotMadeToBeCounted() {
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", "10m");
        var made = spark.sparkContext().longAccumulator();
        UDF1<Long, Boolean> isMade = value -> {
            made.add(1);
            return true;
        };
        spark.udf().register("is_made", isMade, DataTypes.BooleanType);
        var sql = """
            SELECT e.id, day, w.account FROM (SELECT id, explode(sequence(id, id + 99)) AS day FROM t) e
            LEFT JOIN watchlist w ON w.account < day WHERE is_made(day) LIMIT 5""";
        var run = FirstEstimate.of(spark, sql, () -> {});

        run.assertKept();
        assertTrue(made.sum() < 12_000 * 100, "Every row was made");
    }

    /** The join drops the one row whose array is too long to be made. An attempt to make it would leave no bound. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "sequence(1L, if(a.id = 0, 3000000000L, 3L))",
                "sequence(DATE '2020-01-01', date_add(DATE '2020-01-01', if(a.id = 0, 2147460000, 2)))",
                "transform(sequence(1L, if(a.id = 0, 3000000000L, 3L)), n -> n + a.id)",
                "filter(reverse(sequence(1L, if(a.id = 0, 3000000000L, 3L))), n -> n > 1)",
                "concat(sequence(1, if(a.id = 0, 2147483647, 3)), array(k.kind))",
                "array_repeat(a.id, if(a.id = 0, 2147483647, 3))"
            })
    void anArrayIsNotMadeToLearnItsLength(String array) {
        var sql = """
            SELECT count(*) FROM (SELECT a.id, explode(%s) FROM t a JOIN kinds k ON k.kind = a.id WHERE a.id < 200) e
            JOIN t b ON b.src = e.id""".formatted(array);
        var run = FirstEstimate.of(spark, sql, () -> {});

        run.assertKept();
        assertTrue(run.rows() < QueryEstimate.capped(Double.POSITIVE_INFINITY), "There is no bound");
    }

    @Test
    @KnownIssue(name = "unknown-input-has-no-bound", failsWith = "There is no bound")
    void theRowsOfAFunctionOverPartitionsHaveABound() {
        spark.range(100)
                .mapPartitions((MapPartitionsFunction<Long, Long>) ids -> ids, Encoders.LONG())
                .createOrReplaceTempView("made");
        var run = FirstEstimate.of(spark, "SELECT count(*) FROM made JOIN t ON t.src = made.value", () -> {});

        run.assertKept();
        assertTrue(run.rows() < QueryEstimate.capped(Double.POSITIVE_INFINITY), "There is no bound");
    }

    @Test
    void aRepeatedTextIsNotMadeForRowsThatAJoinDrops() {
        var made = spark.sparkContext().longAccumulator();
        UDF1<Long, Integer> spaces = id -> {
            made.add(1);
            return 3;
        };
        spark.udf().register("spaces", spaces, DataTypes.IntegerType);
        var sql = """
            SELECT count(*) FROM (SELECT a.id, explode(split(space(spaces(a.id)), ' ')) FROM t a JOIN range(5) k ON k.id = a.id) e
            JOIN t b ON b.src = e.id""";
        FirstEstimate.of(spark, sql, () -> {}).assertKept();
        assertTrue(made.sum() < 12_000, "It was made for every row");
    }

    /** The limit is reached in the first partition, so Spark never opens the second. */
    @Test
    void aCountThatFailsDoesNotFailTheQuery() {
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", "10m");
        var ids = spark.range(0, 100, 1, 2).toDF();
        var rows = ids.javaRDD()
                .mapPartitionsWithIndex(
                        (partition, own) -> {
                            if (partition > 0) throw new IllegalStateException("This partition cannot be opened");
                            return own;
                        },
                        false);
        spark.createDataFrame(rows, ids.schema()).createOrReplaceTempView("broken");
        try (var watch = Hypercube.watch(spark, estimate -> {})) {
            var sql = "SELECT a.id FROM broken a LEFT JOIN range(3) b ON b.id < a.id LIMIT 5";
            assertEquals(5, spark.sql(sql).collectAsList().size());
            assertTrue(watch.report().estimate().isBound());
        }
    }

    /** A cancellation ends a query's jobs a moment before it stops the query. Here only the jobs ever hear of it. */
    @Test
    void aCountThatIsCancelledGivesNoEstimate() {
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", "10m");
        var ids = spark.range(0, 1, 1, 1).toDF();
        var rows = ids.javaRDD().map(row -> {
            SparkContext.getOrCreate().cancelStage(TaskContext.get().stageId());
            Eventually.holds("the task is killed", TaskContext.get()::isInterrupted);
            return row;
        });
        spark.createDataFrame(rows, ids.schema()).createOrReplaceTempView("slow");
        var told = new CopyOnWriteArrayList<Long>();
        try (var watch = Hypercube.watch(spark, estimate -> told.add(estimate.rows()))) {
            var query = spark.sql("SELECT a.id FROM slow a LEFT JOIN range(3) b ON b.id < a.id");
            assertThrows(Exception.class, query::collectAsList);
        }
        assertEquals(List.of(), told);
    }

    private void assertKeptInABatch(String sql) {
        Hypercube.expect(spark.sql(sql));
        assertKept(sql);
    }

    private void assertKept(String sql) {
        FirstEstimate.of(spark, sql, () -> {}).assertKept();
    }
}
