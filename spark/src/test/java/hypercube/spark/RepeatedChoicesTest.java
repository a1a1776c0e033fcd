package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.logical.Repeatability;
import hypercube.spark.logical.SharedSubplan;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What may come out differently twice is computed once, or is left as Spark plans it. */
@Tag("slow")
@Timeout(300)
class RepeatedChoicesTest {
    private static final String PAIRS =
            "(SELECT a.id AS x, b.id AS y, b.day, a.id / 7D AS amount FROM hops a JOIN hops b ON b.src = a.dst)";

    private final SparkSession spark =
            LocalSpark.session(Map.of("spark.hypercube.shards", 5, "spark.hypercube.eager", true));

    @BeforeEach
    void defineTables() {
        Hops.defineIn(spark);
    }

    /** Two copies often agree by luck, so the test also holds that the choice is made by one stage. */
    @ParameterizedTest
    @ValueSource(strings = {"""
                SELECT count(*), min(legs) FROM (
                  SELECT id, count(*) AS legs FROM (SELECT id, src FROM hops UNION ALL SELECT id, dst FROM hops)
                  WHERE id IN (SELECT max_by(id, currency) FROM hops SEMI JOIN flags ON account = src GROUP BY day)
                  GROUP BY id)""", """
                WITH totals AS (SELECT day, sum(sqrt(id)) AS total FROM hops GROUP BY day)
                SELECT count(*) FROM totals JOIN hops USING (day) JOIN flags ON account = src
                WHERE total = (SELECT max(total) FROM totals)""", """
                WITH ranked AS (SELECT id, src, dst, row_number() OVER (PARTITION BY day ORDER BY currency) AS n FROM hops)
                SELECT count(*) FROM ranked a JOIN ranked b USING (id, n) JOIN hops c ON c.src = a.dst""", """
                WITH top AS (SELECT id FROM hops ORDER BY currency LIMIT 20)
                SELECT count(*) FROM hops WHERE id IN (SELECT id FROM top) AND id <= (SELECT max(id) FROM top)"""})
    void aBatchMakesOnceAChoiceThatIsReadInTwoPlaces(String sql) {
        var query = spark.sql(sql);
        Hypercube.expect(query);
        Outcome.of(spark, () -> query).assertAnswer(Outcome.pairwise(spark, sql));
        var plan = query.queryExecution().optimizedPlan();
        assertEquals(1, SharedSubplan.allIn(plan).size(), plan::toString);
        assertFalse(plan.exists(Repeatability::mayVary), plan::toString);
    }

    /** Here the sum is written out twice, and its copies differ. The table of flags is still read from the layout. */
    @Test
    void aChoiceThatIsNoStageReadsItsTablesAsSparkDoes() {
        var sql = """
                SELECT count(*) FROM (SELECT day, sum(sqrt(id)) AS total FROM hops GROUP BY day) t
                JOIN flags a ON a.flag = t.day JOIN flags b ON b.flag = a.account
                WHERE total = (SELECT max(own) FROM (SELECT sum(sqrt(id)) AS own FROM hops WHERE id >= 0 GROUP BY day))""";
        var outcome = Outcome.inABatch(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));
        assertEquals(
                List.of(2500L, 2500L),
                outcome.report().estimate().scans().stream()
                        .map(scan -> Math.max(2500, scan.rows()))
                        .toList());
    }

    @Test
    void butItReducesOneWhoseChoicesAreNoCopies() {
        var sql = "SELECT sum(total) > 0 FROM (SELECT sum(sqrt(a.id)) AS total " + Hops.RING + " GROUP BY a.day)";
        assertEquals(1, Outcome.inABatch(spark, sql).reducedBlocks());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM %s TABLESAMPLE (50 PERCENT) REPEATABLE (1)",
                "WITH pairs AS %s SELECT day, sum(amount) FROM pairs GROUP BY day",
                "SELECT day, max_by(x, 1) FROM %s GROUP BY day",
                "SELECT day, max_by(x, 1) FROM %s GROUP BY ROLLUP(day)",
                "SELECT day, max_by(x, 1) FROM (SELECT *, x FROM %s) GROUP BY ROLLUP(day)",
                "SELECT x FROM %s ORDER BY day OFFSET 3000",
                "SELECT x FROM (FROM %s ORDER BY day) TABLESAMPLE (50 PERCENT) REPEATABLE (1)",
                "SELECT x, row_number() OVER (ORDER BY day) FROM %s"
            })
    void aChoiceOverAJoinIsMadeOnceForAllItsReaders(String choice) {
        spark.conf().set("spark.hypercube.workers", 8);
        var chosen = choice.formatted(PAIRS);
        spark.sql(chosen).createOrReplaceTempView("chosen");
        var difference = "SELECT count(*) FROM (FROM chosen EXCEPT ALL FROM chosen)";
        for (var sql : List.of(difference, "WITH chosen AS (%s) %s".formatted(chosen, difference))) {
            var outcome = Outcome.of(spark, sql).assertAnswer(new Answer(List.of("0")));
            assertEquals(1, outcome.report().blocks().size(), sql);
        }
    }

    @Test
    void aFloatingSumOverAJoinEqualsItsOwnMaximum() {
        spark.conf().set("spark.hypercube.workers", 8);
        var outcome = Outcome.of(spark, """
                WITH totals AS (SELECT day, sum(amount) AS total FROM %s GROUP BY day)
                SELECT count(*) FROM totals WHERE day > 1 AND total = (SELECT max(total) FROM totals WHERE day > 2)""".formatted(PAIRS));
        assertEquals(
                1,
                outcome.assertAnswer(new Answer(List.of("1"))).report().blocks().size());
    }

    @Test
    void aJoinThatIsLeftToSparkAfterAnErrorMayCompareWithASharedChoice() {
        spark.conf().set("spark.hypercube.workers", 8);
        var sql = """
                WITH late AS (
                  SELECT b.id FROM range(40) a JOIN range(40) k ON k.id = a.id * 2 - 1
                  JOIN range(40) b ON b.id = 20 %% a.id AND a.id + b.id > (SELECT day FROM %s ORDER BY day LIMIT 1))
                SELECT count(*) FROM late WHERE id = (SELECT max(id) FROM late)""".formatted(PAIRS);
        var outcome = Outcome.of(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));
        assertFalse(outcome.fallbacks().isEmpty());
    }

    @Test
    void theJoinIsLeftToSparkIfAGroupThatNoReaderWantsMightRaiseAnError() {
        var sql = """
                WITH g AS (SELECT day, sum(amount / day) AS ratio, count(*) AS n FROM %s GROUP BY day)
                SELECT count_if(ratio > 0), (SELECT sum(n) FROM g) FROM g WHERE day > 0""".formatted(PAIRS);
        var outcome = Outcome.of(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));
        assertEquals(List.of(), outcome.report().blocks());
        assertTrue(outcome.fallbacks().get(0).contains("is read twice"), outcome.fallbacks()::toString);
    }

    /** Spark pushes filters into a WITH in two passes, and mixes up its columns if an alias has gone in between. */
    @Test
    void readersWithFiltersGetTheirOwnColumns() {
        var sql = """
                WITH in_scope AS (SELECT id, src, dst, day, currency FROM hops WHERE id < 3000),
                flagged AS (SELECT h.*, flag FROM in_scope h JOIN flags ON account = h.src),
                material AS (SELECT h.* FROM flagged h WHERE flag >= 9),
                paired AS (SELECT h.* FROM material h JOIN hops o ON o.id = h.dst),
                screened AS (
                  SELECT h.* FROM paired h WHERE NOT EXISTS (SELECT 1 FROM flags f WHERE f.flag = h.dst AND account < 100)),
                running AS (
                  SELECT h.*, sum(id) OVER (PARTITION BY src ORDER BY id, flag ROWS 4 PRECEDING) AS recent FROM screened h),
                kept AS (SELECT h.* FROM running h WHERE id * 7 >= recent)
                SELECT a.src, sum(a.id), count(DISTINCT b.dst), max(c.day)
                FROM kept a JOIN kept b ON b.src = a.dst - 1 AND b.id >= a.id JOIN kept c ON c.src = b.src AND c.dst = a.dst
                WHERE EXISTS (SELECT 1 FROM flags f WHERE f.account = a.src AND f.flag > 20) GROUP BY a.src""";
        Outcome.of(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));
    }

    @Test
    void whatIsStoredKeepsItsOrder() {
        spark.conf().set("spark.hypercube.workers", 8);
        var rows = spark.sql("""
                WITH rest AS (SELECT x FROM %s ORDER BY x DESC OFFSET 10)
                SELECT x FROM rest WHERE x > (SELECT min(x) FROM rest)""".formatted(PAIRS)).as(Encoders.LONG()).collectAsList();
        assertEquals(rows.stream().sorted(Comparator.reverseOrder()).toList(), rows);
    }

    @Test
    void onlyTheGroupsThatSomeReaderWantsAreJoined() {
        spark.conf().set("spark.hypercube.workers", 8);
        var outcome = Outcome.of(spark, """
                WITH g AS (SELECT x, sum(amount) AS total FROM %s GROUP BY x)
                SELECT x FROM g WHERE x = 7 AND total > 0 UNION ALL SELECT x FROM g WHERE x = 8 AND total > 1""".formatted(PAIRS));
        outcome.assertAnswer(new Answer(List.of("7", "8")));
        assertTrue(
                outcome.report().shuffledRows() < 1.5 * Hops.ROWS,
                outcome.report().estimate()::text);
    }

    /** Each value fails only on day 0, or only on day 6, which its reader does not want. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            sum(if(day = 0, 9223372036854775807, 1)); day > 0
            max(CAST(day * 25 AS TINYINT)); day < 6
            max(make_date(2027, day, 1)); day IN (SELECT id + 1 FROM range(6))
            max(day); 6 / value > 0 AND day > 0""")
    void andSoItIsWhateverTheError(String value, String filter) {
        var sql = """
                WITH g AS (SELECT day, %s AS value, sum(amount) AS total FROM %s GROUP BY day)
                SELECT value, (SELECT max(total) > 0 FROM g) FROM g WHERE %s""".formatted(value, PAIRS, filter);
        Outcome.of(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            1; y + 1; FROM g WHERE total = (SELECT max(total) FROM g)
            4; y + 1; FROM g WHERE day > 2 AND total <= (SELECT max(total) FROM g)
            6; day; FROM g a JOIN g b USING (day) WHERE day > 0 AND a.total = b.total
            2; day; FROM (SELECT * FROM g WHERE day = 1 UNION ALL SELECT * FROM g WHERE day = 2) GROUP BY total > 0""")
    void butNotIfSparkWouldComputeTheSame(String count, String divisor, String readers) {
        var sql = "WITH g AS (SELECT day, sum(amount / (%s)) AS total FROM %s GROUP BY day) SELECT count(*) %s"
                .formatted(divisor, PAIRS, readers);
        var outcome = Outcome.of(spark, sql).assertAnswer(new Answer(List.of(count)));
        assertEquals(List.of(), outcome.fallbacks());
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT * FROM largest OFFSET 45", "SELECT first(src) AS src FROM largest"})
    void aLimitThatIsLaidOutKeepsItsOrderForAnotherReader(String reader) {
        var sql = """
                WITH largest AS (SELECT src FROM hops ORDER BY id * 7919 %% 20011 DESC LIMIT 50)
                SELECT 'all', h.id FROM largest l JOIN hops h ON h.dst = l.src
                UNION ALL SELECT 'some', h.id FROM (%s) l JOIN hops h ON h.dst = l.src""".formatted(reader);
        var outcome = Outcome.inABatch(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));
        assertEquals(1, ComputedTablesTest.tablesIn(outcome.report().estimate()));
    }
}
