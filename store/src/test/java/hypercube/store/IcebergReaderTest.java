package hypercube.store;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Iceberg's own reader gives a snapshot's values, whatever their type and encoding. */
@Tag("slow")
class IcebergReaderTest {
    /** A type that Iceberg lacks is compared as the one under which Iceberg shows it. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "n % 3 = 0                                                   | c",
                "NULL                                                        | c",
                "parse_json(to_json(struct(n, array(n, 1))))                   | c",
                "struct(n % 2 = 0 AS b, parse_json(n::STRING) AS v, NULL AS z) | c",
                "array(parse_json(n::STRING), NULL)                            | c",
                "map(id, parse_json(n::STRING))                                | c",
                "array(NULL)                                                   | c",
                "array()                                                       | c",
                "map(id, NULL)                                                 | c",
                "map()                                                         | c",
                "struct(NULL AS z)                                             | c",
                "array(n % 2 = 0)                                              | c",
                "(n % 100)::TINYINT                                          | c",
                "n::SMALLINT                                                 | c",
                "n::INT                                                      | c",
                "n::FLOAT                                                    | c",
                "n / 7                                                       | c",
                "n::DECIMAL(9, 2)                                            | c",
                "n::DECIMAL(18, 2)                                           | c",
                "n::DECIMAL(38, 2)                                           | c",
                "md5(n::STRING)                                              | c",
                "n::STRING COLLATE UTF8_LCASE                                | c",
                "unhex(md5(n::STRING))                                       | c",
                "date_from_unix_date(n::INT)                                 | c",
                "timestamp_micros(n)                                         | c",
                "timestamp_micros(n)::TIMESTAMP_NTZ                          | c",
                "make_ym_interval(0, n::INT)                                 | c::INT",
                "make_dt_interval(0, 0, 0, n)                                | c::BIGINT * 1000000"
            })
    void ofColumn(String value, String asShown, @TempDir Path folder) {
        Fixture it = Fixture.in(folder);
        String rows = "SELECT id, %s AS c FROM (SELECT id, nullif(%s, 2) AS n FROM range(0, 3000, 1, 1))";
        it.change("t", "CREATE TABLE t AS " + rows.formatted(value, "id"));
        it.change("t", "INSERT INTO t " + rows.formatted(value, "id % 5"));
        it.throughIceberg("t").createOrReplaceTempView("through_iceberg");
        List<String> own = it.rows("SELECT id, (%s)::STRING FROM t".formatted(asShown));
        assertEquals(6000, own.size());
        assertEquals(own, it.rows("SELECT id, c::STRING FROM through_iceberg"));
    }
}
