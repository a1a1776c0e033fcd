package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.fuzz.Snapshots;
import java.util.Map;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every account both pays and is paid, so only a further key thins a path. */
@Tag("slow")
class FurtherKeysTest {
    private static final int ROWS = 6000;
    private static final String PATH = "SELECT a.id, b.id FROM t a JOIN t b ON b.src = a.dst";

    private final SparkSession spark = LocalSpark.session(Map.of("spark.hypercube.eager", true));

    @BeforeEach
    void defineTables() {
        Snapshots.define(spark, "t", """
            SELECT id, id %% 1000 AS src, pmod(hash(id), 1000) AS dst, CAST(item AS INT) AS small, CAST(item AS BIGINT) AS big,
              'item ' || item AS name, CASE WHEN item %% 2 = 0 THEN 'ITEM ' ELSE 'item ' END || item DIV 2 AS mixed
            FROM (SELECT id, nullif(pmod(hash(id, 1), 200), 0) AS item FROM range(%d))""".formatted(ROWS));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"b.name = a.name", "b.name <=> a.name", "b.small = a.big", "b.big = a.big AND b.name = a.name"})
    void aCopyByAPartOfTheKeyTestsTheRest(String further) {
        assertTrue(survivors(PATH + " AND " + further) < ROWS / 5);
    }

    @Test
    void soItDoesForTheRightSideOfAnAntiJoin() {
        var sql =
                "SELECT id FROM t a WHERE id < 3000 AND NOT EXISTS (SELECT 1 FROM t b WHERE b.src = a.dst AND b.name = a.name)";
        assertTrue(survivors(sql) < 3000 + ROWS / 10);
    }

    @Test
    void stringsThatAreEqualByTheirCollationStillMeet() {
        survivors(PATH + " AND b.mixed COLLATE UTF8_LCASE = a.mixed COLLATE UTF8_LCASE");
    }

    /** The batch's other query joins on the accounts alone, so the layout has no copy by both keys. */
    private long survivors(String sql) {
        var expected = Outcome.pairwise(spark, sql);
        Hypercube.expect(spark.sql(PATH));
        var scans = Outcome.inABatch(spark, sql)
                .assertAnswer(expected)
                .report()
                .estimate()
                .scans();
        assertEquals(2, scans.size());
        return scans.stream().mapToLong(scan -> scan.rows()).sum();
    }
}
