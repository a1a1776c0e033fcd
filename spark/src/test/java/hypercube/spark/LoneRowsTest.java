package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.spark.fuzz.Snapshots;
import java.util.Map;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A ranking within a nearly unique key is computed only for the rows whose keys repeat. */
@Tag("slow")
class LoneRowsTest {
    /** The first rows have a later version. Their own amounts are 0, and their codes are no numbers. */
    private static final String VERSIONS = """
            SELECT nullif(id %% %d, 7) AS entry, id AS loaded, int(id %% 500) AS src, int(id * 7 %% 500) AS dst,
              if(id < 100, 0, id) AS amount, if(id < 100, 'bad', string(id)) AS code, 'e' || id %% 2950 AS name
            FROM range(3000)""";

    private static final String LATEST = """
            WITH latest AS (SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY entry ORDER BY loaded DESC) AS n FROM versions) WHERE n = 1)
            """;

    private final SparkSession spark =
            LocalSpark.session(Map.of("spark.hypercube.shards", 5, "spark.hypercube.eager", true));

    @BeforeEach
    void defineTables() {
        Snapshots.define(spark, "versions", VERSIONS.formatted(2900));
        Snapshots.define(spark, "late", "SELECT id + 2850 AS entry, -id AS loaded FROM range(400)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            true;  row_number() OVER (PARTITION BY entry ORDER BY loaded DESC);   versions WHERE loaded % 3 > 0
            true;  rank() OVER (PARTITION BY name ORDER BY src);                  versions WHERE src > (SELECT max(loaded) FROM late)
            true;  dense_rank() OVER (PARTITION BY code, entry, code ORDER BY dst); versions
            true;  row_number() OVER (PARTITION BY entry ORDER BY loaded);        (SELECT entry, loaded FROM versions UNION ALL FROM late)
            false; rank() OVER (PARTITION BY entry ORDER BY loaded);              (FROM late UNION ALL FROM late)
            false; row_number() OVER (PARTITION BY src ORDER BY loaded);          versions
            false; row_number() OVER (PARTITION BY entry DIV 2 ORDER BY loaded);  versions
            false; lag(src) OVER (PARTITION BY entry ORDER BY loaded);            versions
            false; rank() OVER (PARTITION BY entry ORDER BY id);                  versions CROSS JOIN range(2)
            """)
    void ranksAsSparkDoes(boolean isSplit, String ranking, String rows) {
        check(isSplit, "SELECT entry, loaded, %s AS n FROM %s".formatted(ranking, rows));
    }

    @Test
    void hopsShareTheWindowOfTheRepeatedKeys() {
        check(
                true,
                LATEST
                        + "SELECT a.loaded, b.entry FROM latest a JOIN latest b ON a.dst = b.src AND b.loaded > a.loaded");
    }

    @Test
    void aWindowIsSharedThoughAllItsReadersAreScreened() {
        String sql = LATEST + """
                , screened AS (SELECT * FROM latest WHERE EXISTS (SELECT 1 FROM late WHERE -late.loaded = dst))
                SELECT a.loaded, b.entry FROM screened a JOIN screened b ON a.dst = b.src""";

        Outcome.inABatch(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));
        String plan = spark.sql(sql).queryExecution().normalized().toString();
        assertEquals(
                1, plan.lines().filter(line -> line.contains("row_number()")).count(), plan);
    }

    @Test
    void anEarlierVersionRaisesNoError() {
        check(true, LATEST + "SELECT src, count(*) AS n FROM latest WHERE 9000 / amount BETWEEN 2 AND 5 GROUP BY src");
        check(true, LATEST + """
                SELECT a.loaded, b.entry FROM latest a JOIN latest b ON int(a.code) = b.loaded + 1
                WHERE 9000 / b.amount > 4 AND 9000 / b.amount < 8""");
    }

    @Test
    void eachSnapshotHasItsOwnRepeatedKeys() {
        check(true, LATEST + "SELECT entry, loaded FROM latest");
        Snapshots.define(spark, "versions", VERSIONS.formatted(2800));
        check(true, LATEST + "SELECT entry, loaded FROM latest");
    }

    private void check(boolean isSplit, String sql) {
        Outcome.inABatch(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));
        String plan = spark.sql(sql).queryExecution().normalized().toString();
        assertEquals(isSplit, plan.contains("may_repeat"), plan);
    }
}
