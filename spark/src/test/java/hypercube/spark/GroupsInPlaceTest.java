package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.fuzz.Snapshots;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Groupings by a key of the layout run where the rows lie, and groups that are too small are dropped in the shards. */
@Tag("slow")
class GroupsInPlaceTest {
    private static final int ROWS = 6000;

    /** No task may gather any rows, and keys that have an eighth of a table are heavy. */
    static final Map<String, Object> SETTINGS = Map.of(
            "spark.hypercube.eager", true,
            "spark.hypercube.shards", 5,
            "spark.hypercube.slices", 1,
            "spark.hypercube.stayRows", 0);

    static final String BOTH = "(SELECT payer, payee, at, amount FROM pays UNION ALL SELECT * FROM outs)";

    private static SparkSession spark;

    @BeforeAll
    static void layOut() {
        spark = LocalSpark.session(SETTINGS);
        defineIn(spark);
    }

    /**
     * One payer and NULL are heavy, a few payers are busy, and the others pay about once in a hundred days. Some days have
     * two rates and some none, and a price ends on the day that the next begins. The batch joins on both parties.
     */
    static void defineIn(SparkSession spark) {
        String rows = """
                SELECT id, CASE WHEN id %% 7 = 0 THEN 'hub' WHEN id %% 7 = 1 THEN NULL WHEN id %% 7 = 2 THEN 'busy' || id %% 9
                    ELSE 'a' || pmod(hash(id, %1$d), 2000) END AS payer, 'a' || pmod(hash(id, -%1$d), 2000) AS payee,
                  if(id %% 40 = 2, NULL, timestamp_seconds(pmod(hash(id + %1$d), 86400 * 100) - 86400 * 50)) AS at,
                  CAST(id %% 100 AS DECIMAL(14, 2)) AS amount
                FROM range(%2$d)""";
        Snapshots.hold(spark.sql(rows.formatted(1, ROWS)), 4).createOrReplaceTempView("pays");
        Snapshots.hold(spark.sql(rows.formatted(2, ROWS / 2)).drop("id"), 2).createOrReplaceTempView("outs");
        Snapshots.hold(
                        spark.sql(
                                "SELECT date_add('1969-11-20', CAST(id % 30 * 3 AS INT)) AS day, id AS rate FROM range(40)"),
                        1)
                .createOrReplaceTempView("rates");
        Snapshots.hold(spark.sql("""
                        SELECT CAST(id % 100 AS DECIMAL(14, 2)) AS size, id AS price, date_add('1969-11-01', CAST(id DIV 100 * 30 AS INT)) AS since,
                          if(id < 300, since + 30, NULL) AS until FROM range(400)"""), 2).createOrReplaceTempView("prices");
        Hypercube.expect(spark.sql("SELECT * FROM %1$s a JOIN %1$s b ON a.payee = b.payer".formatted(BOTH)));
        Hypercube.expect(spark.sql("SELECT * FROM pays a JOIN pays b ON a.payee = b.payer"));
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            an aggregate         | SELECT payer, day(at), sum(amount), avg(amount), count(*) FROM pays GROUP BY ALL
            the other key        | SELECT who, max(at) FROM (SELECT payee AS who, at FROM pays) GROUP BY who
            a distinct count     | SELECT payer, count(DISTINCT payee), sum(amount) FILTER (WHERE id > 9) FROM pays GROUP BY payer
            two distinct counts  | SELECT payer, count(DISTINCT payee), count(DISTINCT amount), min(at) FROM pays GROUP BY payer
            DISTINCT, then a key | SELECT payee, count(*) FROM (SELECT DISTINCT payer, payee, amount FROM pays) GROUP BY payee
            a window             | SELECT id, lag(amount) OVER (PARTITION BY payer ORDER BY at, id) FROM pays
            a union              | SELECT payer, count(DISTINCT payee), sum(amount) FROM BOTH GROUP BY payer
            """)
    void nothingIsShuffled(String name, String query) {
        var outcome = run(query);
        assertTrue(survivors(outcome) > 0, outcome.report().fields()::toString);
        assertEquals(0, outcome.report().otherRows());
        assertEquals(0, outcome.report().shuffledRows());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT payer, sum(amount * rate) FROM pays JOIN rates ON day = date(at) GROUP BY payer",
                "SELECT * FROM (SELECT payer, count(*) FROM pays GROUP BY payer) FULL JOIN (SELECT payee, count(*) FROM outs GROUP BY payee) ON payer = payee",
                "SELECT * FROM (SELECT payer, count(*) FROM pays GROUP BY payer) a FULL JOIN (SELECT 'a' || id AS payer FROM range(999)) USING (payer)",
                "SELECT who, count(*) FROM (SELECT payer AS who FROM pays UNION ALL SELECT payee FROM outs UNION ALL SELECT 'hub') GROUP BY who",
                "SELECT who, count(*) FROM (SELECT payer AS who, payee FROM pays UNION ALL SELECT payee, payer FROM pays) GROUP BY who",
                "SELECT payer, payee, count(*) FROM pays GROUP BY ROLLUP (payer, payee)",
                "SELECT payer, sum(n) FROM (SELECT payer, count(*) OVER (PARTITION BY amount) AS n FROM pays UNION ALL SELECT payer, 1 FROM outs) GROUP BY payer"
            })
    void rowsThatAreNotPlacedAlikeStillMeet(String query) {
        run(query);
    }

    /** The heavy keys keep two rows in seven, and the busy payers have one. */
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            a count              | 0.50 | SELECT payer, sum(amount) FROM pays GROUP BY payer HAVING count(*) > 6
            a count for each day | 0.40 | SELECT payer, date(at), sum(amount) FROM pays GROUP BY 1, 2 HAVING count(*) >= 3
            for each pair        | 0.38 | SELECT payer, payee, sum(amount) FROM pays GROUP BY 1, 2 HAVING count(*) > 1
            pairs over a union   | 0.58 | SELECT payer, payee, sum(amount) FROM BOTH GROUP BY 1, 2 HAVING count(*) > 1
            equal sums in a day  | 0.33 | SELECT payer, amount, date(at), sum(id) FROM pays GROUP BY 1, 2, 3 HAVING count(*) > 1
            a partition's count  | 0.40 | SELECT * FROM (SELECT id, count(*) OVER (PARTITION BY payer, amount) AS n FROM pays) WHERE n > 2
            for each month       | 0.55 | SELECT payer, date_trunc('month', at), sum(amount) FROM pays GROUP BY 1, 2 HAVING count(*) > 5
            two distinct counts  | 0.40 | SELECT payer, date(at), count(DISTINCT amount) FROM pays GROUP BY 1, 2 HAVING count(DISTINCT payee) >= 3
            over a union         | 0.65 | SELECT payer, date(at), sum(amount) FROM BOTH GROUP BY 1, 2 HAVING count(DISTINCT payee) >= 3
            over a lookup        | 0.45 | SELECT payer, date(at), max(rate) FROM pays JOIN rates ON day = date(at) GROUP BY 1, 2 HAVING count(*) >= 4
            over dated prices    | 0.45 | SELECT payer, date(at), max(price) FROM pays JOIN prices ON size = amount AND date(at) BETWEEN since AND coalesce(until, DATE '2000-01-01') GROUP BY 1, 2 HAVING count(*) >= 3
            that end before      | 0.42 | SELECT payer, date(at), max(price) FROM pays JOIN prices ON size = amount AND date(at) >= since AND date(at) < until GROUP BY 1, 2 HAVING count(*) >= 2
            sums over a lookup   | 0.45 | SELECT payer, date(at), sum(amount), max(rate) FROM pays JOIN rates ON day = date(at) GROUP BY 1, 2 HAVING count(*) >= 4
            sums of prices       | 0.42 | SELECT payer, date(at), sum(price % 1000) FROM pays JOIN prices ON size = amount AND date(at) >= since AND date(at) < until GROUP BY 1, 2 HAVING count(*) >= 2
            over a window        | 1.00 | SELECT payer, date(at), sum(n) FROM (SELECT *, count(*) OVER (PARTITION BY payee) AS n FROM pays) GROUP BY 1, 2 HAVING count(*) >= 3
            a window's count     | 0.50 | SELECT id, n FROM (SELECT *, PACE AS n FROM pays) WHERE n > 2
            its largest          | 0.50 | SELECT payer, date(at), min(n) FROM (SELECT *, PACE AS n FROM pays) GROUP BY 1, 2 HAVING max(n) > 2
            over pairs           | 0.50 | SELECT * FROM (SELECT *, PACE AS n FROM (SELECT payer, payee, min(at) AS at, sum(id) FROM pays GROUP BY 1, 2)) WHERE n > 2
            by their latest day  | 0.50 | SELECT payer, date(at), sum(n) FROM (SELECT payer, amount, max(at) AS at, sum(id) AS n FROM pays GROUP BY 1, 2) GROUP BY 1, 2 HAVING count(*) > 2
            over their totals    | 1.40 | SELECT payer, date(at), sum(n) FROM pays JOIN (SELECT payee, count(*) AS n FROM pays GROUP BY 1) USING (payee) GROUP BY 1, 2 HAVING count(*) > 2
            across partitions    | 1.00 | SELECT payee, min(n) FROM (SELECT *, PACE AS n FROM pays) GROUP BY 1 HAVING max(n) > 2
            """)
    void smallGroupsAreDroppedInTheShards(String name, double part, String query) {
        String pace = "count(*) OVER (PARTITION BY payer ORDER BY at RANGE INTERVAL 30 HOUR PRECEDING)";
        for (String zone : List.of("-07:30", "Europe/London")) {
            spark.conf().set("spark.sql.session.timeZone", zone);
            var outcome = run(query.replace("PACE", pace));
            assertTrue(outcome.answer().rows().size() > 1);
            if (part != 1 && zone.startsWith("-")) {
                assertTrue(survivors(outcome) <= part * ROWS, outcome.report().fields()::toString);
            }
        }
    }

    /** Equal keys here differ in their bytes or their types, or a join repeats a row that is alone in its table. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT payer, if(id % 2 = 0, payee, upper(payee)) COLLATE UTF8_LCASE AS k FROM pays",
                "SELECT payer, amount AS k FROM pays UNION ALL SELECT payer, id FROM pays",
                "SELECT payer, at AS k FROM pays UNION ALL SELECT payer, NULL FROM outs",
                "SELECT payer, payee AS k FROM pays UNION ALL SELECT payee, payer FROM pays",
                "SELECT payer, payee AS k FROM pays JOIN rates ON day = date(at)",
                "SELECT payer, payee AS k FROM (SELECT *, rank() OVER (PARTITION BY payer ORDER BY id) AS r FROM pays) WHERE r > 1"
            })
    void aGroupThatHasItsCountOnlyByEveryKindOfRowIsKept(String rows) {
        run("SELECT payer, count(*) FROM (%s) GROUP BY payer, k HAVING count(*) > 1".formatted(rows));
    }

    @Test
    void aKeyThatIsOnlyGroupedByGetsACopyIfItHasManyValues() {
        for (String key : List.of("id", "id % 3")) {
            var own = LocalSpark.session(SETTINGS);
            Snapshots.hold(own.sql("SELECT %s AS k, id AS v FROM range(3000)".formatted(key)), 2)
                    .createOrReplaceTempView("t");
            for (String function : List.of("sum", "min", "max")) {
                Hypercube.expect(own.sql("SELECT k, %s(v) FROM t GROUP BY k".formatted(function)));
            }
            var report = Outcome.of(own, "SELECT k, sum(v) FROM t GROUP BY k").report();
            assertEquals(key.equals("id") ? 3000 : 0, report.layoutRows());
        }
    }

    private static long survivors(Outcome outcome) {
        return outcome.report().reduction().measured().orElseThrow().rows();
    }

    private static Outcome run(String query) {
        String sql = query.replace("BOTH", BOTH);
        return Outcome.of(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));
    }
}
