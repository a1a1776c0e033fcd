package hypercube.store;

import static hypercube.store.Fixture.assertFails;
import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.core.error.ErrorCode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.TimeZone;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What is loaded comes back, with its types. */
@Tag("slow")
class ExactValuesTest {
    private static final String EVERY_TYPE = """
            SELECT -128Y AS tiny, 32767S AS small, id AS big, CAST('NaN' AS FLOAT) AS f, -0.0D AS d, true AS flag,
                   1.5BD AS short_decimal, 99999999999999999999999999999999.999999BD AS long_decimal,
                   DATE '0001-01-01' AS day, TIMESTAMP '1582-10-10 01:02:03.000004Z' AS instant,
                   TIMESTAMP_NTZ '9999-12-31 23:59:59.999999' AS local, X'00FF80' AS bytes, 'žluť 😀' AS text,
                   INTERVAL '1-2' YEAR TO MONTH AS months, INTERVAL '3 04:05:06' DAY TO SECOND AS span,
                   array(1Y, NULL) AS list, map('k', array(2S)) AS lookup, named_struct('a b', id, 'c', 'x') AS nested,
                   parse_json('{"a": [1]}') AS json, CAST(NULL AS INT) AS nothing,
                   1 AS `with space`, 2 AS `a.b`, 3 AS `back``tick`, 4 AS `select`, 5 AS `é,;{}()=`
            FROM range(3)""";

    private Fixture it;

    @BeforeEach
    void open(@TempDir Path folder) {
        it = Fixture.in(folder);
    }

    @Test
    void everyTypeAndOddNamesAlsoAfterTheStoreIsMoved() throws Exception {
        Path files = it.parquet(EVERY_TYPE);
        it.replace("t=" + files, "empty=" + it.parquet(EVERY_TYPE + " WHERE false"));
        it.append("empty=" + it.parquet(EVERY_TYPE + " WHERE false"));
        Path moved = Files.move(it.folder().resolve("store"), it.folder().resolve("moved here %20#"));
        Fixture reopened = Fixture.at(moved.toString(), it.folder());

        var original = it.spark().read().parquet(files.toString());
        original.createOrReplaceTempView("original");
        assertEquals(original.schema(), reopened.spark().table("t").schema());
        assertEquals(original.schema(), reopened.spark().table("empty").schema());
        String everything = "SELECT to_json(struct(*)) FROM ";
        assertEquals(it.rows(everything + "original"), reopened.rows(everything + "t"));
        assertEquals(List.of("[0]"), reopened.rows("SELECT count(*) FROM empty"));
        assertEquals(
                List.of("[1]"),
                reopened.rows("SELECT nested.`a b` FROM t WHERE d = 0 AND `a.b` = 2 AND tiny < 0 AND big = 1"));
    }

    /** These days are missing from the calendar of {@code java.sql.Date}, in which Spark gives a scan its filters. */
    @Test
    void aFilterFindsTheDaysThatOctober1582Skipped() {
        it.replace("t=" + it.csv("day,at\n1582-10-09,1582-10-09T01:00:00Z\n1582-10-10,1582-10-10T01:00:00Z\n"));
        for (String filter : List.of(
                "day = '1582-10-10'",
                "day > '1582-10-09' OR day < '1000-01-01'",
                "day IN (DATE '1582-10-10', DATE '2000-01-01')",
                "at >= TIMESTAMP '1582-10-10 00:00:00Z'")) {
            assertEquals(List.of("[1]"), it.rows("SELECT count(*) FROM t WHERE " + filter), filter);
        }
    }

    /** Samoa went from 29 to 31 December 2011, so there {@code java.sql.Date} has no day in between. */
    @Test
    void aFilterFindsADayThatTheMachinesZoneSkipped() {
        it.replace("t=" + it.csv("day\n2011-12-30\n"));
        TimeZone usual = TimeZone.getDefault();
        TimeZone.setDefault(TimeZone.getTimeZone("Pacific/Apia"));
        try {
            for (String filter : List.of(
                    "day = '2011-12-30'", "day <= '2011-12-30'", "day IN (DATE '2011-12-30', DATE '2000-01-01')")) {
                assertEquals(List.of("[1]"), it.rows("SELECT count(*) FROM t WHERE " + filter), filter);
            }
        } finally {
            TimeZone.setDefault(usual);
        }
    }

    @Test
    void aFilterMeansTheSameDayToAnExecutorInAnotherZone() {
        it.replace("t=" + it.csv("day\n2026-03-02\n"));
        TimeZone usual = TimeZone.getDefault();
        try {
            TimeZone.setDefault(TimeZone.getTimeZone("Asia/Tokyo"));
            var planned = it.spark()
                    .sql("SELECT * FROM t WHERE day = '2026-03-02'")
                    .queryExecution()
                    .toRdd();
            TimeZone.setDefault(TimeZone.getTimeZone("America/Lima"));
            assertEquals(1, planned.count());
        } finally {
            TimeZone.setDefault(usual);
        }
    }

    /** The two columns' pages end at different rows, so skipping a page of one means skipping values of the other. */
    @Test
    void aFilterWorksBesideWideDecimals() {
        it.replace("t=" + it.parquet("""
                SELECT lpad(id, 8, '0') || repeat(md5(string(id)), 6) AS memo,
                       transform(sequence(1, 8), k -> CAST(xxhash64(id, k) AS DECIMAL(38, 2))) AS amounts
                FROM range(0, 16000, 1, 1)"""));
        String query = "SELECT count(*), max(amounts[0]) FROM t WHERE %s >= '00012000'";
        assertEquals(it.rows(query.formatted("substr(memo, 1, 8)")), it.rows(query.formatted("memo")));
    }

    @Test
    void typesThatOnlyOtherWritersMake() throws SQLException {
        it.replace("t="
                + byDuckDb("SELECT 255::UTINYINT a, 18446744073709551615::UBIGINT b, "
                        + "'1969-12-31 23:59:59.000001'::TIMESTAMP_NS c, NULL::TIMESTAMP_NS d"));
        assertEquals(List.of("[255,18446744073709551615,1969-12-31T23:59:59.000001,null]"), it.rows("FROM t"));
        Path finer = byDuckDb("SELECT '2026-01-01 00:00:00.000000001'::TIMESTAMP_NS c");
        assertFails(ErrorCode.UNSUPPORTED_INPUT, "finer than a microsecond", () -> it.replace("t=" + finer));
        Path time = byDuckDb("SELECT INTERVAL 1 DAY c");
        assertFails(ErrorCode.UNSUPPORTED_INPUT, "a type that Spark lacks", () -> it.replace("t=" + time));
    }

    @Test
    void csvTypesAreChosenSoThatNoValueChanges() {
        it.replace("t=" + it.csv("""
                \uFEFFid,code,amount,rate,huge,ok,day,ts,utc,note,none\r
                1,007,10.50,1.5,123456789012345678901,true,2026-01-02,2026-01-02 03:04:05.5,2026-01-02T03:00:00+01:00,"a,""b""
                c",\r

                -9223372036854775808,12,-0.01,1e-07,1,FALSE,,2026-01-03,2026-01-02T03:00:00Z,"",
                ,,,,,,,,,5" ž,"""));
        assertEquals(
                "struct<id:bigint,code:string,amount:decimal(18,2),rate:double,huge:decimal(38,0),ok:boolean,day:date,"
                        + "ts:timestamp_ntz,utc:timestamp,note:string,none:string>",
                it.spark().table("t").schema().catalogString());
        assertEquals(
                List.of(
                        "[-9223372036854775808,12,-0.01,1.0E-7,1,false,null,2026-01-03T00:00,,null,1767322800]",
                        "[1,007,10.50,1.5,123456789012345678901,true,2026-01-02,2026-01-02T03:04:05.500,a,\"b\"\nc,null,1767319200]",
                        "[null,null,null,null,null,null,null,null,5\" ž,null,null]"),
                it.rows("SELECT * EXCEPT (utc), unix_seconds(utc) FROM t"));
    }

    @Test
    void aLargeCsvFileIsSplitBetweenRecordsAndKeepsItsLineNumbers() {
        StringBuilder text = new StringBuilder("\uFEFFid,note\n");
        int records = 200_000;
        for (int id = 0; id < records; id++) {
            text.append(id).append(",\"").append("x".repeat(id % 180)).append("\"\"\n1,\n\"\n");
        }
        it.replace("t=" + it.csv(text.toString()));
        assertEquals(
                List.of("[200000,200000]"),
                it.rows("SELECT count(*), count(DISTINCT id) FILTER (WHERE length(note) = id % 180 + 5) FROM t"));
        Path bad = it.csv(text + "1,2,3\n");
        assertFails(ErrorCode.MALFORMED_CSV, "line " + (3 * records + 2) + ":", () -> it.replace("t=" + bad));
    }

    @Test
    void foldersWildcardsAndCompression() throws Exception {
        var rows = it.spark().sql("SELECT id, 'p:' || id % 2 AS part FROM range(3)");
        rows.write().partitionBy("part").parquet(it.folder() + "/deep/p [1]");
        rows.write().partitionBy("part").option("header", true).csv(it.folder() + "/c");
        try (var out = new GZIPOutputStream(Files.newOutputStream(it.folder().resolve("x.tsv.gz")))) {
            out.write("part\tid\np:0\t0\np:1\t1\np:0\t2\n".getBytes());
        }
        it.replace("a=" + it.folder() + "/deep/p [1]", "b=" + it.folder() + "/c", "c=" + it.folder() + "/*.gz");
        for (String table : List.of("a", "b", "c")) {
            assertEquals(List.of("[0,p:0]", "[1,p:1]", "[2,p:0]"), it.rows("SELECT id, part FROM " + table));
        }
        rows.write().parquet(it.folder() + "/nested/one");
        rows.write().parquet(it.folder() + "/nested/two/three");
        assertEquals(
                6, it.replace("a=" + it.folder() + "/nested").tables().get("a").rows());
    }

    @Test
    void skippingFilesAndPagesLosesNoRow() {
        String rows = """
                SELECT id, CAST(id % 50000 AS INT) AS saw, xxhash64(id) AS noise, 'k' || id AS text,
                       nullif(CAST(id AS DECIMAL(30, 2)), 70001) AS wide, CAST(id % 100 AS TINYINT) AS tiny,
                       date_from_unix_date(CAST(id DIV 1000 AS INT) - 50) AS day, timestamp_seconds(id) AS instant,
                       TIMESTAMP_NTZ '2026-01-01' + make_dt_interval(0, 0, 0, id) AS ts
                FROM range(0, 400000, 1, 2)""";
        it.replace("t=" + it.parquet(rows));
        it.spark().sql(rows).createOrReplaceTempView("original");
        for (String filter : List.of(
                "id = 199999 OR id > 399998",
                "id < 200000 AND id >= 199999",
                "saw BETWEEN 21000 AND 21010",
                "text = 'k45678' OR wide IS NULL",
                "NOT (id <= 200000) AND tiny = 7",
                "day <= DATE '1969-11-12'",
                "instant = timestamp_seconds(200000)",
                "ts >= TIMESTAMP_NTZ '2026-01-03 07:33:19'")) {
            String digest = "SELECT count(*), bit_xor(xxhash64(*)) FROM %s WHERE " + filter;
            assertEquals(it.rows(digest.formatted("original")), it.rows(digest.formatted("t")), filter);
        }
        assertEquals(List.of(), it.rows("SELECT * FROM t WHERE ts < TIMESTAMP_NTZ '2026-01-01'"));
        var plan = it.spark()
                .sql("SELECT * FROM t WHERE ts > TIMESTAMP_NTZ '2026-01-03 07:33:19'")
                .queryExecution()
                .optimizedPlan();
        assertEquals(
                200_000, plan.collectLeaves().head().stats().rowCount().get().longValue());
    }

    @Test
    void aSnapshotIsAnOrdinaryIcebergTable() {
        it.replace("t=" + it.parquet("SELECT 1Y AS a, array('x') AS b"));
        it.append("t=" + it.parquet("SELECT array('y') AS B, 2Y AS a"));
        it.throughIceberg("t").createOrReplaceTempView("through_iceberg");
        assertEquals(List.of("[1,x]", "[2,y]"), it.rows("SELECT a, b[0] FROM t"));
        assertEquals(List.of("[1,x]", "[2,y]"), it.rows("SELECT a, b[0] FROM through_iceberg"));
    }

    private Path byDuckDb(String query) throws SQLException {
        Path file = it.folder().resolve(Integer.toHexString(query.hashCode()) + ".parquet");
        try (var duckDb = DriverManager.getConnection("jdbc:duckdb:")) {
            duckDb.createStatement().execute("COPY (%s) TO '%s'".formatted(query, file));
        }
        return file;
    }
}
