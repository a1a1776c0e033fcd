package hypercube.spark;

import static org.apache.spark.sql.functions.col;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.apache.spark.api.java.function.MapFunction;
import org.apache.spark.api.java.function.MapGroupsFunction;
import org.apache.spark.api.java.function.MapPartitionsFunction;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF0;
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec;
import org.apache.spark.sql.execution.joins.BroadcastNestedLoopJoinExec;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.hypercube.ChecksummedShuffleExec;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The cases of docs/reference/spark-fixes.md that depend on the plan. Once Spark plans one alike, its fix goes. */
@Tag("slow")
class SparkFixesTest {
    private final SparkSession fixed = LocalSpark.session();
    private final SparkSession disabled =
            LocalSpark.session(Map.of("spark.hypercube.enabled", false, "spark.hypercube.fixes", false));
    private final SparkSession pairwise = LocalSpark.session(Map.of("spark.hypercube.enabled", false));
    private final SparkSession stock = LocalSpark.stockSession(fixed);

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            0.6000000000000001 | 0.6; SELECT x + y + z, z + y + x FROM (SELECT /*+ REPARTITION(1) */ * FROM VALUES (0.1D, 0.2D, 0.3D) AS t(x, y, z))
            1 | 2;                    SELECT t.id, l.id FROM range(1, 2) t, LATERAL (SELECT u.id FROM range(9) u WHERE u.id = t.id * 2 ORDER BY u.id LIMIT 1) l
            11;                       SELECT count(*) FROM range(1, 4) t, LATERAL (SELECT a.id FROM range(2) a FULL JOIN range(2) b ON a.id = b.id AND a.id = t.id) l
            7;                        SELECT sum((SELECT count(*) FROM range(2) a FULL JOIN (SELECT id FROM range(9) ORDER BY id LIMIT 2) b ON a.id = b.id AND b.id >= t.id)) FROM range(1, 3) t
            2;                        SELECT id FROM range(1, 3) t WHERE EXISTS (SELECT 1 FROM range(1, 2) a FULL JOIN range(1, 2) b ON b.id = t.id WHERE a.id IS NULL)
            8 | 8;                    SELECT id, (SELECT max(b.id) FROM range(9) b WHERE b.id = a.id) FROM (SELECT id FROM range(9) ORDER BY id DESC LIMIT 1) a
            7;                        SELECT count(*) FROM (SELECT 1 FROM range(5) a FULL JOIN (SELECT id FROM range(3000000) WHERE id % 7 > 0 ORDER BY hash(id) LIMIT 24 OFFSET 2) b USING (id) LIMIT 7)
            199999 | true;            SELECT id, id % 9 BETWEEN 1 AND 2 FROM (SELECT id FROM range(0, 200000, 1, 16) ORDER BY -id LIMIT 1)
            """)
    void changesThePlanAndMendsTheAnswerUnlessDisabled(String row, String query) {
        assertEquals(row, String.join("\n", Answer.of(fixed.sql(query)).rows()));
        assertEquals(row, String.join("\n", Answer.of(pairwise.sql(query)).rows()));
        assertNotEquals(plan(stock, query), plan(fixed, query));
        assertNotEquals(plan(stock, query), plan(pairwise, query));
        assertEquals(plan(stock, query), plan(disabled, query));
    }

    /** Both alerts are of one account, whose first two payments were sent and paid in the countries 1 and 2. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT z.id FROM (%s) z WHERE z.sent = a.country AND z.paid = a.country ORDER BY z.id LIMIT 1",
                "SELECT z.id FROM (%s) z WHERE z.sent >= a.country ORDER BY z.id LIMIT 1",
                "SELECT id - 10 AS id FROM (SELECT * FROM payments WHERE a.account > 0 ORDER BY id DESC LIMIT 2)"
                        + " WHERE sent = a.country + 1",
                "WITH w AS (SELECT * FROM payments WHERE sent = a.country + 0) SELECT id FROM w ORDER BY id LIMIT 1",
                "SELECT min(z.id) AS id FROM (%s) z WHERE z.sent >= a.country",
                "SELECT z.id - 20 + 10 * a.country AS id FROM (%s OFFSET 1) z WHERE z.id = 20",
                "SELECT p.id * a.country AS id FROM payments p WHERE p.account = a.account ORDER BY p.sent LIMIT 1",
                "SELECT 10 * z.paid AS id FROM (SELECT * FROM payments p WHERE p.sent >= a.country - 5) z"
                        + " WHERE z.paid = a.country ORDER BY z.id LIMIT 1"
            })
    void aCorrelatedLimitCountsTheRowsOfItsOwnOuterRow(String subquery) {
        var firstTwo = "SELECT * FROM payments p WHERE p.account = a.account ORDER BY p.id LIMIT 2";
        var query = """
                WITH alerts AS (SELECT * FROM (VALUES (7, 1), (7, 2)) v(account, country)),
                     payments AS (SELECT * FROM (VALUES (10, 7, 1, 1), (20, 7, 2, 2), (30, 7, 3, 3)) v(id, account, sent, paid))
                SELECT a.country, l.id FROM alerts a, LATERAL (%s) l""".formatted(subquery.formatted(firstTwo));
        for (var session : List.of(fixed, pairwise)) {
            assertEquals(
                    new Answer(List.of("1 | 10", "2 | 20")),
                    Answer.of(session.sql(query)).sorted());
        }
    }

    /** A map task that runs again may get its rows in another order, as these two plans do. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, rand(1) AS drawn FROM %s",
                "SELECT m, rand(1) AS drawn FROM (SELECT /*+ REPARTITION(1) */ map(1, id) AS m FROM %s)",
                "SELECT z, rand(1) AS drawn FROM (SELECT /*+ REPARTITION(1) */ (id - 5) * 0D AS z FROM %s)",
                "SELECT id, monotonically_increasing_id() AS drawn FROM %s",
                "SELECT id, row_number() OVER (ORDER BY id %% 2) AS drawn FROM %s",
                "SELECT id, row_number() OVER (ORDER BY rand(1)) AS drawn FROM %s",
                "SELECT id AS drawn FROM %s TABLESAMPLE (50 PERCENT) REPEATABLE (1)",
                "SELECT id AS drawn FROM %s ORDER BY id %% 2 LIMIT 3"
            })
    void whatIsShuffledDoesNotDependOnTheOrderInWhichRowsArrive(String rows) {
        var answers = Stream.of("id", "19 - id")
                .map(order -> {
                    var arriving = "(SELECT /*+ REPARTITION(1) */ %s AS id FROM range(0, 20, 1, 1))".formatted(order);
                    var query = "SELECT /*+ REPARTITION(3, drawn) */ * FROM (%s)".formatted(rows.formatted(arriving));
                    return pairwise.sql(query).collectAsList().stream()
                            .map(Row::toString)
                            .sorted()
                            .toList();
                })
                .toList();
        assertEquals(answers.get(0), answers.get(1));
    }

    /** The function stands for an order of rows that changes with every reading. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT /*+ BROADCAST(b) */ count(*) = 200 AND count(DISTINCT b.id) = 200 FROM range(200) b LEFT JOIN chosen c ON c.id >= b.id AND c.id < b.id + 1",
                "SELECT /*+ BROADCAST(b) */ count(*) = 200 AND count(DISTINCT b.id) = 200 FROM chosen c FULL JOIN range(200) b ON c.id >= b.id AND c.id < b.id + 1",
                "SELECT /*+ SHUFFLE_REPLICATE_NL(b) */ count(*) = 3 * count(DISTINCT c.id) FROM chosen c, range(0, 3, 1, 3) b"
            })
    void aNestedLoopSeesOneChoiceOfItsInput(String query) {
        UDF0<Boolean> coin = () -> ThreadLocalRandom.current().nextBoolean();
        for (var session : List.of(fixed, pairwise)) {
            session.udf()
                    .register("coin", functions.udf(coin, DataTypes.BooleanType).asNondeterministic());
            var chosen = "WITH chosen AS (SELECT id FROM range(0, 200, 1, 2) WHERE coin()) ";
            assertEquals(new Answer(List.of("true")), Answer.of(session.sql(chosen + query)));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            true;  SELECT id FROM range(0, 99, 1, 2) LIMIT 9
            true;  SELECT id FROM range(0, 99, 1, 2) ORDER BY id % 2 LIMIT 9
            true;  SELECT any_value(id) AS id FROM range(0, 99, 1, 2) GROUP BY id % 7
            true;  SELECT row_number() OVER (PARTITION BY id % 7 ORDER BY id % 2) + id AS id FROM range(0, 99, 1, 2)
            true;  SELECT max(id) + rand() AS id FROM range(0, 99, 1, 2) GROUP BY id % 7
            false; SELECT max(id) AS id FROM range(0, 99, 1, 2) GROUP BY id % 7
            """)
    void forThatItShufflesAnInputThatChooses(boolean isShuffled, String input) {
        pairwise.conf().set("spark.sql.adaptive.enabled", false);
        var query = "SELECT /*+ BROADCAST(b) */ * FROM range(9) b LEFT JOIN (" + input + ") c ON c.id > b.id";
        var loop =
                pairwise.sql(query).queryExecution().executedPlan().find(BroadcastNestedLoopJoinExec.class::isInstance);
        assertEquals(isShuffled, ((BroadcastNestedLoopJoinExec) loop.get()).right() instanceof ShuffleExchangeExec);
    }

    /** A loss may fail a query whose shuffles have checksums, so an ordinary one must have none. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            true;  SELECT /*+ REPARTITION(3, id) */ * FROM (SELECT id FROM range(0, 99, 1, 2) LIMIT 9)
            true;  SELECT v, count(*) FROM (SELECT any_value(id) + 1 AS v FROM range(0, 99, 1, 2) GROUP BY id % 7) GROUP BY v
            true;  SELECT id % 7, sum(id / 3) AS total FROM range(0, 99, 1, 2) GROUP BY 1 ORDER BY total
            true;  SELECT DISTINCT * FROM (SELECT 1 UNION ALL SELECT explode(slice(collect_list(id), 1, 3)) FROM range(0, 99, 1, 2))
            true;  SELECT /*+ REPARTITION(3, k) */ * FROM (SELECT id % 7 AS k, sum(id / 3) FROM range(0, 99, 1, 2) GROUP BY k ORDER BY 2 LIMIT 3)
            true;  SELECT /*+ REPARTITION(11, k) */ k FROM (SELECT id % 7 AS k, sum(id / 3) AS total FROM range(0, 99, 1, 2) GROUP BY k) WHERE total > 1
            true;  SELECT k, page, ids[page] FROM (SELECT id % 7 AS k, collect_list(id) AS ids FROM range(0, 99, 1, 2) GROUP BY k) LATERAL VIEW explode(array(0, 1)) AS page ORDER BY k, page
            true;  SELECT id, sum(id / 3) OVER (PARTITION BY id % 7) FROM range(0, 99, 1, 2) ORDER BY id
            true;  SELECT /*+ MERGE(b) */ * FROM (SELECT max(id) AS id FROM range(0, 99, 1, 2) GROUP BY id % 50) LEFT JOIN range(0, 99, 1, 2) b USING (id) LIMIT 9
            true;  SELECT /*+ REPARTITION(11, spelt) */ name COLLATE UTF8_BINARY AS spelt FROM (SELECT DISTINCT char(id) COLLATE UTF8_LCASE AS name FROM range(65, 99, 1, 2))
            true;  SELECT /*+ REPARTITION(3) */ id, aes_encrypt(string(id), '0123456789abcdef') FROM range(0, 99, 1, 2)
            true;  WITH RECURSIVE r(n) AS (SELECT id FROM range(0, 200, 1, 2) UNION ALL SELECT n + 200 FROM r WHERE n < 200) SELECT /*+ REPARTITION(3) */ n, uuid() FROM r
            true;  WITH RECURSIVE r(n) AS (SELECT any_value(id) FROM range(0, 200, 1, 2) GROUP BY id % 150 UNION ALL SELECT n + 200 FROM r WHERE n < 200) SELECT /*+ REPARTITION(3) */ n FROM r
            false; WITH RECURSIVE r(n) AS (SELECT id FROM range(0, 200, 1, 2) UNION ALL SELECT n + 200 FROM r WHERE n < 200) SELECT /*+ REPARTITION(3) */ n FROM r
            false; SELECT DISTINCT char(id) COLLATE UTF8_LCASE FROM range(65, 99, 1, 2)
            false; SELECT count(*) FROM (SELECT id FROM range(0, 99, 1, 2) LIMIT 9)
            false; SELECT id % 7, sum(id / 3), count(DISTINCT id) FROM range(0, 99, 1, 2) GROUP BY 1
            false; SELECT id % 7 AS k, sum(id / 3) AS total FROM range(0, 99, 1, 2) GROUP BY k HAVING count(*) > 1 ORDER BY k + 1
            false; SELECT id % 7, sum(id / 3) FROM range(0, 99, 1, 2) WHERE id IN (SELECT id FROM range(0, 99, 1, 2) LIMIT 9) GROUP BY 1
            false; SELECT id % 7 AS k, sum(id / 3), any_value(id) FROM range(0, 99, 1, 2) GROUP BY k ORDER BY k
            false; SELECT id % 7, sum(id) AS total FROM range(0, 99, 1, 2) GROUP BY 1 ORDER BY total, rand()
            """)
    void onlyShufflesThatMayComeOutOtherwiseHaveChecksums(boolean hasChecksums, String query) {
        fixed.conf().set("spark.sql.adaptive.enabled", false);
        assertEquals(hasChecksums, hasChecksums(fixed.sql(query)));
    }

    /** A cache has one copy, and a partition that is lost is computed again. */
    @ParameterizedTest
    @CsvSource({"true, collect_list(id)", "false, max(id)"})
    void aShuffleOfCachedRowsHasChecksumsIfTheyMayComeOutOtherwise(boolean hasChecksums, String value) {
        fixed.conf().set("spark.sql.adaptive.enabled", false);
        var cached = fixed.sql("SELECT id %% 7 AS k, %s FROM range(0, 99, 1, 2) GROUP BY k".formatted(value))
                .cache();
        try {
            assertEquals(hasChecksums, hasChecksums(cached.repartition(11, cached.col("k"))));
        } finally {
            cached.unpersist();
        }
    }

    @Test
    void soHasOneOfWhatAUsersFunctionMakesOfEachGroup() {
        fixed.conf().set("spark.sql.adaptive.enabled", false);
        var firsts = fixed.range(0, 99, 1, 2)
                .groupByKey((MapFunction<Long, Long>) id -> id % 7, Encoders.LONG())
                .mapGroups((MapGroupsFunction<Long, Long, Long>) (key, ids) -> ids.next(), Encoders.LONG());
        assertTrue(hasChecksums(firsts.repartition(11, firsts.col("value"))));
    }

    @Test
    void orOfEachPartition() {
        fixed.conf().set("spark.sql.adaptive.enabled", false);
        var some =
                fixed.range(0, 99, 1, 2).mapPartitions((MapPartitionsFunction<Long, Long>) ids -> ids, Encoders.LONG());
        assertTrue(hasChecksums(some.repartition(11, some.col("value"))));
    }

    private static boolean hasChecksums(Dataset<?> query) {
        return query.queryExecution()
                .executedPlan()
                .exists(node -> node instanceof ShuffleExchangeExec exchange
                        && exchange.shuffleDependency().checksumMismatchFullRetryEnabled());
    }

    @Test
    void rowsThatHaveAnOrderAreNumberedInIt() {
        var query = """
                SELECT /*+ REPARTITION(3, n) */ * FROM (
                  SELECT name, monotonically_increasing_id() AS n FROM (SELECT 9 - id AS name FROM range(9) ORDER BY id * id LIMIT 2))""";
        assertEquals(
                new Answer(List.of("8 | 1", "9 | 0")),
                Answer.of(fixed.sql(query)).sorted());
    }

    /** The plan does not tell of these orders. No sort may spoil them, so the next shuffle has to keep its rows. */
    @ParameterizedTest
    @ValueSource(strings = {"coalesced", "cached", "an RDD"})
    void soAreRowsWhoseOrderIsHidden(String how) {
        fixed.conf().set("spark.sql.adaptive.enabled", false);
        fixed.conf().set("spark.sql.shuffle.partitions", 1);
        var sorted = fixed.sql("SELECT 2 - id AS name FROM range(0, 3, 1, 2) ORDER BY id * id");
        var rows = switch (how) {
            case "coalesced" -> sorted.coalesce(1);
            case "cached" -> sorted.cache();
            default -> fixed.createDataFrame(sorted.javaRDD(), sorted.schema());
        };
        try {
            var numbered = rows.selectExpr("name", "monotonically_increasing_id() AS n")
                    .repartition(3, col("n"));
            assertEquals(
                    new Answer(List.of("0 | 2", "1 | 1", "2 | 0")),
                    Answer.of(numbered).sorted());
            assertTrue(numbered.queryExecution().executedPlan().exists(ChecksummedShuffleExec.class::isInstance));
        } finally {
            rows.unpersist();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"parquet", ""})
    void twoListingsOfOneFolderShareNoResult(String firstApiSources, @TempDir Path folder) {
        fixed.conf().set("spark.sql.sources.useV1SourceList", firstApiSources);
        for (var view : List.of("earlier", "later")) {
            fixed.range(10).write().mode("append").parquet(folder.toString());
            fixed.read().parquet(folder.toString()).createOrReplaceTempView(view);
            fixed.table(view).count();
        }
        assertEquals(
                new Answer(List.of("10", "20")),
                Answer.of(fixed.sql("SELECT count(*) FROM earlier UNION ALL SELECT count(*) FROM later"))
                        .sorted());
        assertEquals(
                new Answer(List.of("10 | 20")),
                Answer.of(fixed.sql("SELECT (SELECT count(*) FROM earlier), (SELECT count(id) FROM later)")));
    }

    @Test
    void rowsThatComeInAFixedOrderAreNotSorted() {
        var query = "SELECT /*+ REPARTITION(3, drawn) */ * FROM (SELECT -id, rand(1) AS drawn FROM range(9))";
        assertEquals(plan(stock, query), plan(fixed, query));
    }

    @ParameterizedTest
    @CsvSource({"range(9), false", "range(9) JOIN range(9) USING (id), true"})
    void theJoinAloneKeepsTheOrderOnlyUnderALimitAboveIt(String rows, boolean isMended) {
        var query = "SELECT id, id %% 9 BETWEEN 1 AND 2 FROM (SELECT id FROM %s ORDER BY -id LIMIT 1)".formatted(rows);
        var plan = plan(LocalSpark.sessionWithoutFixes(fixed), query);
        assertEquals(isMended, plan.contains("TakeOrderedAndProject"), plan);
    }

    /** Without the ids, which are drawn anew each time. */
    private static String plan(SparkSession session, String query) {
        var execution = session.sql(query).queryExecution();
        return (execution.optimizedPlan() + "\n" + execution.executedPlan()).replaceAll("(#|id=|_expr_)\\d+", "$1");
    }
}
