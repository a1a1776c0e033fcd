package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.classic.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** On a site's own tables, Spark keeps the joins that it does with less work, and the report says why. */
@Tag("slow")
class CheaperInSparkTest {
    private static SparkSession spark;

    @BeforeAll
    static void start(@TempDir Path warehouse) {
        spark = SparkSession.builder()
                .master("local[2]")
                .config("spark.driver.host", "127.0.0.1")
                .config("spark.ui.enabled", false)
                .config("spark.sql.shuffle.partitions", 2)
                .config("spark.sql.warehouse.dir", warehouse.toString())
                .config("spark.sql.autoBroadcastJoinThreshold", 5000)
                .config("spark.hypercube.yieldBytes", 10_000)
                .config("spark.sql.extensions", HypercubeExtension.class.getName())
                .create();
        spark.sql("CREATE TABLE sales USING parquet PARTITIONED BY (day) AS "
                + "SELECT id, id % 1009 AS buyer, id % 997 AS seller, id % 4 AS day FROM range(9000)");
        spark.sql("CREATE TABLE refunds USING parquet AS SELECT id * 2 AS sale, id % 1009 AS payee FROM range(9000)");
        spark.sql("CREATE TABLE notes USING parquet AS SELECT id AS sale, string(id % 50) AS note FROM range(9000)");
        spark.sql("CREATE TABLE days USING parquet AS SELECT id AS day, id * 10 AS code FROM range(4)");
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "dynamicpruning | can broadcast | SELECT sum(id) FROM sales JOIN days USING (day) WHERE code = 20",
                "dynamicpruning | those partitions | SELECT sum(payee) FROM sales JOIN days USING (day) JOIN refunds ON sale = id WHERE code = 20",
                "ReusedExchange | side by side | WITH t AS (SELECT id, sum(buyer) s FROM sales GROUP BY id) SELECT sum(a.s * b.s) FROM t a JOIN t b USING (id)",
                "ReusedExchange | one subquery | SELECT sum(payee) FROM sales JOIN refunds ON sale = id WHERE id IN (SELECT id FROM sales GROUP BY id HAVING sum(buyer) > 9)",
                "HashJoin       | one group | SELECT sum(id) FROM sales s JOIN days ON seller = code WHERE days.day = 2 AND id > (SELECT avg(sale) / 4 FROM refunds WHERE payee = buyer)",
                "CollectLimit   | can broadcast | SELECT 1 FROM refunds JOIN days ON payee = code LIMIT 3",
                "NestedLoop     | can broadcast | SELECT count(*) FROM sales JOIN (SELECT max(payee) m FROM refunds) ON id < m"
            })
    void sparkKeepsItsShortcuts(String shortcut, String reason, String sql) {
        String plan = planAfterRunning(sql);
        assertTrue(plan.contains(shortcut), plan);
        assertFalse(plan.contains("CubeJoin"), plan);
        String fallbacks = Hypercube.latestReport(spark)
                .orElseThrow()
                .fields()
                .get("fallbacks")
                .toString();
        assertTrue(fallbacks.contains(reason), fallbacks);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum(payee) FROM sales JOIN refunds ON sale = id",
                "SELECT sum(id * n) FROM sales JOIN (SELECT payee, sum(sale) n FROM refunds GROUP BY payee) ON payee = buyer",
                "WITH e AS (SELECT DISTINCT buyer, seller FROM sales) SELECT count(*) FROM e a, e b, e c WHERE a.seller = b.buyer AND b.seller = c.buyer",
                "SELECT sum(buyer) FROM sales JOIN notes ON sale = id WHERE note LIKE '%7'",
                "SELECT count(*) FROM sales a JOIN days USING (day) JOIN sales b ON a.seller = b.buyer WHERE code = 20",
                "SELECT count(*) FROM sales JOIN days USING (day) JOIN refunds ON sale = id AND payee = code WHERE code < 25",
                "SELECT count(*) FROM sales JOIN days ON buyer BETWEEN code AND code + 3"
            })
    void theOtherJoinsStayOurs(String sql) {
        String plan = planAfterRunning(sql);
        assertTrue(plan.contains("CubeJoin"), plan);
    }

    @Test
    void anUnknownSparkIsRefusedInOneSentence() {
        assertDoesNotThrow(() -> SupportedSpark.require("4.1.10-vendor-1"));
        for (String version : new String[] {"3.5.4", "4.0.5", "4.1.2", "4.10.4", "4.3.0"}) {
            assertEquals(
                    "hypercube needs Spark 4.1.3 or a later 4.1, and this is Spark " + version + ".",
                    assertThrows(UnsupportedOperationException.class, () -> SupportedSpark.require(version))
                            .getMessage());
        }
    }

    private static String planAfterRunning(String sql) {
        SparkSession plain = spark.newSession();
        plain.conf().set("spark.hypercube.enabled", false);
        Dataset<Row> query = spark.sql(sql);
        assertEquals(plain.sql(sql).collectAsList(), query.collectAsList());
        return query.queryExecution().executedPlan().toString();
    }
}
