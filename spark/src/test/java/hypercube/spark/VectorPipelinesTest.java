package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.fuzz.Snapshots;
import java.util.List;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reduced queries run on vector operators, among Spark's generated loops, and give what they give without them. */
@Tag("slow")
class VectorPipelinesTest {
    private static final String SHARES =
            "(SELECT payer, count_if(amount > 50) AS large, sum(amount) / count_if(amount > 50) AS share FROM pays GROUP BY payer)";

    private static SparkSession spark;

    private record Result(List<String> rows, String plan) {}

    @BeforeAll
    static void layOut() {
        spark = LocalSpark.session(GroupsInPlaceTest.SETTINGS);
        GroupsInPlaceTest.defineIn(spark);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT payer, sum(amount), max(payee) FROM " + GroupsInPlaceTest.BOTH + " GROUP BY payer",
                "SELECT payer, count(DISTINCT payee), count(DISTINCT amount) FROM pays GROUP BY payer",
                "SELECT payer, sum(amount) AS total FROM pays GROUP BY payer ORDER BY total DESC, payer LIMIT 7 OFFSET 2",
                "SELECT payer FROM pays GROUP BY payer HAVING sum(amount) > (SELECT max(rate) FROM rates)",
                "SELECT n, count(*) FROM (SELECT count(*) AS n FROM pays GROUP BY payer) GROUP BY n",
                "SELECT count(*) FROM (SELECT row_number() OVER (PARTITION BY payer ORDER BY id) AS n FROM pays LIMIT 9) WHERE n > 0"
            })
    void givesSparksRows(String query) {
        assertSameRows(query);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT payer, share FROM " + SHARES + " WHERE large > 0",
                "SELECT * FROM " + SHARES + " WHERE large > 0 AND share > 90",
                "SELECT nullif(large, 0) * share FROM " + SHARES + " WHERE large <> 3",
                "SELECT latest * code FROM (SELECT max(id) FILTER (WHERE amount > 50) AS latest, int(if(max(amount) > 50, '1', payer)) AS code, count(*) AS n FROM pays GROUP BY payer) WHERE n <> 3",
                "SELECT /*+ BROADCAST(rates) */ payer, share FROM " + SHARES
                        + " LEFT SEMI JOIN rates ON large = rate + 1"
            })
    void raisesNoErrorOfARowThatIsDroppedLater(String query) {
        assertSameRows(query);
    }

    /** A shard mixes the rows of NULL with those of 0, and here they are too few to be a heavy key. */
    @ParameterizedTest
    @ValueSource(strings = {"BIGINT", "STRING"})
    void groupsShardsAStretchAtATime(String type) {
        String rows = """
                SELECT CAST(CASE id %% 40 WHEN 0 THEN 0 WHEN 1 THEN NULL ELSE hash(id) %% 3000 END AS %s) AS owner, id %% 3 AS kind
                FROM range(60000)""";
        Snapshots.hold(spark.sql(rows.formatted(type)), 2).createOrReplaceTempView("owned_" + type);
        Hypercube.expect(spark.sql("SELECT * FROM owned_%1$s a JOIN owned_%1$s b USING (owner)".formatted(type)));
        String plan = assertSameRows(
                "SELECT owner, count(*), count(DISTINCT kind) FROM owned_%s GROUP BY owner".formatted(type));
        assertFalse(plan.contains("Exchange"), plan);
        for (String copying : List.of(
                "count(DISTINCT kind), count(DISTINCT kind %% 2), sum(kind), sort_array(collect_list(kind)) FROM owned_%s GROUP BY owner",
                "count(DISTINCT kind), count(DISTINCT kind + 1) FILTER (WHERE kind > 0) FROM owned_%s GROUP BY owner",
                "kind, count(*), count(DISTINCT kind %% 2) FROM owned_%s GROUP BY owner, ROLLUP (kind)",
                "kind, collect_list(kind), rank() OVER (PARTITION BY owner ORDER BY kind) FROM owned_%s GROUP BY kind, owner")) {
            assertSameRows("SELECT owner, " + copying.formatted(type));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, lag(amount) OVER (PARTITION BY payer ORDER BY at, id) FROM pays",
                "SELECT id, rank() OVER (PARTITION BY amount, payer ORDER BY at DESC), sum(id) OVER (PARTITION BY payer) FROM pays",
                "SELECT * FROM (SELECT id, row_number() OVER (PARTITION BY payee ORDER BY amount, id) AS n FROM pays) WHERE n < 3",
                "SELECT payer, max(payee), max(n) FROM (SELECT *, count(*) OVER (PARTITION BY payer ORDER BY id) AS n FROM pays) GROUP BY payer",
                "SELECT id, collect_list(id) OVER (PARTITION BY payer ORDER BY id ROWS 2 PRECEDING) FROM pays"
            })
    void sortsAWindowsRowsWithinEachKey(String query) {
        String plan = finalPart(assertSameRows(query));
        assertTrue(plan.contains("KeySort"), plan);
        assertFalse(plan.contains("Exchange"), plan);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, size(collect_set(payee) OVER (PARTITION BY payer ORDER BY id RANGE 900 PRECEDING)) FROM pays",
                "SELECT id, size(collect_set(amount) OVER (ORDER BY id ROWS BETWEEN 9 PRECEDING AND 2 PRECEDING)) FROM pays",
                "SELECT id, size(collect_set(id DIV 2) OVER (PARTITION BY id % 2 ORDER BY id ROWS 3 PRECEDING)) FROM range(60000)",
                "SELECT id FROM (SELECT id, size(collect_set(payee) OVER (PARTITION BY payer)) AS n FROM pays) WHERE n > 3"
            })
    void countsASetWithoutListingIt(String query) {
        String plan = assertSameRows(query);
        assertFalse(plan.contains("collect_set giving"), plan);
    }

    @Test
    void aListLeavesOnlyItselfToSpark() {
        String frame = "OVER (PARTITION BY payer ORDER BY id ROWS 2 PRECEDING)";
        String plan = finalPart(assertSameRows(
                "SELECT id, sort_array(c), size(c), total FROM (SELECT id, collect_set(payee) %1$s AS c, sum(amount) %1$s AS total FROM pays)"
                        .formatted(frame)));
        assertTrue(plan.matches("(?s).*Window \\[collect_set.*VectorPipeline.*Window \\[sum.*"), plan);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ROWS 30 PRECEDING",
                "RANGE BETWEEN 9 PRECEDING AND 5 PRECEDING",
                "ROWS BETWEEN UNBOUNDED PRECEDING AND 2 FOLLOWING"
            })
    void slidesAPercentile(String frame) {
        String plan = assertSameRows("""
                SELECT id, percentile(x, 0.5) OVER w, percentile(x / 7, 0.31) OVER w, percentile(x, 1) OVER w,
                  percentile(CAST(x * 0.37 AS DECIMAL(12, 2)), 0.9) OVER w, percentile(if(x = 9, double('NaN'), x), 0.97) OVER w
                FROM (SELECT id, nullif(hash(id) %% 50, 3) AS x FROM pays WHERE id < 2500)
                WINDOW w AS (PARTITION BY id %% 3 ORDER BY id %s)""".formatted(frame));
        assertFalse(plan.contains("percentile giving"), plan);
    }

    /** These sums are exact in doubles, in any order. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "id ROWS 1100 PRECEDING",
                "id DIV 4 RANGE BETWEEN 700 PRECEDING AND 30 FOLLOWING",
                "id ROWS BETWEEN 3 FOLLOWING AND UNBOUNDED FOLLOWING"
            })
    void addsUpALongSlidingFrameOfDoubles(String frame) {
        assertSameRows("""
                SELECT id, sum(x) OVER w, avg(x) OVER w, round(stddev(x) OVER w, 4), var_pop(0.1d) OVER w
                FROM (SELECT id, nullif(hash(id) %% 50, 3) / 4 AS x FROM range(7000))
                WINDOW w AS (PARTITION BY id %% 2 ORDER BY %s)""".formatted(frame));
    }

    /** Each whole frame has every value of the cycle equally often, so all have one total. Added in any order, they would not. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            sum;     1e17, 1, 1, -1e17;                       550.0
            sum;     1.7e308, 1.7e308, -1.7e308, -1.7e308, 1; 220.0
            sum;     1e308, 1e308, 1, 1;                      Infinity
            sum;     1e300, 4.9e-324, -1e300, 0;              1.36E-321
            sum;     double('inf'), double('-inf');           NaN
            avg;     -1e17, -3, NULL, 1e17;                   -1.0
            var_pop; 1e15, 1e15 + 1, 1e15 + 2, 1e15 + 7;      7.25
            var_pop; 1e200, -1e200;                           Infinity
            var_pop; double('inf'), 1;                        NaN
            """)
    void aLongSlidingFrameOfDoublesIsRoundedOnce(String function, String cycle, double total) {
        spark.conf().set("spark.hypercube.vector", true);
        List<Row> totals = spark.sql("""
                SELECT DISTINCT total FROM (
                  SELECT id, %s(cycle[int(id %% size(cycle))]) OVER (ORDER BY id ROWS 1099 PRECEDING) AS total
                  FROM (SELECT id, array(%s) AS cycle FROM range(4000)))
                WHERE id >= 1100""".formatted(function, cycle)).collectAsList();
        assertEquals(
                List.of(total), totals.stream().map(row -> row.getDouble(0)).toList());
    }

    /** Whole numbers add up exactly in any order. The frames' lengths cross the limit of 1,024 rows in both directions. */
    @Test
    void aFrameThatIsLongAtTimesForgetsAnInfinityThatHasLeftIt() {
        assertSameRows("""
                SELECT id, sum(x) OVER w, round(var_pop(x) OVER w, 4)
                FROM (SELECT id, id + int(900 * sin(id / 1000)) AS at, if(id = 2500, double('inf'), hash(id) % 50) AS x FROM range(9000))
                WINDOW w AS (ORDER BY at RANGE 800 PRECEDING)""");
    }

    @Test
    void keepsAnOrderThatAWindowsSortHadGiven() {
        spark.conf().set("spark.hypercube.vector", true);
        List<Row> rows = spark.sql("""
                        SELECT payer, id, count(*) OVER (PARTITION BY payer ORDER BY id) AS n FROM pays SORT BY payer, id""")
                .selectExpr("spark_partition_id()", "coalesce(payer, '')")
                .collectAsList();
        for (int at = 1; at < rows.size(); at++) {
            Row before = rows.get(at - 1);
            Row row = rows.get(at);
            assertTrue(before.getInt(0) != row.getInt(0) || before.getString(1).compareTo(row.getString(1)) <= 0);
        }
    }

    /** The one side lies by the join's key, with NULL and a heavy key among them. The other does too, or is sent to it. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            0; (SELECT payee AS who, count(*) FROM outs GROUP BY payee)
            1; (SELECT nullif(if(id % 50 = 0, 'hub', 'a' || id), 'a7') AS who FROM range(999))
            1; (SELECT 'a' || floor(sum(id * 1d)) AS who FROM range(0, 999, 1, 1) GROUP BY id)
            """)
    void joinsWhereOneSideLies(int exchangesToShards, String other) {
        String plan = finalPart(assertSameRows(
                "SELECT * FROM (SELECT payer, count(*) FROM pays GROUP BY payer) FULL JOIN %s ON payer = who"
                        .formatted(other)));
        assertEquals(exchangesToShards, plan.split("Exchange shardpartitioning", -1).length - 1, plan);
        assertFalse(plan.contains("Exchange hashpartitioning(payer"), plan);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT n, total, count(*), max(payer) FROM (SELECT payer, count(*) AS n, sum(amount) * 1e20BD AS total FROM pays GROUP BY payer) GROUP BY n, total",
                "SELECT n, max(array(payer)), count(*) FROM (SELECT payer, count(*) AS n FROM pays GROUP BY payer UNION ALL SELECT 'x', id FROM range(5)) GROUP BY n",
                "SELECT n, rank() OVER (PARTITION BY n * 1d ORDER BY payer) FROM (SELECT payer, count(*) AS n FROM pays GROUP BY payer)",
                "SELECT count(*), sum(id) FROM (SELECT id, rank() OVER (PARTITION BY id % 99 ORDER BY id DIV 300) AS n FROM range(0, 150000, 1, 2)) WHERE n < 3",
                "SELECT count(*), sum(id) FROM (SELECT id, row_number() OVER (PARTITION BY id % 70000 ORDER BY -id) AS n FROM range(0, 300000, 1, 2)) WHERE n < 2",
                "SELECT id % 3, median(hash(id) % 999), percentile(id % 77 / 7, 0.31) FROM range(0, 1200000, 1, 2) GROUP BY 1",
                "SELECT count(*) FROM (SELECT payer FROM pays GROUP BY payer LIMIT 500 OFFSET 30)"
            })
    void exchangesWords(String query) {
        String plan = assertSameRows(query);
        assertTrue(plan.contains("WordExchange"), plan);
    }

    @Test
    void readsAnExchangeOfWordsTwiceInAPlanThatIsNotAdaptive() {
        spark.conf().set("spark.sql.adaptive.enabled", false);
        try {
            String plan = assertSameRows("""
                    WITH sizes AS (SELECT id % 9 AS k, count(*) AS n FROM pays GROUP BY 1)
                    SELECT * FROM sizes a FULL JOIN sizes b ON a.k = b.k AND a.n < b.n + b.k""");
            assertTrue(plan.contains("ReusedExchange"), plan);
        } finally {
            spark.conf().unset("spark.sql.adaptive.enabled");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"payer", "id % 90"})
    void sortsASmallResultInOneTask(String key) {
        spark.conf().set("spark.hypercube.vector", true);
        var frame = spark.sql("SELECT count(*) AS n, max(payee) FROM pays GROUP BY %s ORDER BY n".formatted(key));
        List<Long> counts =
                frame.collectAsList().stream().map(row -> row.getLong(0)).toList();
        assertEquals(counts.stream().sorted().toList(), counts);
        assertEquals(6000, counts.stream().mapToLong(count -> count).sum());
        String plan = frame.queryExecution().executedPlan().toString().split("== Initial Plan ==")[0];
        assertFalse(plan.contains("rangepartitioning") || plan.contains("SortAggregate"), plan);
    }

    /** With this setting, which is on in plain Spark, no exchange follows a union of branches that are partitioned alike. */
    @ParameterizedTest
    @ValueSource(strings = {"id % 9", "1"})
    void aUnionKeepsThePartitioningThatSparkReliesOn(String key) {
        String setting = "spark.sql.unionOutputPartitioning";
        String before = spark.conf().get(setting);
        spark.conf().set(setting, true);
        try {
            String branch = key.equals("1")
                    ? "SELECT 1 AS k, count(*) AS n FROM pays WHERE %s"
                    : "SELECT id %% 9 AS k, count(*) AS n FROM pays WHERE %s GROUP BY 1";
            assertSameRows("SELECT k, sum(n) FROM (%s UNION ALL %s) GROUP BY k"
                    .formatted(branch.formatted("amount < 50"), branch.formatted("amount > 20")));
        } finally {
            spark.conf().set(setting, before);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aHugeConstantHasNoVariance(boolean withVectors) {
        String query = "SELECT DISTINCT var_pop(1e200 + id), covar_pop(1e200 + id, 1e200) FROM pays GROUP BY id % 7";
        assertEquals(List.of("[0.0,0.0]"), run(query, withVectors).rows());
    }

    /** An array is compared as the row of its fields is, and no rule takes it apart. */
    @Test
    void countsDistinctRowsByTheirFields() {
        String query =
                "SELECT id %% 5, count(DISTINCT %s(nullif(id %% 3, 1), nullif(id %% 4, 2), id %% 2)) FROM pays GROUP BY 1";
        Result byFields = run(query.formatted(""), true);
        assertEquals(run(query.formatted("array"), false).rows(), byFields.rows());
        assertFalse(byFields.plan().contains("only Spark can compare"), byFields::plan);
    }

    @Test
    void raisesTheErrorOfARowThatIsKept() {
        var failure = assertThrows(Exception.class, () -> run("SELECT * FROM " + SHARES, true));
        assertTrue(failure.getMessage().contains("DIVIDE_BY_ZERO"), failure::getMessage);
    }

    @Test
    void thePlanSaysWhyAnOperatorStaysSparks() {
        String plan = assertSameRows(
                "SELECT m, count(*) FROM (SELECT approx_count_distinct(amount) AS m FROM pays GROUP BY payer) GROUP BY m");
        assertTrue(plan.contains("has no vector aggregate"), plan);
    }

    @Test
    void andSoDoesTheReport() {
        try (var watch = Hypercube.watch(spark, estimate -> {})) {
            run(
                    "SELECT n, hll_sketch_agg(payer) FROM (SELECT payer, count(*) AS n FROM pays GROUP BY payer) GROUP BY n",
                    true);
            var operators = watch.report().operators();
            assertTrue(operators.vectorOperators() > 0, operators::toString);
            assertEquals(
                    List.of("ObjectHashAggregate: hll_sketch_agg giving BINARY has no vector aggregate"),
                    operators.rowOperators());
        }
    }

    private static String assertSameRows(String query) {
        Result expected = run(query, false);
        Result actual = run(query, true);
        assertFalse(expected.plan().contains("VectorPipeline"), expected::plan);
        assertTrue(actual.plan().contains("VectorPipeline"), actual::plan);
        assertEquals(expected.rows(), actual.rows());
        return actual.plan();
    }

    private static String finalPart(String adaptivePlan) {
        return adaptivePlan.substring(adaptivePlan.indexOf("ReducedQuery")).split("== Initial Plan ==")[0];
    }

    private static Result run(String query, boolean withVectors) {
        spark.conf().set("spark.hypercube.vector", withVectors);
        var frame = spark.sql(query);
        List<String> rows =
                frame.collectAsList().stream().map(Row::toString).sorted().toList();
        return new Result(rows, frame.queryExecution().executedPlan().toString());
    }
}
