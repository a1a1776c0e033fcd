package hypercube.store;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.List;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.types.Metadata;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No session's Parquet settings change what the store writes, or how it is read. */
@Tag("slow")
class SessionSettingsTest {
    @TempDir
    Path folder;

    private Fixture it;

    @BeforeEach
    void open() {
        it = Fixture.in(folder);
    }

    @ParameterizedTest
    @ValueSource(strings = {"LEGACY", "EXCEPTION"})
    void oldDatesAreWrittenAsTheyAre(String mode) {
        it.spark().conf().set("spark.sql.parquet.datetimeRebaseModeInWrite", mode);
        it.spark().conf().set("spark.sql.parquet.int96RebaseModeInWrite", mode);
        it.spark().conf().set("spark.sql.parquet.outputTimestampType", "INT96");
        it.spark().conf().set("spark.sql.parquet.writeLegacyFormat", true);
        it.change(
                "t",
                "CREATE TABLE t AS SELECT /*+ COALESCE(1) */ date(s) AS d, timestamp(s) AS ts"
                        + " FROM VALUES ('1000-01-01'), ('1582-10-10'), ('2026-01-01') AS v(s)");
        it.change("t", "DELETE FROM t WHERE year(d) = 2026");
        it.throughIceberg("t").createOrReplaceTempView("through_iceberg");
        for (String table : List.of("t", "through_iceberg")) {
            assertEquals(
                    List.of("[1000-01-01,1000-01-01 00:00:00]", "[1582-10-10,1582-10-10 00:00:00]"),
                    it.rows("SELECT string(d), string(ts) FROM " + table));
            assertEquals(List.of("[1]"), it.rows("SELECT count(*) FROM " + table + " WHERE d = DATE '1000-01-01'"));
        }
    }

    @Test
    void fieldsAreFoundByTheirNames() {
        it.spark()
                .range(7, 8)
                .select(functions.col("id").as("a", Metadata.fromJson("{\"parquet.field.id\": 5}")))
                .createOrReplaceTempView("numbered");
        it.change("t", "CREATE TABLE t AS SELECT struct(a) AS s FROM numbered");
        it.spark().conf().set("spark.sql.parquet.fieldId.read.enabled", true);
        it.spark().conf().set("spark.sql.parquet.fieldId.read.ignoreMissing", true);
        assertEquals(List.of("[[7]]"), it.rows("FROM t"));
    }

    /** Spark copies every setting of a session into Hadoop's configuration. */
    @Test
    void parquetsOwnSettingsAreIgnored() {
        it.spark().conf().set("parquet.crypto.factory.class", "no.such.Factory");
        it.spark().conf().set("parquet.read.filter", "no.such.Filter");
        it.spark().conf().set("spark.sql.parquet.binaryAsString", true);
        it.spark().conf().set("spark.sql.parquet.inferTimestampNTZ.enabled", false);
        it.change("t", "CREATE TABLE t AS SELECT X'FF00' AS b, TIMESTAMP_NTZ '1000-01-01 12:00:00' AS ts");
        for (boolean isVectorized : List.of(true, false)) {
            it.spark().conf().set("spark.sql.parquet.enableVectorizedReader", isVectorized);
            assertEquals(List.of("[FF00,1000-01-01 12:00:00]"), it.rows("SELECT hex(b), string(ts) FROM t"));
        }
    }
}
