package hypercube.spark;

import static org.apache.spark.sql.functions.udf;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.execution.CommandExecutionMode;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What lies around a block of joins, or in a query that has none, keeps the order, filters and errors that Spark gives it. */
@Tag("slow")
@Timeout(300)
class AroundTheJoinTest {
    /** How often the function {@code seen} has been called. */
    private static final AtomicLong CALLS = new AtomicLong();

    /** The same rows, without a block and from one. */
    private static final String TRANSFERS = "transfers";

    private static final String JOINED = "(SELECT t.* FROM transfers t JOIN accounts a ON a.account_id = t.src)";

    private SparkSession spark;

    @BeforeEach
    void openTables() throws IOException {
        spark = Tidemark.session(Map.of());
        UDF1<Long, Long> seen = value -> {
            CALLS.incrementAndGet();
            return value;
        };
        spark.udf().register("seen", udf(seen, DataTypes.LongType));
        CALLS.set(0);
    }

    /** Only a cluster shows the wrong rows, and only in some runs, so the plan must have the top-N that prevents them. */
    @ParameterizedTest
    @ValueSource(strings = {TRANSFERS, JOINED})
    void aWithThatIsReadTwiceKeepsItsOrder(String transfers) {
        var query = """
                WITH ranked AS (SELECT src, count(*) n, stddev(amount) sd FROM %s GROUP BY src ORDER BY n DESC, src)
                SELECT src, n, sd > (SELECT avg(sd) FROM ranked) FROM ranked LIMIT 3""".formatted(transfers);
        assertEquals(Outcome.pairwise(spark, query), Answer.of(spark.sql(query)));
        assertTrue(plan(query).contains("TakeOrderedAndProject(limit=3"), plan(query));
    }

    @ParameterizedTest
    @ValueSource(strings = {TRANSFERS, JOINED})
    void aReadersRandomFilterIsAppliedOnce(String transfers) {
        assertIsATenthOfTheTransfers("""
                WITH s AS (SELECT *, row_number() OVER (PARTITION BY src ORDER BY ts, transfer_id) rn FROM %s)
                SELECT count(*) FROM (SELECT * FROM s WHERE rand() < 0.1) a LEFT JOIN s b ON b.src = a.dst AND b.rn = 1""".formatted(transfers));
    }

    @Test
    void soItIsWhereAViewNumbersABlocksRows() {
        spark.sql("CREATE TEMP VIEW numbered AS SELECT *, monotonically_increasing_id() AS n FROM " + JOINED);
        assertIsATenthOfTheTransfers("""
                SELECT count(*) FROM (SELECT * FROM numbered WHERE rand() < 0.1) a
                LEFT JOIN (SELECT * FROM numbered WHERE channel = 'none') b ON b.src = a.dst""");
    }

    @ParameterizedTest
    @ValueSource(strings = {"accounts", "(SELECT a.* FROM accounts a JOIN accounts b USING (account_id))"})
    void aColumnOfAWithIsNotComputedForRowsThatItsReaderFiltersOut(String accounts) {
        assertAnswersAsSparkDoes("""
                WITH s AS (
                  SELECT country, avg(risk_score) r, count(*) / count_if(risk_score > 98) per, count_if(risk_score > 98) hi
                  FROM %s GROUP BY country)
                SELECT country, per FROM s WHERE hi > 0 AND r > (SELECT avg(r) FROM s) - 1""".formatted(accounts));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT transfer_id FROM ranked t WHERE src = %s AND rn <= 3"
                        + " AND EXISTS (SELECT 1 FROM range(9) r WHERE r.id < t.dst HAVING count(*) > 1)",
                "SELECT transfer_id, (SELECT count(*) FROM range(9) r WHERE r.id < t.dst) FROM ranked t"
                        + " WHERE src = %s AND rn <= 3",
                "SELECT transfer_id, (SELECT count(*) FROM range(9) r WHERE r.id < t.dst)"
                        + " FROM ranked t JOIN accounts ON account_id = src WHERE account_id = %s AND rn <= 3",
                "SELECT transfer_id FROM ranked t JOIN accounts ON account_id = src WHERE account_id = %s AND rn <= 3"
                        + " AND EXISTS (SELECT 1 FROM range(9) r WHERE r.id < t.dst + risk_score HAVING count(*) > 1)"
            })
    void aFilterReachesTheOuterRowsOfACorrelatedSubquery(String reader) {
        assertReadsOneAccountOnly(
                "WITH ranked AS (SELECT *, row_number() OVER (PARTITION BY src ORDER BY seen(transfer_id)) rn FROM transfers) "
                        + reader);
    }

    @ParameterizedTest
    @ValueSource(strings = {TRANSFERS, JOINED})
    void aFilterReachesAWithThatAnotherReaderCounts(String transfers) {
        assertReadsOneAccountOnly("""
                WITH s AS (SELECT *, lag(amount) OVER (PARTITION BY src ORDER BY seen(transfer_id)) previous FROM %s)
                SELECT transfer_id, previous, (SELECT count(*) FROM s) FROM s WHERE src = %%s""".formatted(transfers));
    }

    /** Each has a part that would be stored, sorted or rewritten beside a block. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM hinted p LEFT JOIN hinted q USING (n)",
                "WITH s AS (SELECT src, rand(1) r FROM transfers) SELECT * FROM s p LEFT JOIN s q USING (r)",
                "WITH s AS (SELECT src FROM transfers LIMIT 9) SELECT * FROM s UNION ALL SELECT * FROM s",
                "SELECT * FROM (SELECT * FROM accounts LIMIT 9) a"
                        + " WHERE EXISTS (SELECT 1 FROM range(9) r WHERE r.id < a.risk_score HAVING count(*) > 1)",
                "SELECT /*+ REPARTITION(3, r) */ * FROM (SELECT src, rand(1) r FROM transfers GROUP BY src)",
                "SELECT input_file_name() FROM transfers JOIN range(9) ON id = src"
            })
    void aQueryWithoutABlockHasSparksOwnPlan(String query) {
        spark.sql("CREATE TEMP VIEW hinted AS SELECT /*+ BROADCAST(a) */ src, monotonically_increasing_id() AS n"
                + " FROM transfers JOIN accounts a ON account_id = src");
        var analysed = spark.sql(query).queryExecution().analyzed();
        var plans = Stream.of(LocalSpark.stockSession(spark), LocalSpark.sessionWithoutFixes(spark))
                .map(session -> session.sessionState().executePlan(analysed, CommandExecutionMode.SKIP()))
                .map(planned ->
                        (planned.optimizedPlan() + "\n" + planned.executedPlan()).replaceAll("(#|id=)\\d+", "$1"))
                .toList();
        assertEquals(plans.get(0), plans.get(1));
    }

    /** Spark copies the subquery across the equality. */
    @ParameterizedTest
    @ValueSource(strings = {"avg(src)", "sum(CAST(amount AS DOUBLE))", "stddev(amount)"})
    void aFloatingSumIsNoReasonToStoreASubquery(String sum) {
        var query = "SELECT count(*) FROM transfers JOIN accounts ON account_id = src"
                + " WHERE src < (SELECT %s FROM transfers)".formatted(sum);
        assertFalse(plan(query).contains("Materialized"), plan(query));
        assertAnswersAsSparkDoes(query);
    }

    /** The block meets the error, so does Spark's join in its place, and so does the whole query when left to Spark. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 4, 6})
    void aRealErrorIsMetThreeTimesAtMostHoweverManyBlocksLieAboveIt(int blocks) {
        var rows = "SELECT 1 DIV seen(id) AS id FROM range(0, 1, 1, 1)";
        for (int level = 0; level < blocks; level++) {
            rows = "SELECT max(a.id + b.id) AS id FROM (%s) a JOIN range(9) b ON b.id = a.id GROUP BY b.id %% 2"
                    .formatted(rows);
        }
        var query = spark.sql(rows);
        var failure = assertThrows(Exception.class, query::collectAsList);
        assertTrue(failure.getMessage().contains("DIVIDE_BY_ZERO"), failure::toString);
        assertTrue(CALLS.get() <= 3, CALLS + " attempts");
    }

    @Test
    void anErrorThatOnlyABlockMeetsLeavesTheBlocksAboveItInTheCube() {
        var outcome = Outcome.of(spark, """
                SELECT count(*) FROM range(99) top JOIN (
                  SELECT DISTINCT c.id FROM range(3) a JOIN range(1, 3) b ON b.id + 1 = a.id + 1 JOIN range(9) c ON c.id = 4 DIV a.id
                ) USING (id)""");
        assertEquals("2", outcome.answer().rows().get(0));
        assertEquals(1, outcome.fallbacks().size(), outcome.fallbacks()::toString);
    }

    /** Spark gives each reader its own copy of the VALUES, and on a cluster each LIMIT could keep other rows. */
    @Test
    void equalLimitsOverValuesAreComputedOnce() {
        var query = """
                WITH top AS (SELECT id FROM VALUES (1, 0, 7), (2, 0, 7), (3, 0, 7) t(id, tie, unread) ORDER BY tie LIMIT 2)
                SELECT * FROM top a JOIN top b USING (id)""";
        var optimised = spark.sql(query).queryExecution().optimizedPlan().toString();
        assertTrue(optimised.contains("computed once"), optimised);
    }

    private String plan(String query) {
        return spark.sql(query).queryExecution().executedPlan().toString();
    }

    private void assertAnswersAsSparkDoes(String query) {
        var expected = Outcome.pairwise(spark, query);
        assertFalse(expected.rows().isEmpty());
        CALLS.set(0);
        Outcome.of(spark, query).assertAnswer(expected);
    }

    private void assertIsATenthOfTheTransfers(String count) {
        assertEquals(0.1 * Tidemark.TRANSFERS, spark.sql(count).first().getLong(0), 0.01 * Tidemark.TRANSFERS);
    }

    /** @param query has a place for the account */
    private void assertReadsOneAccountOnly(String query) {
        var account = spark.sql("SELECT min(src) FROM (SELECT src FROM transfers GROUP BY src HAVING count(*) = 9)");
        assertAnswersAsSparkDoes(query.formatted(account.first().get(0)));
        assertTrue(CALLS.get() < 100, CALLS + " rows were read");
    }
}
