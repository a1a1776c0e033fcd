package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.fuzz.Snapshots;
import hypercube.spark.logical.Repeatability;
import hypercube.spark.logical.SharedSubplan;
import hypercube.testing.KnownIssue;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Outside a batch, and with no join below it, a choice among a store's rows is made once for all its readers. */
@Tag("slow")
@Timeout(600)
class ChoicesFromTablesTest {
    private static final String TOP = "SELECT id, pad FROM acc ORDER BY risk DESC LIMIT 100";
    private static final String NUMBERED =
            "SELECT id, pad FROM (SELECT *, row_number() OVER (PARTITION BY id % 100 ORDER BY risk) AS n FROM acc) WHERE n = 1";
    private static SparkSession spark;

    @BeforeAll
    static void startExecutors() throws IOException {
        spark = LocalSpark.cluster(3, 2, 1024, Map.of());
        spark.conf().set("spark.sql.adaptive.coalescePartitions.enabled", false);
        Snapshots.hold(spark.sql("SELECT id, pmod(hash(id), 7) AS risk, 'p' || id AS pad FROM range(20000)"), 16)
                .createOrReplaceTempView("acc");
    }

    @AfterAll
    static void stopExecutors() {
        spark.stop();
    }

    /** The readers want different columns, so Spark would reuse no exchange. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                TOP,
                NUMBERED,
                "SELECT id, pad FROM acc LIMIT 100",
                "SELECT id, pad FROM acc ORDER BY risk OFFSET 19900",
                "SELECT id, max(pad) AS pad FROM acc GROUP BY id ORDER BY count(*) LIMIT 100",
                "SELECT max_by(id, risk) AS id, max_by(pad, risk) AS pad FROM acc GROUP BY id % 100",
                "SELECT l.* FROM range(5) r, LATERAL (SELECT id, pad FROM acc WHERE risk = r.id LIMIT 20) l"
            })
    void allReadersGetTheSameRows(String choice) {
        spark.sql(choice).createOrReplaceTempView("chosen");
        var readers = List.of(
                "SELECT count(*) FROM chosen WHERE pad IN (SELECT 'p' || id FROM chosen)",
                "SELECT count(*) FROM chosen a JOIN chosen b ON b.pad = 'p' || a.id",
                "SELECT count(DISTINCT pad) FROM (SELECT pad FROM chosen UNION ALL SELECT 'p' || id FROM chosen)");
        for (var reader : readers) {
            assertChoosesOnce(reader, "100");
        }
        assertChoosesOnce("WITH chosen AS (%s) %s".formatted(choice, readers.get(0)), "100");
    }

    /** Spark itself computes a WITH once if it draws, but not a view. */
    @ParameterizedTest
    @ValueSource(strings = {"SELECT id, pad, uuid() AS tag FROM acc", "SELECT id, pad FROM acc WHERE rand(7) < 0.5"})
    void soTheyDoFromAViewThatDraws(String rows) {
        String choice = rows + " ORDER BY risk LIMIT 100";
        String reader = "SELECT count(*) FROM drawn WHERE pad IN (SELECT 'p' || id FROM drawn)";
        spark.sql(choice).createOrReplaceTempView("drawn");
        assertChoosesOnce(reader, "100");
        spark.sql("CREATE OR REPLACE TEMP VIEW drawn AS " + choice);
        assertChoosesOnce(reader, "100");
    }

    @Test
    void soTheyDoFromASampleOfGroups() {
        assertChoosesOnce("""
                WITH s AS (FROM (SELECT id, max(pad) AS pad FROM acc GROUP BY id) TABLESAMPLE (10 PERCENT))
                SELECT count(*) FROM s WHERE pad NOT IN (SELECT 'p' || id FROM s)""", "0");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT %s FROM acc GROUP BY 1",
                "SELECT DISTINCT %s FROM acc",
                "SELECT %s FROM acc EXCEPT SELECT 'x' COLLATE UTF8_LCASE"
            })
    void andTheSameSpellings(String distinct) {
        assertChoosesOnce(
                """
                WITH s AS (%s) SELECT count(*) FROM s
                WHERE n COLLATE UTF8_BINARY IN (SELECT n COLLATE UTF8_BINARY FROM s WHERE length(n) > 0)""".formatted(distinct.formatted("(if(id % 2 = 0, 'K', 'k') || id % 101) COLLATE UTF8_LCASE AS n")),
                "101");
    }

    @Test
    void aFloatingSumEqualsItsOwnMaximum() {
        assertChoosesOnce("""
                WITH totals AS (SELECT risk, sum(sqrt(id)) AS total FROM acc GROUP BY risk)
                SELECT count(*) FROM totals WHERE total = (SELECT max(total) FROM totals)""", "1");
    }

    @Test
    void storedRowsKeepTheirOrder() {
        var rows = spark.sql("""
                WITH top AS (SELECT id FROM acc ORDER BY id DESC LIMIT 500)
                SELECT id FROM top WHERE id > (SELECT min(id) FROM top) LIMIT 3""");
        assertEquals(
                LongStream.of(19999, 19998, 19997).boxed().toList(),
                rows.as(Encoders.LONG()).collectAsList());
    }

    @Test
    void aReaderDrawsOnceForEachRow() {
        long kept = spark.sql("""
                WITH c AS (SELECT id, row_number() OVER (PARTITION BY id % 100 ORDER BY risk) AS n FROM acc)
                SELECT count(*) FROM c WHERE rand(1) < 0.1 AND n <= (SELECT max(n) FROM c)""").first().getLong(0);
        assertEquals(2000, kept, 400);
    }

    @ParameterizedTest
    @ValueSource(strings = {"""
                WITH g AS (SELECT risk, sum(id / risk) AS ratio, count(*) AS n FROM acc GROUP BY risk)
                SELECT count_if(ratio > 0), (SELECT sum(n) FROM g) FROM g WHERE risk > 0""", """
                WITH top AS (SELECT id, 1 / (id - id) AS never FROM acc ORDER BY id LIMIT 9)
                SELECT count(*) FROM top WHERE id < (SELECT max(id) FROM top)""", """
                WITH s AS (FROM (SELECT risk, 100 / risk AS ratio FROM acc GROUP BY risk) TABLESAMPLE (100 PERCENT))
                SELECT count(ratio), (SELECT count(*) FROM s) FROM s WHERE risk > 0""", """
                WITH w AS (
                  SELECT id, (SELECT pad FROM acc b WHERE b.risk = a.id ORDER BY id LIMIT 1) AS first,
                    (SELECT pad FROM acc b WHERE b.risk = a.id) AS one FROM acc a)
                SELECT count(one), (SELECT count(first) FROM w) FROM w WHERE id > 100"""})
    void noErrorIsRaisedThatSparkWouldNotMeet(String sql) {
        Outcome.of(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));
    }

    /** The copies may agree by luck, so this asks for the stage. */
    @Test
    @KnownIssue(name = "guarded-choice-made-twice", failsWith = "chooses for each reader")
    void aChoiceIsAlsoMadeOnceIfAGroupThatOneReaderSkipsWouldRaiseAnError() {
        var query = spark.sql("""
                WITH g AS (SELECT risk, max_by(id, risk) AS one, max(id DIV risk) AS most FROM acc GROUP BY risk)
                SELECT max(most) FROM g WHERE risk > 0 AND one IN (SELECT one FROM g)""");
        assertEquals(
                1, SharedSubplan.allIn(query.queryExecution().optimizedPlan()).size(), "chooses for each reader");
    }

    /** Two copies often agree by luck, so this also holds that one stage makes the choice. */
    private static void assertChoosesOnce(String sql, String expected) {
        var query = spark.sql(sql);
        var report = Outcome.of(spark, () -> query)
                .assertAnswer(new Answer(List.of(expected)))
                .report();
        var plan = query.queryExecution().optimizedPlan();
        assertEquals(1, SharedSubplan.allIn(plan).size(), plan::toString);
        assertFalse(plan.exists(Repeatability::mayVary), plan::toString);
        assertTrue(
                report.shuffledRows() <= 1.5 * report.estimate().rows(),
                () -> report.fields().toString());
    }
}
