package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.fixes.SafeSettings;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.spark.SparkConf;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each case is wrong in stock Spark. Once it is right there, its optimisation can be turned on again. */
@Tag("slow")
class SafeSettingsTest {
    @TempDir
    static Path folder;

    private final SparkSession fixed = LocalSpark.session();
    private final SparkSession pairwise = LocalSpark.session(Map.of("spark.hypercube.enabled", false));

    @BeforeAll
    static void writePayments() {
        var rows = """
                FROM VALUES (1, 10, 11, 7, -50, 'ACME'), (2, 11, 12, 8, 70, 'acme'), (3, 11, 10, NULL, 80, 'Acme'),
                            (4, 11, 11, 7, 90, 'Other') AS t(id, src, dst, device, amount, payee) SELECT *""";
        LocalSpark.session().sql(rows).coalesce(1).write().mode("overwrite").parquet(folder.toString());
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            2;   SELECT b.id FROM t a JOIN t b ON b.src = a.dst WHERE a.id = 1 AND NOT (a.device = b.device OR (a.device IS NULL AND b.device IS NULL))
            3;   SELECT b.id FROM t a JOIN t b ON b.src = a.dst WHERE a.id = 1 AND (a.device = b.device OR (a.device IS NULL AND b.device IS NULL)) IS NULL
            3;   SELECT count(*) FROM (SELECT id, abs(amount) AS amount FROM t EXCEPT SELECT id, abs(amount) AS amount FROM t WHERE amount < 0)
            4;   SELECT x.id FROM (SELECT * FROM t ORDER BY amount DESC LIMIT 1) x WHERE (SELECT count(*) FROM t u WHERE u.src = x.dst) BETWEEN 1 AND 9
            1;   SELECT count(*) FROM t WHERE lower(upper(concat(payee, 'ß'))) = 'otherss'
            100; SELECT sum(total) FROM t w LEFT JOIN (SELECT payee, sum(amount) AS total FROM t GROUP BY payee) p ON p.payee COLLATE UTF8_LCASE = w.payee WHERE w.id = 3
            """)
    void mendsWhatStockSparkAnswersWrongly(String row, String query) {
        assertEquals(List.of(row), rows(fixed, query));
        assertEquals(List.of(row), rows(pairwise, query));
        assertNotEquals(List.of(row), rows(LocalSpark.stockSession(fixed), query));
    }

    @Test
    void anEqualityThatSpellsOutItsNullsIsStillAKey() {
        var query = """
                SELECT count(b.id) FROM t a LEFT JOIN t b
                ON a.id <= b.id AND (b.device IS NULL AND a.device IS NULL OR a.device = b.device)""";
        assertEquals(List.of("5"), rows(pairwise, query));
        var plan = pairwise.sql(query).queryExecution().executedPlan().toString();
        assertTrue(plan.contains("HashJoin"), plan);
    }

    @Test
    void nullIsInNoEmptyListWithoutAnsiMode() {
        var query = "SELECT NULL IN (SELECT id FROM t WHERE false)";
        var stock = LocalSpark.stockSession(fixed);
        List.of(fixed, stock).forEach(session -> session.conf().set("spark.sql.ansi.enabled", false));
        assertEquals(List.of("false"), rows(fixed, query));
        assertNotEquals(List.of("false"), rows(stock, query));
    }

    @Test
    void aUsersOwnSettingsStay() {
        var rules = "spark.sql.optimizer.excludedRules";
        var filters = "spark.sql.optimizer.runtime.bloomFilter.enabled";
        var conf = SafeSettings.addTo(new SparkConf(false).set(rules, "my.Rule").set(filters, "true"));
        assertEquals("true", conf.get(filters));
        assertTrue(conf.get(rules).matches("my\\.Rule,.*OptimizeJoinCondition.*"), conf.get(rules));
        assertEquals(conf.get(rules), SafeSettings.addTo(conf.clone()).get(rules));
    }

    private static List<String> rows(SparkSession session, String query) {
        // Stands in for a table of 10 GB.
        session.conf().set("spark.sql.optimizer.runtime.bloomFilter.applicationSideScanSizeThreshold", "1");
        session.read().parquet(folder.toString()).createOrReplaceTempView("t");
        return Answer.of(session.sql(query)).rows();
    }
}
