package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.report.QueryEstimate;
import hypercube.core.report.ScanEstimate;
import hypercube.spark.fuzz.Snapshots;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Each operator between a hop and its table lets as much of the reduction through as its rule says. The tables have 100
 * accounts that each make 4 payments, and one row of {@code seed} leads to the second payment of account 7.
 */
class WitnessRulesTest {
    private static final String FROM_THE_SEED =
            "SELECT h.* FROM seed s JOIN (%s) h ON h.src = s.dst AND h.at BETWEEN s.at AND s.at + 50";

    private static SparkSession spark;

    @BeforeAll
    static void layOut() {
        spark = LocalSpark.session(Map.of("spark.hypercube.eager", true, "spark.hypercube.shards", 3));
        var payments = "SELECT id AS at, id % 100 AS src, (id + 1) % 100 AS dst, id DIV 100 AS turn FROM range(400)";
        hold("pay", payments);
        hold("cash", payments);
        hold("account", "SELECT id AS number, id % 2 AS flag FROM range(100)");
        hold("edge", """
                SELECT *, timestamp_seconds(at) AS day, if(at = 399, 9223372036854775807, 1) AS huge,
                       timestamp_micros(if(at = 399, 9223372036854775807, 1)) AS last_day FROM pay""");
        hold("seed", "SELECT 100L AS at, 7L AS dst");
        hold("rare", """
                SELECT id AS at, if(id < 5, NULL, id) AS src, id % 5 + 3 AS dst, -0.0D AS zero,
                       collate(if(id < 5, 'a', string(id)), 'UTF8_LCASE') AS name FROM range(100)""");
        Hypercube.expect(spark.sql("SELECT * FROM seed s JOIN edge e ON e.src = s.dst"));
        Hypercube.expect(spark.sql("SELECT * FROM seed s JOIN rare r ON r.src = s.dst"));
        Hypercube.expect(spark.sql("""
                SELECT * FROM seed s JOIN pay p ON p.src = s.dst JOIN cash c ON c.src = p.dst AND c.at > p.at
                JOIN account a ON a.number = c.dst"""));
    }

    /** @param left the rows of each of the hop's scans */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT DISTINCT src, at FROM pay                                                           | 1
            SELECT src, at FROM pay UNION ALL SELECT src, at + 100 FROM cash                           | 1, 1
            SELECT * FROM pay WHERE dst IN (SELECT number FROM account)                                | 1, 1
            SELECT * FROM pay WHERE NOT EXISTS (SELECT 1 FROM account WHERE number = dst AND flag = 1) | 1, 0
            SELECT * FROM pay WHERE nullif(dst, 3) NOT IN (SELECT number FROM account WHERE flag = 1)  | 1, 50
            SELECT * FROM pay LEFT JOIN account ON number = dst                                        | 1, 1
            SELECT src, at, sum(turn) FROM pay GROUP BY src, at                                        | 1
            SELECT *, lag(turn) OVER (PARTITION BY src ORDER BY at) FROM pay                           | 4
            SELECT *, rank() OVER (ORDER BY at) FROM pay                                               | 400
            SELECT src, at, explode(array(turn, dst)) FROM pay                                         | 1
            SELECT * FROM pay FULL JOIN account ON number = dst AND flag = turn                        | 1, 0
            SELECT * FROM pay FULL JOIN account ON number = dst AND flag < turn                        | 1, 1
            """)
    void aScanKeepsWhatItsRuleSays(String hop, String left) {
        var scans = scans(FROM_THE_SEED.formatted(hop)).stream().skip(1);
        assertEquals(left, scans.map(scan -> String.valueOf(scan.rows())).collect(Collectors.joining(", ")));
    }

    @Test
    void aBranchWithAComputedKeyStopsItsNeighboursReduction() {
        var hop = "SELECT src, at FROM pay UNION ALL SELECT src + 1, at FROM cash";
        var scans = scans(FROM_THE_SEED.formatted(hop));
        assertEquals(3, scans.size());
        scans.forEach(scan -> assertTrue(scan.remark().startsWith("not thinned"), scan::toString));
    }

    /** Our own drivers keep Spark from telling how a union is partitioned. */
    @Test
    void aUnionOfFewSurvivorsNeedsNoShuffle() {
        var sql = """
                SELECT src, count(*) FROM (SELECT src FROM pay UNION ALL SELECT src FROM cash)
                WHERE src IN (SELECT dst FROM seed) GROUP BY src""";
        var query = spark.sql(sql);
        spark.conf().set("spark.sql.unionOutputPartitioning", false);
        try {
            Outcome.of(spark, () -> query).assertAnswer(Outcome.pairwise(spark, sql));
        } finally {
            spark.conf().unset("spark.sql.unionOutputPartitioning");
        }
        var plan = query.queryExecution().executedPlan().toString();
        assertTrue(plan.contains("Coalesce") && !plan.contains("ShuffleQueryStage"), plan);
    }

    @Test
    void aScalarSubqueryFiltersBeforeTheReduction() {
        var sql = "SELECT * FROM seed s JOIN pay p ON p.src = s.dst WHERE p.at > (SELECT max(at) FROM cash) - 100";
        assertEquals(1, scans(sql).get(1).rows());
    }

    @Test
    void aScalarSubqueryRaisesNoErrorThatNoRowReaches() {
        var sql = """
                SELECT * FROM seed s JOIN pay p ON p.src = s.dst
                WHERE p.at >= 0 OR size(sequence(1, 5, -(SELECT count(*) FROM cash))) > 0""";
        assertEquals(4, scans(sql).get(1).rows());
    }

    /** The totals by payee are in the group of the null payer, and are made of rows whose own payers have no quorum. */
    @Test
    void aQuorumOfOneGroupingSetSparesTheRowsOfTheOthers() {
        scans("""
                SELECT src, sum(n) FROM (
                    SELECT src, at, grouping_id() AS level, count(*) AS n FROM rare
                    GROUP BY GROUPING SETS ((src, at), (dst)))
                GROUP BY src HAVING count(*) FILTER (WHERE level = 1) >= 2
                UNION ALL SELECT r.src, 0 FROM rare r JOIN seed s ON r.src = s.dst""");
    }

    @Test
    void aQuorumByACollatedKeySparesTheWindowBelow() {
        var batch = LocalSpark.session(Map.of("spark.hypercube.eager", true));
        for (int query = 0; query < 3; query++) {
            Hypercube.expect(batch.sql("SELECT count(*) OVER (PARTITION BY name) FROM global_temp.rare"));
        }
        var sql = """
                WITH totals AS (SELECT *, sum(at) OVER (PARTITION BY dst) AS total FROM global_temp.rare)
                SELECT * FROM (SELECT at, total, count(*) OVER (PARTITION BY name) AS namesakes FROM totals)
                WHERE namesakes >= 2
                UNION ALL
                SELECT 0, sum(most), 0 FROM (SELECT name, max(total) AS most FROM totals GROUP BY name, at)
                GROUP BY name HAVING count(*) >= 2
                UNION ALL SELECT at, 0, count(*) OVER (PARTITION BY name) FROM global_temp.rare""";
        var outcome = Outcome.of(batch, sql).assertAnswer(Outcome.pairwise(batch, sql));
        assertFalse(outcome.report().estimate().scans().isEmpty());
    }

    @Test
    void survivorsThatStayMeetZeroOfEitherSign() {
        var batch = LocalSpark.session(
                Map.of("spark.hypercube.eager", true, "spark.hypercube.slices", 1, "spark.hypercube.stayRows", 1));
        var sql = "SELECT r.at FROM global_temp.rare r JOIN global_temp.seed s ON r.dst = s.dst AND r.zero = s.at * 0D";
        var outcome = Outcome.inABatch(batch, sql).assertAnswer(Outcome.pairwise(batch, sql));
        assertEquals(1, outcome.stayingBlocks());
    }

    @Test
    void aSmallFileLosesNoRowForAColumnThatIsNotRead(@TempDir Path folder) throws IOException {
        var file = Files.writeString(folder.resolve("watched.csv"), "7,no number");
        var reader = spark.read().schema("number bigint, risk int").option("mode", "DROPMALFORMED");
        reader.csv(file.toString()).createOrReplaceTempView("watched");
        var scans = scans("SELECT at FROM pay WHERE src IN (SELECT number FROM watched)");
        assertEquals(4, scans.get(0).rows());
    }

    @Test
    void aScanSaysWhatStoppedItsReduction() {
        var sql = """
                SELECT * FROM seed s JOIN pay p ON p.src = s.dst AND p.at > s.at
                JOIN account a ON a.number = p.dst JOIN (SELECT max(at) AS last FROM cash) ON last > p.at""";
        assertEquals(
                List.of(
                        "thinned by keys and bounds",
                        "thinned by keys and bounds",
                        "thinned by keys alone, since no bound on it is known",
                        "not thinned: Aggregate needs all its rows"),
                scans(sql).stream().map(ScanEstimate::remark).toList());
    }

    /** Account 7 has three payments after its first, but the reduction leaves other accounts nothing or a part. */
    @Test
    void anErrorFromAPartOfAGroupIsNotTheQuerys() {
        var sql = """
                SELECT * FROM (
                    SELECT *, 1 / (count(*) OVER (PARTITION BY src) - 1) AS share FROM (
                        SELECT *, count(*) OVER (PARTITION BY dst) AS receipts FROM (
                            SELECT src, dst, at FROM pay UNION ALL SELECT dst, src, at FROM cash WHERE turn = 0))
                    WHERE receipts > 0) h
                JOIN seed s ON h.src = s.dst AND h.at > s.at""";
        assertEquals(400, scans(sql).get(0).rows());
    }

    /**
     * A group is cut only if no step that a wrong value could reach may fail. The last account's payments are at times that
     * leave no room for a sum or for another day.
     *
     * @param left the rows of the hop's first scan
     */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT src, at, count(*) + 1, sum(turn) * 2, max(turn) % 3 FROM pay GROUP BY src, at            | 1
            SELECT src, at, 10 DIV count(*) FROM pay GROUP BY src, at                                       | 400
            SELECT src, at, max(turn) % 3 FROM pay GROUP BY src, at HAVING 10 DIV (src + 1) >= count(*)     | 400
            SELECT src, at, sum(turn) * 10000000000000000 FROM pay GROUP BY src, at                         | 400
            SELECT src, at, max(day) + INTERVAL 1 DAY FROM edge GROUP BY src, at                            | 1
            SELECT src, at, max(last_day) + INTERVAL 1 DAY FROM edge GROUP BY src, at HAVING min(src) < 99  | 400
            SELECT src, at, sum(huge) FROM edge GROUP BY src, at                                            | 400
            SELECT src, at, 10 DIV sum(turn) OVER (PARTITION BY src) FROM pay                               | 400
            SELECT src, at, 10 DIV (turn + 1) FROM (SELECT DISTINCT * FROM pay)                             | 1
            """)
    void aGroupWhoseWrongValueCouldRaiseAnErrorStaysWhole(String hop, long left) {
        var sql = FROM_THE_SEED.formatted(hop) + " JOIN pay next ON next.src = s.dst";
        assertEquals(left, scans(sql).get(1).rows());
    }

    /** Only right rows leave the join, so what is computed from them may fail as it likes. */
    @Test
    void anErrorAboveTheLastConditionStopsNoReduction() {
        var sql = FROM_THE_SEED.formatted("SELECT src, at, count(*) AS n FROM pay GROUP BY src, at");
        assertEquals(1, scans(sql.replace("h.*", "10 DIV h.n")).get(1).rows());
    }

    @Test
    void aQueryWhoseEstimateIsRefusedMovesNothingAndIsNotAskedAgain() {
        var sql = FROM_THE_SEED.formatted("SELECT src, at, count(*) OVER (PARTITION BY src) FROM pay");
        var told = new AtomicInteger();
        try (var watch = Hypercube.watch(spark, estimate -> {
            if (told.getAndIncrement() == 0) throw new IllegalStateException("refused");
        })) {
            assertThrows(Exception.class, () -> spark.sql(sql).collect());
            assertEquals(1, told.get());
            assertEquals(0, watch.report().shuffledRows() + watch.report().otherRows());
        }
    }

    @Test
    void explainReducesOverALayoutThatIsThere() {
        var sql = "SELECT * FROM global_temp.seed s JOIN global_temp.pay p ON p.src = s.dst AND p.at > s.at";
        QueryEstimate run = Outcome.of(spark, sql).report().estimate();
        var analyst = LocalSpark.session(Map.of("spark.hypercube.eager", true));
        QueryEstimate explained = Hypercube.explain(analyst.sql(sql));
        assertEquals(run.scans(), explained.scans());
        assertEquals(3, explained.scans().get(1).rows());
        assertEquals(run.rows(), explained.rows());
    }

    private static void hold(String name, String rows) {
        var table = Snapshots.hold(spark.sql(rows), 2);
        table.createOrReplaceTempView(name);
        table.createOrReplaceGlobalTempView(name);
    }

    private static List<ScanEstimate> scans(String sql) {
        var outcome = Outcome.of(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));
        return outcome.report().estimate().scans();
    }
}
