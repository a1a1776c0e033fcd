package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.tile.ColumnarRows;
import hypercube.spark.fuzz.Snapshots;
import hypercube.spark.layout.reduction.SurvivorScan;
import java.nio.file.Path;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What must fit in memory is sized by the rows that it will really hold. */
@Tag("slow")
class GuessedSizesTest {
    private final SparkSession spark = LocalSpark.session();

    @Test
    void onlyAnInputThatIsSmallInBytesIsCopied() {
        assertTrue(isCopied(10));
        assertFalse(isCopied(10_000), "A gigabyte of text is copied");
    }

    /** A gateway announces a query before it admits it, so nothing would limit or cancel such a job. */
    @Test
    void announcingAQueryReadsNoRow() {
        var read = spark.sparkContext().longAccumulator();
        UDF1<Long, String> notes = id -> {
            read.add(1);
            return "x".repeat(10_000);
        };
        spark.udf().register("notes", notes, DataTypes.StringType);
        var query = spark.sql("""
            SELECT max(a.notes || t.id) FROM range(2000000) t
            JOIN (SELECT id, notes(id) AS notes FROM range(100000)) a ON a.id = t.id DIV 20""");

        Hypercube.expect(query);
        assertEquals(0, read.sum());
        assertFalse(query.queryExecution().optimizedPlan().toString().contains("BroadcastJoins"));
    }

    /** The filter keeps 4 MB, which the table's average row makes 100 kB. */
    @Test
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
    void aLayoutSplitsAHubWhereverItsRowsLie() {
        spark.conf().set("spark.hypercube.eager", true);
        spark.conf().set("spark.hypercube.shards", 4);
        assertEquals(1, heavyKeysOf("id % 5 = 0"));
        assertEquals(1, heavyKeysOf("id >= 16000"), "The hub is missed");
    }

    /** The cell would hold 20 MB of memos, which no table has. */
    @Test
    void aSingleCellHoldsNoValuesOfUnknownSize() {
        spark.conf().set("spark.hypercube.cellMemory", 1_000_000);
        Snapshots.define(spark, "t", "SELECT id AS src, id * 7 % 1000 AS dst, 'x' || id AS name FROM range(1000)");
        var sql =
                "SELECT max(length(a.memo || b.src)) FROM (SELECT dst, %s AS memo FROM t) a JOIN t b ON a.dst = b.src";
        assertEquals(1, Outcome.inABatch(spark, sql.formatted("upper(name)")).singleCells());
        assertEquals(0, Outcome.of(spark, sql.formatted("repeat(name, 5000)")).singleCells());

        Snapshots.define(spark, "later", "SELECT id, repeat('x', 20000) AS memo FROM range(1000)");
        var lookup =
                "SELECT max(length(%s || b.src)) FROM t a JOIN t b ON a.dst = b.src JOIN later ON later.id = b.dst";
        assertEquals(1, Outcome.of(spark, lookup.formatted("later.id")).singleCells());
        assertEquals(0, Outcome.of(spark, lookup.formatted("later.memo")).singleCells());
    }

    /** The gateway could not hold what they gather. */
    @Test
    void whatAnAggregateGathersIsNotCopied() {
        var accounts =
                "SELECT id, %s AS notes FROM (SELECT id %% 1000 AS id, rpad(id, %d, 'x') AS text FROM range(100000)) GROUP BY id";
        assertTrue(isCopied(accounts.formatted("max(text)", 10)));
        assertFalse(isCopied(accounts.formatted("listagg(text)", 10_000)));
    }

    @Test
    void longArraysAndWideStructsAreNotCopied() {
        var sql =
                "SELECT max(a.notes::STRING || t.id) FROM range(2000000) t JOIN (SELECT id, %s AS notes FROM range(100000)) a ON a.id = t.id DIV 20";
        assertTrue(staysInPlace(sql.formatted("array_repeat(id, 2)")));
        assertFalse(staysInPlace(sql.formatted("array_repeat(id, 1000)")));
        assertFalse(staysInPlace(sql.formatted("map(id, struct(id, rpad(id, 10000, 'x')))")));
    }

    /** Five million equal keys take a few kilobytes there. */
    @Test
    void aSmallFileOfManyRowsIsNotCopied(@TempDir Path folder) {
        var sql = "SELECT max(a.id + t.id) FROM range(2000000) t JOIN parquet.`%s` a ON a.id = t.id DIV 20";
        for (int rows : new int[] {1000, 5_000_000}) {
            var file = folder.resolve("rows" + rows).toString();
            spark.range(0, rows, 1, 1).selectExpr("7L AS id").write().parquet(file);
            assertEquals(rows == 1000, staysInPlace(sql.formatted(file)));
        }
    }

    /** Spark chooses by this size whether to broadcast one side of an outer join. */
    @Test
    void wideSurvivorsAreReadInSmallChunksAndSayHowLargeTheyAre() {
        spark.conf().set("spark.hypercube.cellMemory", 1_000_000);
        spark.conf().set("spark.hypercube.shards", 1);
        Snapshots.define(
                spark,
                "t",
                "SELECT id AS src, id * 7 % 1000 AS dst, id || repeat('x', 20000) AS memo FROM range(1000)");
        spark.conf().set("spark.sql.adaptive.enabled", false);
        var query = spark.sql("SELECT b.memo FROM t a LEFT JOIN t b ON a.dst = b.src");
        Hypercube.expect(query);
        try (var scope = Hypercube.scope(spark);
                var watch = Hypercube.watch(spark, estimate -> {})) {
            query.queryExecution().toRdd();
            var reduced = (SparkPlan)
                    query.queryExecution().executedPlan().innerChildren().head();
            var wide =
                    (SurvivorScan) reduced.collectLeaves().last().logicalLink().get();
            assertTrue(wide.computeStats().sizeInBytes().toLong() > 20_000_000);
            assertTrue(wide.rows().toJavaRDD().map(ColumnarRows::size).collect().stream()
                    .allMatch(rows -> rows < 250));
        }
    }

    private boolean isCopied(int textBytes) {
        return isCopied("SELECT id, rpad(id, %d, 'x') AS notes FROM range(100000)".formatted(textBytes));
    }

    private boolean isCopied(String accounts) {
        return staysInPlace(
                "SELECT max(substr(a.notes, 1 + t.id %% 7)) FROM range(2000000) t JOIN (%s) a ON a.id = t.id DIV 20"
                        .formatted(accounts));
    }

    private boolean staysInPlace(String sql) {
        return Hypercube.explain(spark.sql(sql)).text().contains("stays where it is");
    }

    private int heavyKeysOf(String isToTheHub) {
        var rows = spark.sql("SELECT id AS src, if(" + isToTheHub + ", 7, id * 7 % 20000) AS dst FROM range(20000)");
        Snapshots.hold(rows, 20).createOrReplaceTempView("t");
        Outcome.inABatch(spark, "SELECT count(*) FROM t a JOIN t b ON a.dst = b.src");
        return BatchLayouts.of(spark).definition().spec().heavyKeys().length;
    }
}
