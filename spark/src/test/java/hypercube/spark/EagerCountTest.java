package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.spark.fuzz.Snapshots;
import java.util.Map;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An aggregate over a chain's first hop takes counts of paths, whatever lies between it and the joins. */
class EagerCountTest {
    private static final String PATHS = """
            WITH h AS (SELECT a.kind, a.units, a.amount, a.share FROM t a
              JOIN t b ON b.src = a.dst AND b.id > a.id JOIN t c ON c.src = b.dst)
            """;

    private final SparkSession spark = LocalSpark.session(Map.of("spark.hypercube.eager", true));

    @BeforeEach
    void defineTables() {
        defineTransfers("id % 40 AS src, pmod(hash(id), 50) AS dst", 400);
        Snapshots.define(spark, "kinds", "SELECT 'K' || id % 4 AS kind, id AS risk FROM range(6)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT kind, sum(if(units > 2, 1, 0)), sum(amount * 2), count(units), max(units) FROM h GROUP BY 1",
                "SELECT risk, count(*), count(risk), sum(amount) FROM h LEFT JOIN kinds USING (kind) GROUP BY 1",
                "SELECT risk, count(*), sum(units) FILTER (WHERE risk > 1) FROM kinds RIGHT JOIN h USING (kind) GROUP BY 1",
                "SELECT kind, units, count(*), count(DISTINCT amount), sum(DISTINCT units) FROM h GROUP BY CUBE (1, 2)",
                "SELECT kind, count(*), sum(units) FROM h WHERE units > 99 GROUP BY ROLLUP (kind)",
                "SELECT count(*), sum(units) FROM (SELECT units FROM h UNION ALL SELECT risk FROM kinds)",
                "SELECT count(*), sum(units) FROM h LEFT JOIN kinds k USING (kind) WHERE risk IS NULL OR risk > units",
                "SELECT units FROM h EXCEPT SELECT risk FROM kinds WHERE risk < 3",
                "SELECT risk, avg(units), count(*) FROM h LEFT JOIN kinds USING (kind) GROUP BY 1",
                "SELECT risk, sum(share), try_sum(units) FROM h LEFT JOIN kinds USING (kind) GROUP BY 1",
                "SELECT risk, count(*) FROM kinds LEFT JOIN h USING (kind) GROUP BY 1",
                "SELECT risk, count(*) FROM h LEFT JOIN kinds USING (kind) GROUP BY 1 HAVING count(*) > 3000",
                "SELECT risk, (SELECT count(*) + 1 FROM h LEFT JOIN kinds USING (kind) WHERE units = k.risk) FROM kinds k",
                "SELECT count(*), sum(units + 1) FROM h WHERE units NOT IN (SELECT risk FROM kinds WHERE risk < 3) OR kind = 'K1'",
                "SELECT count(*), sum(risk) FROM (SELECT 1 FROM h WHERE units > 99) LEFT JOIN kinds ON risk < 2"
            })
    void theAnswerIsThatOfListingEveryPath(String report) {
        var expected = Outcome.pairwise(spark, PATHS + report);
        Outcome.of(spark, PATHS + report).assertAnswer(expected);
        Outcome.inABatch(spark, PATHS + report).assertAnswer(expected);
    }

    /** The FILTER must guard the product of a term and its count, also where two DISTINCT counts have the rows expanded. */
    @ParameterizedTest
    @ValueSource(strings = {"", ", count(DISTINCT kind), count(DISTINCT amount)"})
    void aTermThatIsNotAddedCannotOverflow(String others) {
        spark.conf().set("spark.sql.ansi.enabled", true);
        theAnswerIsThatOfListingEveryPath("SELECT sum(coalesce(risk, 9000000000000000000)) FILTER (WHERE risk >= 0)"
                + others + " FROM h LEFT JOIN kinds USING (kind)");
    }

    /** Listing them would take days. */
    @Test
    void trillionsOfPathsThroughOneAccountAreCounted() {
        long rows = 30_000;
        defineTransfers("0L AS src, 0L AS dst", rows);
        var total = spark.sql(PATHS + """
                SELECT count(*), sum(if(units < 99, 2, 2)), grouping_id() AS level
                FROM h LEFT JOIN (SELECT * FROM kinds WHERE risk < 4) USING (kind)
                GROUP BY ROLLUP (risk) ORDER BY level DESC""").first();
        long paths = rows * (rows - 1) / 2 * rows;
        assertEquals(paths, total.getLong(0));
        assertEquals(2 * paths, total.getLong(1));
    }

    private void defineTransfers(String accounts, long rows) {
        Snapshots.define(spark, "t", """
            SELECT id, %s, nullif('K' || id %% 6, 'K5') AS kind, CAST(nullif(id %% 5, 1) AS INT) AS units,
              CAST((id %% 9 - 4) / 100 AS DECIMAL(17, 2)) AS amount, CAST(id %% 4 AS DOUBLE) / 4 AS share
            FROM range(%d)""".formatted(accounts, rows));
    }
}
