package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import hypercube.spark.fuzz.Snapshots;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.commons.lang3.ThreadUtils;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query that Spark answers raises no error on a row that it excludes. */
@Tag("slow")
class ExcludedRowsTest {
    /** Every account whose code is no number is in quarantine. */
    private static final String PARSED =
            "WITH parsed AS (SELECT id, CAST(code AS BIGINT) AS number FROM accounts) SELECT p.id, p.number FROM parsed p ";

    /** Five groups have a total of 0. The rows of a group agree on first(), so there is one right answer. */
    private static final String GROUPS =
            "(SELECT src, first(src + 1) AS bound, sum(amount) AS total, 1000 DIV sum(amount) AS ratio FROM t GROUP BY src) g";

    private static final String HOPS = "FROM t u JOIN t v ON u.dst = v.src WHERE u.src < g.bound";

    private static final String IDLE =
            "(SELECT src, count(*) AS n FROM t JOIN accounts a ON a.id = dst WHERE amount = 0 GROUP BY src) idle";

    private final SparkSession spark = LocalSpark.session();

    @BeforeEach
    void defineTables() {
        Snapshots.define(
                spark, "t", "SELECT id, id % 50 AS src, id * 7 % 50 AS dst, id % 10 AS amount FROM range(200)");
        Snapshots.define(spark, "accounts", "SELECT id, if(id % 10 = 0, 'n/a', string(id)) AS code FROM range(400)");
        Snapshots.define(spark, "quarantine", "SELECT id * 10 AS id FROM range(40)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "AND coalesce(pairs.ratio, 0) > length(accounts.code)",
                "AND coalesce(1000 DIV gap, 0) > length(accounts.code)",
                "WHERE (ratio, accounts.id) IN (SELECT 166L, id FROM range(30))",
                "WHERE coalesce(ratio, 0) + length(accounts.code) > (SELECT min(id) FROM quarantine)"
            })
    void aColumnIsComputedOnlyForRowsThatPassTheSubqueryBelowIt(String more) {
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", -1);
        var sql = """
            SELECT count(*), sum(ratio) FROM (
              SELECT b.dst, b.amount - a.amount AS gap, 1000 DIV (b.amount - a.amount) AS ratio
              FROM t a JOIN t b ON b.src = a.dst
              WHERE (a.amount, b.amount) IN (SELECT id, id + 6 FROM range(10))) pairs
            JOIN accounts ON accounts.id = pairs.dst\s""" + more;
        assertAnswered(sql, () -> Outcome.of(spark, sql));
        assertAnswered(sql, () -> Outcome.inABatch(spark, sql));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "LEFT ANTI JOIN quarantine q ON q.id = p.id",
                "LEFT JOIN quarantine q ON q.id = p.id WHERE q.id IS NULL"
            })
    void aSingleTaskComputesNoColumnOfARowThatItsJoinDrops(String join) {
        // Spark then broadcasts the quarantine, as it would a stored table of this size.
        spark.conf().set("spark.sql.defaultSizeInBytes", 1000);
        assertAnswered(PARSED + join, () -> Outcome.inABatch(spark, PARSED + join));
    }

    /** The condition holds for every value of rand(). */
    @Test
    void aSingleTaskMayDrawRandomValuesInItsJoin() {
        var sql = """
            SELECT t.id FROM t JOIN quarantine q ON q.id = t.src WHERE EXISTS (
              SELECT 1 FROM t u JOIN quarantine v ON v.id = u.src WHERE u.src = t.src AND u.amount * rand() < t.amount + 100)""";
        assertAnswered(sql, () -> Outcome.inABatch(spark, sql));
    }

    /** Spark itself fails on this key if the join's left side is ready first. So it is asked without the term, which is 0. */
    @Test
    void aSingleTaskMayDrawRandomValuesInItsJoinKey() {
        var sql = """
            SELECT t.id FROM t JOIN quarantine q ON q.id = t.src WHERE t.src + floor(rand()) IN (
              SELECT u.src FROM t u JOIN quarantine v ON v.id = u.src)""";
        var plain = sql.replace(" + floor(rand())", "");
        assertAnswered(plain, () -> Outcome.of(spark, sql));
        assertAnswered(plain, () -> Outcome.inABatch(spark, sql));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT src, ratio, (SELECT count(*) " + HOPS + ") FROM " + GROUPS + " WHERE total % 1000 <> 0",
                "SELECT src, ratio, n FROM " + GROUPS + ", LATERAL (SELECT count(*) AS n " + HOPS
                        + ") WHERE total % 1000 <> 0",
                "SELECT id, ratio, (SELECT count(*) " + HOPS
                        + ") FROM (SELECT *, 1000 DIV amount AS ratio, src + floor(rand()) AS bound FROM t) g WHERE amount % 100 <> 0",
                "SELECT src, ratio FROM " + GROUPS + " WHERE total % 1000 <> 0 AND ratio > 30 AND EXISTS (SELECT 1 "
                        + HOPS + " GROUP BY u.dst HAVING count(*) > 1)",
                "SELECT id, ratio, (SELECT count(*) " + HOPS
                        + ") FROM (SELECT * FROM (SELECT *, 1000 DIV amount AS ratio, src + floor(rand()) AS bound FROM t) WHERE rand() < 2) g WHERE amount % 100 <> 0",
                "SELECT g.src, ratio, (SELECT count(*) " + HOPS + ") FROM " + GROUPS
                        + " JOIN t w ON w.id = g.src AND w.amount > 0"
            })
    void whatIsStoredOnceLeavesItsErrorsToItsReaders(String sql) {
        assertAnswered(sql, () -> Outcome.of(spark, sql));
    }

    /** Spark joins the two small tables first, and computes the column only for the rows that are left. */
    @Test
    void aCopiedInputComputesNoColumnOfARowThatAnEarlierJoinDrops() {
        spark.conf().set("spark.hypercube.stayRows", 1000);
        var sql = """
            SELECT count(*), sum(number) FROM (SELECT id, CAST(code AS BIGINT) AS number FROM accounts) p
            JOIN range(1, 400, 10) known ON known.id = p.id JOIN range(5000) large ON large.id = p.id""";
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", 1000);
        assertAnswered(sql, () -> Outcome.of(spark, sql));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "if(min(amount) = 0, raise_error('none'), 1)",
                "size(map(0, 0, min(amount), 0))",
                "size(sequence(1L, min(amount), 1L))",
                "year(timestamp_seconds(if(min(amount) = 0, 9000000000000000000, 1)))",
                "to_number(if(min(amount) = 0, 'x', '1'), '9')",
                "positive(min(amount))"
            })
    void anErrorOfAnyKindInAGroupThatAJoinDropsIsLeftToSpark(String value) {
        UDF1<Long, Long> checked =
                amount -> Optional.of(amount).filter(own -> own > 0).orElseThrow();
        spark.udf().register("positive", checked, DataTypes.LongType);
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", 100);
        var sql = """
            SELECT count(*), max(checked) FROM (SELECT src, %s AS checked FROM t GROUP BY src) g
            JOIN range(1, 50, 10) known ON known.id = g.src JOIN t ON t.dst = g.src""".formatted(value);
        assertAnswered(sql, () -> Outcome.of(spark, sql));
    }

    @Test
    void aJoinThatIsLeftToSparkAfterAnErrorIsNotReduced() {
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", "10MB");
        var sql = """
            SELECT z.src, sum(z.n) FROM (
              SELECT src, ratio + (SELECT count(*) FROM t u JOIN accounts a ON a.id = u.dst WHERE u.src = g.src) AS n
              FROM (SELECT src, 100 DIV min(amount) AS ratio FROM t GROUP BY src) g) z
            JOIN range(1, 50, 10) known ON known.id = z.src GROUP BY z.src""";
        assertAnswered(sql, () -> Outcome.inABatch(spark, sql));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(SELECT src, 100 DIV min(amount) AS ratio FROM t GROUP BY src) g LEFT JOIN %s",
                "(SELECT src, 100 DIV min(amount) AS ratio FROM t GROUP BY src HAVING max(id) > 3) g LEFT JOIN %s",
                "(SELECT src, 100 DIV min(amount) OVER (PARTITION BY src) AS ratio FROM t) g LEFT JOIN %s",
                "%s RIGHT JOIN (SELECT src, 100 DIV min(amount) AS ratio FROM t GROUP BY src) g"
            })
    void aGroupOfSurvivorsComputesNoColumnThatAnOuterJoinDrops(String join) {
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", "10MB");
        var sql = "SELECT g.src, ratio FROM " + join.formatted(IDLE) + " ON idle.src = g.src WHERE n IS NULL";
        assertAnswered(sql, () -> Outcome.inABatch(spark, sql));
    }

    /** Spark turns a grouping by constants into one by 0, and the digits of round() must stay a constant. */
    @Test
    void aColumnThatIsComputedLaterKeepsItsConstants() {
        var sql = """
            SELECT g.*, n FROM (SELECT 'all' AS name, min(src) AS src, round(avg(amount), 0) AS mean FROM t GROUP BY 1) g
            LEFT JOIN %s ON idle.src = g.src""".formatted(IDLE);
        assertAnswered(sql, () -> Outcome.inABatch(spark, sql));
    }

    /** A failed job stops the parts of its query a moment later, so the join is kept waiting for longer than that. */
    @Test
    void anErrorInMeasuringAnInputDoesNotStopTheQuery() {
        spark.conf().set("spark.hypercube.stayRows", 1000);
        var sql = """
            SELECT count(*), max(text) FROM (SELECT id, string(100 DIV (id - 99)) AS text FROM range(0, 100, 1, 1) LIMIT 5) p
            JOIN range(5000) large ON large.id % 400 = p.id""";
        var expected = Outcome.pairwise(spark, sql);
        try (var scope = Hypercube.scope(spark);
                var watch = Hypercube.watch(spark, estimate -> ThreadUtils.sleepQuietly(Duration.ofMillis(500)))) {
            assertEquals(expected, assertDoesNotThrow(() -> Answer.of(spark.sql(sql))));
        }
    }

    /** Whether Spark meets a bad row can depend on which of its stages ends first, so only the engine runs with ANSI's errors. */
    private void assertAnswered(String sql, Supplier<Outcome> run) {
        spark.conf().set("spark.sql.ansi.enabled", false);
        var expected = Outcome.pairwise(spark, sql);
        spark.conf().set("spark.sql.ansi.enabled", true);
        assertFalse(expected.rows().isEmpty());
        assertDoesNotThrow(run::get).assertAnswer(expected);
    }
}
