package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.fuzz.Snapshots;
import hypercube.testing.KnownIssue;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What must fit in memory is sized by the rows that it will really hold. */
@Tag("slow")
class GuessedSizesTest {
    private final SparkSession spark = LocalSpark.session();

    @Test
    @KnownIssue(name = "wide-rows-are-copied", failsWith = "A gigabyte of text is copied")
    void onlyAnInputThatIsSmallInBytesIsCopied() {
        assertTrue(isCopied(10));
        assertFalse(isCopied(10_000), "A gigabyte of text is copied");
    }

    /** The filter keeps 4 MB, which the table's average row makes 100 kB. */
    @Test
    @KnownIssue(name = "wide-survivors", failsWith = "One task gathers four times its memory")
    void aSingleCellIsSizedByItsOwnRows() {
        spark.conf().set("spark.hypercube.cellMemory", 1_000_000);
        Snapshots.define(spark, "t", """
            SELECT id, id AS src, id * 7 % 10000 AS dst, id % 50 AS kind, if(id % 50 = 0, id || repeat('x', 20000), 'ok') AS memo
            FROM range(10000)""");
        var sql = "SELECT count(*), max(length(a.memo || b.id)) FROM t a JOIN t b ON a.dst = b.src WHERE a.kind = ";

        assertEquals(1, Outcome.inABatch(spark, sql + 1).singleCells());
        assertEquals(0, Outcome.of(spark, sql + 0).singleCells(), "One task gathers four times its memory");
    }

    @Test
    @KnownIssue(name = "unsampled-hub", failsWith = "The hub is missed")
    void aLayoutSplitsAHubWhereverItsRowsLie() {
        spark.conf().set("spark.hypercube.eager", true);
        spark.conf().set("spark.hypercube.shards", 4);
        assertEquals(1, heavyKeysOf("id % 5 = 0"));
        assertEquals(1, heavyKeysOf("id >= 16000"), "The hub is missed");
    }

    private boolean isCopied(int textBytes) {
        return Hypercube.explain(spark.sql("""
            SELECT max(substr(a.notes, 1 + t.id %% 7)) FROM range(2000000) t
            JOIN (SELECT id, rpad(id, %d, 'x') AS notes FROM range(100000)) a ON a.id = t.id DIV 20""".formatted(textBytes))).text().contains("stays where it is");
    }

    private int heavyKeysOf(String isToTheHub) {
        var rows = spark.sql("SELECT id AS src, if(" + isToTheHub + ", 7, id * 7 % 20000) AS dst FROM range(20000)");
        Snapshots.hold(rows, 20).createOrReplaceTempView("t");
        Outcome.inABatch(spark, "SELECT count(*) FROM t a JOIN t b ON a.dst = b.src");
        return BatchLayouts.of(spark).definition().spec().heavyKeys().length;
    }
}
