package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.fuzz.Snapshots;
import java.io.IOException;
import java.util.Map;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Outside a batch, a filter that fixes a copy's key reads the layout, with or without a join. */
@Tag("slow")
@Timeout(300)
class KeySeekTest {
    private static SparkSession spark;

    /** Account 7 pays a third of the rows, which makes it heavy. A null has the word of account 0. */
    @BeforeAll
    static void layOut() throws IOException {
        spark = LocalSpark.cluster(3, 2, 1024, Map.of("spark.hypercube.shards", 7));
        Snapshots.hold(spark.sql("""
                        SELECT id, nullif(if(id % 3 = 1, 7, id % 5000 - 100), 11) AS src, id * 13 % 5000 - 100 AS dst,
                          nullif('GB' || id % 4000, 'GB1') AS payer FROM range(30000)"""), 4).createOrReplaceTempView("t");
        Snapshots.hold(
                        spark.sql(
                                "SELECT id, CAST(id % 150 AS INT) AS bank, 'n' || id % 151 AS name FROM range(30000)"),
                        2)
                .createOrReplaceTempView("pairs");
        spark.conf().set("spark.hypercube.eager", true);
        Hypercube.expect(spark.sql("SELECT * FROM t a JOIN t b ON a.payer = b.payer"));
        Hypercube.expect(spark.sql("SELECT * FROM pairs a JOIN pairs b ON a.bank = b.bank AND a.name = b.name"));
        Outcome.inABatch(spark, "SELECT count(*) FROM t a JOIN t b ON a.dst = b.src");
        assertEquals(1, BatchLayouts.of(spark).definition().spec().heavyKeys().length);
        Hypercube.release(spark);
        spark.conf().unset("spark.hypercube.eager");
    }

    @AfterAll
    static void stopExecutors() {
        spark.stop();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM t WHERE src = 42",
                "SELECT * FROM t WHERE src = 0",
                "SELECT * FROM t WHERE src = 7 AND id < 100",
                "SELECT * FROM t WHERE src = 123456",
                "SELECT * FROM t WHERE -99 = dst AND payer LIKE 'GB%'",
                "SELECT * FROM t WHERE src IN (7, -5, 8, 8, NULL, 4000)",
                "SELECT * FROM t WHERE dst IN (-9, 1, 2, 3, 5, 8, 13, 21, 34, 55, 89, 144, NULL)",
                "SELECT * FROM t WHERE src = 5 OR src = 900",
                "SELECT * FROM t WHERE src = 42 OR dst = 42",
                "SELECT id FROM t WHERE src = 42 OR dst = 1746 OR payer = 'GB142'",
                "SELECT id FROM t WHERE (src = 7 OR dst IN (1343, 7, NULL) OR src = 0) AND id % 2 = 1",
                "SELECT * FROM t WHERE src = 5 AND id < 9000 OR dst = 1265",
                "SELECT payer, count(*) FROM t WHERE src = 42 OR dst = 42 GROUP BY payer",
                "SELECT a.id, b.id FROM (SELECT * FROM t WHERE src = 42 OR dst = 42) a LEFT JOIN t b ON a.dst = b.src",
                "SELECT * FROM t WHERE payer = 'GB17'",
                "SELECT * FROM t WHERE payer IN ('GB1', 'GB2', '', NULL)",
                "SELECT * FROM pairs WHERE bank IN (3, 4) AND name = 'n9'",
                "SELECT dst, count(*) FROM t WHERE src IN (7, 42) GROUP BY dst",
                "SELECT id FROM t WHERE src = 42 ORDER BY id DESC LIMIT 2",
                "SELECT id FROM t WHERE src = 42 UNION ALL SELECT id FROM t WHERE dst = 42",
                "SELECT (SELECT payer FROM t WHERE src = 42 AND id = 5142) AS payer",
                "SELECT a.id, b.id FROM t a JOIN t b ON a.dst = b.src WHERE a.src = 42",
                "SELECT a.id, b.id FROM t a LEFT JOIN t b ON a.dst = b.src AND b.payer = 'GB1746' WHERE a.src = 42"
            })
    void itGivesSparksRows(String sql) {
        var outcome = Outcome.of(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));
        assertTrue(
                sql.startsWith("SELECT (") || passes(outcome) > 0,
                outcome.report().fields()::toString);
    }

    @Test
    void aLookupIsOnePassAndOneTaskAndMovesNoRow() {
        var sql = "SELECT * FROM t WHERE dst = 42";
        var outcome = Outcome.of(spark, sql);
        assertEquals(1, passes(outcome));
        assertEquals(0, outcome.figure("other_rows"));
        assertEquals(1, spark.sql(sql).javaRDD().getNumPartitions());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM t WHERE id = 42",
                "SELECT * FROM t WHERE src = 42 OR id = 42",
                "SELECT * FROM t WHERE src NOT IN (7, 42) AND id < 50",
                "SELECT * FROM t WHERE src <=> NULL",
                "SELECT * FROM t WHERE payer COLLATE UTF8_LCASE = 'gb17'",
                "SELECT * FROM pairs WHERE bank = 3"
            })
    void otherScansReadTheirFiles(String sql) {
        assertEquals(0, passes(Outcome.of(spark, sql).assertAnswer(Outcome.pairwise(spark, sql))));
    }

    private static int passes(Outcome outcome) {
        return outcome.report().fields().get("reduction") instanceof Map<?, ?> figures
                ? ((Number) figures.get("passes")).intValue()
                : 0;
    }
}
