package hypercube.store;

import static hypercube.core.error.ErrorCode.BAD_OPTION;
import static hypercube.core.error.ErrorCode.MALFORMED_CSV;
import static hypercube.core.error.ErrorCode.SCHEMA_MISMATCH;
import static hypercube.store.Fixture.assertFails;
import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.store.input.CsvOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each option settles what a refusal says that it does, and a load tells what it left out. */
@Tag("slow")
class CsvOptionsTest {
    private Fixture it;

    @BeforeEach
    void open(@TempDir Path folder) {
        it = Fixture.in(folder);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            delimiter   | ;             | id;amount, EUR~1;10,50                 | [1,10.50]
            header      | 0             | 1,2~3,4                                | [1,2] [3,4]
            header      | 1             | 1,2~3,4                                | [3,4]
            header      | 2-3           | Title~id,amount~,EUR~1,1.50            | [1,1.50]
            footer      | 2             | a,b~1,2~Printed today~Page 1           | [1,2]
            footer      | 0             | a,b~x,2~Total,2~,                      | [Total,2] [null,null] [x,2]
            nulls       | ?,pending     | a,b~?,1~NA,pending                     | [NA,null] [null,1]
            types       | A INT, b STRING | a,b~007,1.50~8,x                     | [7,1.50] [8,x]
            date_format | d/M/yy        | a,b~01/02/26,01/02/26 9:30             | [2026-02-01,2026-02-01T09:30]
            date_format | yyyy-dd-MM    | a~2026-01-02~2026-30-01                | [2026-01-30] [2026-02-01]
            date_format | HH.mm d/M/yyyy | a~09.30 1/2/2026                      | [2026-02-01T09:30]
            decimal     | ,             | a;b~1.234;1,234                        | [1234,1.234]
            decimal     | .             | a;b~1.234;1,234                        | [1.234,1234]
            unit        | $             | a,b~-$1.50,$ sign~2.50 $,x             | [-1.50,$ sign] [2.50,x]
            """)
    void anOptionSettlesTheDoubt(String option, String value, String lines, String rows) {
        append(it.csv(lines.replace('~', '\n')), Map.of(option, value));
        assertEquals(rows, String.join(" ", it.rows("FROM t")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"windows-1252", "UTF-16", "UTF-16LE"})
    void anotherEncodingMustBeNamed(String encoding) throws IOException {
        Path file = Files.write(it.folder().resolve("a.csv"), "id;city\n1;Zürich €\n".getBytes(encoding));
        assertFails(MALFORMED_CSV, "--encoding", () -> append(file, Map.of()));
        assertFails(MALFORMED_CSV, "not US-ASCII", () -> append(file, Map.of("encoding", "ascii")));
        append(file, Map.of("encoding", encoding));
        assertEquals(List.of("[1,Zürich €]"), it.rows("SELECT id, city FROM t"));
    }

    @Test
    void anAppendTakesNamesAndPaddedNumbersWhenToldTo() {
        append(it.csv("src,dst\n1,2\n"), Map.of());
        append(it.csv("0042,3\n"), Map.of("header", "0", "columns", "dst,src", "types", "dst BIGINT"));
        assertEquals(List.of("[1,2]", "[3,42]"), it.rows("FROM t"));
        Path more = it.csv("src,dst\n1,2\n");
        assertFails(SCHEMA_MISMATCH, "cannot make it STRING", () -> append(more, Map.of("types", "dst STRING")));
        assertFails(BAD_OPTION, "the column dts", () -> append(more, Map.of("types", "dts BIGINT")));
    }

    @Test
    void aNumberThatContradictsTheDecimalMarkIsRefused() {
        Path file = it.csv("id;amount\n1;NaN\n2;1.50\n");
        assertFails(
                MALFORMED_CSV,
                "line 3: '1.50' in the column amount is no number",
                () -> append(file, Map.of("decimal", ",")));
    }

    @Test
    void numbersThatMayBeDatesNeedTheirType() {
        Path file = it.csv("zip,day,days\n46052,46052,3\n");
        assertFails(MALFORMED_CSV, "--types 'day BIGINT'", () -> append(file, Map.of()));
        assertEquals(1, append(file, Map.of("types", "day BIGINT")).rows());
    }

    @Test
    void aTotalIsHeldAgainstAllPiecesOfALargeFile() {
        String rows = ("x".repeat(1000) + ",2\n").repeat(14_000);
        assertEquals(
                14_000,
                append(it.csv("name,amount\n" + rows + "Total,28000\n"), Map.of())
                        .rows());
    }

    @Test
    void aLoadTellsWhatItLeftOut() throws IOException {
        Path file =
                Files.writeString(it.folder().resolve("a.csv"), "March,\nid,the amount\n1,1.50\n2,n/a\nTotal,1.50\n");
        LoadedTable table = append(file, Map.of());
        assertEquals(2, table.rows());
        assertEquals("id BIGINT, `the amount` DECIMAL(18,2)", table.columns());
        assertEquals(
                List.of(
                        "In the column the amount, 'n/a' was read as NULL.",
                        "a.csv: left out the total, from line 5 on. --footer 0 keeps every row.",
                        "a.csv: the header is on line 2, and the text above it was left out."),
                table.notes());
    }

    @ParameterizedTest
    @CsvSource({
        "separator,;",
        "delimiter,ab",
        "encoding,no such",
        "header,3-2",
        "footer,-1",
        "columns,''",
        "types,a",
        "types,a ARRAY<INT>",
        "types,a VARCHAR(2)",
        "date_format,dd/mm/yyyy",
        "date_format,d/M/yyyy hh:mm",
        "decimal,x",
        "quotes,single",
        "skip,''",
        "unit,1"
    })
    void aBadOptionIsRefusedByName(String option, String value) {
        assertFails(BAD_OPTION, option, () -> new CsvOptions(Map.of(option, value)));
    }

    private LoadedTable append(Path file, Map<String, String> options) {
        List<LoadedTable> tables = new ArrayList<>();
        var sources = List.of(new LoadSpec.Source("t", file.toString()));
        it.store()
                .load(
                        it.spark(),
                        new LoadSpec(LoadSpec.Mode.APPEND, PublishConditions.NONE, sources, new CsvOptions(options)),
                        tables::add);
        return tables.get(0);
    }
}
