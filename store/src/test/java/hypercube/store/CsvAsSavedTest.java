package hypercube.store;

import static hypercube.core.error.ErrorCode.MALFORMED_CSV;
import static hypercube.core.error.ErrorCode.SCHEMA_MISMATCH;
import static hypercube.store.Fixture.assertFails;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Without any option, a CSV file as people save it loads as the clean one does, or is refused with its cause. */
@Tag("slow")
class CsvAsSavedTest {
    private static final String CLEAN = """
            id,amount,ts,country
            1,1000.50,2026-01-30 09:00,NA
            2,-950.00,2026-02-03 14:30,DE
            3,,2026-02-04 00:10,US
            """;
    private static final String SEMICOLONS = CLEAN.replace(',', ';');

    private Fixture it;

    @BeforeEach
    void open(@TempDir Path folder) {
        it = Fixture.in(folder);
    }

    static Stream<String> variants() {
        return Stream.of(
                CLEAN,
                SEMICOLONS,
                CLEAN.replace(',', '|'),
                CLEAN.replace(',', '\t'),
                CLEAN.replace(",", ", "),
                CLEAN.replace("\n", ",\n"),
                SEMICOLONS.replace(";", "\";\"").replaceAll("(?m)^.+$", "\"$0\""),
                "sep=;\n" + SEMICOLONS,
                "March transfers,,,\n,,,\n" + CLEAN,
                "Transfers, March\n\n" + SEMICOLONS.replace('.', ','),
                "# Exported: 2026-03-01\n# Source: ledger\n" + CLEAN,
                CLEAN + "  \n,,,\n,,,\n",
                CLEAN + "Total,50.50,,\n,,,\n",
                CLEAN + ",,,\nTotal,50.50,,\n",
                CLEAN.replace(",,", ",n/a,"),
                CLEAN.replace("1000.50", "\"1,000.50\"").replace("-950.00", "(950.00)"),
                SEMICOLONS.replace("1000.50", "1.000,50").replace("-950.00", "950,00-"),
                CLEAN.replaceAll("(\\d{4})-(..)-(..)", "$3/$2/$1"),
                CLEAN.replaceAll("(\\d{4})-(..)-(..)", "$3.$2.$1"),
                CLEAN.replaceAll("(\\d{4})-0(.)-(..)", "$2/$3/$1")
                        .replace("14:30", "2:30 PM")
                        .replace("00:10", "12:10 AM"),
                CLEAN.replace("2026-01-30", "30 Jan 2026").replace("2026-02-03", "2026/02/03"));
    }

    @ParameterizedTest
    @MethodSource("variants")
    void aVariantLoadsAndAppendsAsTheCleanFile(String text) {
        it.replace("t=" + it.csv(text));
        it.append("t=" + it.csv(text));
        assertEquals("struct<id:bigint,amount:decimal(18,2),ts:timestamp_ntz,country:string>", columns());
        assertEquals(
                Stream.of(
                                "[1,1000.50,2026-01-30T09:00,NA]",
                                "[2,-950.00,2026-02-03T14:30,DE]",
                                "[3,null,2026-02-04T00:10,US]")
                        .flatMap(row -> Stream.of(row, row))
                        .toList(),
                it.rows("FROM t"));
    }

    static Stream<Arguments> doubtful() {
        return Stream.of(
                arguments("day\n01/02/2026\n", 2, "--date-format d/M/yyyy or --date-format M/d/yyyy"),
                arguments("day\n30/01/26\n", 2, "--date-format"),
                arguments("day\n30/01/2026\n01/30/2026\n", 3, "is not written like '30/01/2026'"),
                arguments("day\n2026-01-30\n0000-00-00\n", 3, "--nulls '0000-00-00'"),
                arguments("ts\n2026-01-30 09:00\n2026-01-30 25:00\n", 3, "--nulls"),
                arguments("id,amount\n1,\"1,234\"\n", 2, "may be 1234 or 1.234. Give --decimal"),
                arguments("id;amount\n1;950\n2;1.234\n", 3, "--decimal"),
                arguments("id,tags\n1,\"1,2\"\n", 2, "--types 'tags STRING'"),
                arguments("amount\n1.50\n#DIV/0!\n2.50\n", 3, "--nulls '#DIV/0!'"),
                arguments("amount\n10\npending\n20\n", 3, "--nulls 'pending'"),
                arguments("amount\n$1.50\n$2.50\n", 2, "--unit"),
                arguments("amount\n10 EUR\n20 EUR\n", 2, "--unit"),
                arguments("id,amount\n,EUR\n1,1.50\n2,2.50\n", 2, "--header 1-2"),
                arguments("1,Ada,10.50\n2,Ben,4.25\n", 1, "--header 0"),
                arguments("Staff,\nname,city\nAda,Rome\n", 1, "--header"),
                arguments("route\nLHR|JFK\nCDG|747\nAMS|FRA\n", 1, "--header"),
                arguments("ACC1,ACC2\nACC2,ACC31\n", 1, "--header 0"),
                arguments("amount\n10\n(20)\n", 3, "--types 'amount BIGINT'"),
                arguments("amount\n10\n1 234\n", 3, "--types 'amount BIGINT'"),
                arguments("value_date\nn/a\n46052\n46053\n", 3, "--types 'value_date BIGINT'"),
                arguments("id;amount, EUR\n1;10,50\n", 1, "--delimiter"),
                arguments("name,city,amount\nAda,Rome,1\nTotal,,7\n", 3, "--footer 1"),
                arguments("name,city,amount\nAda,Rome,1\nSubtotal,,1\nBen,Oslo,2\n", 3, "--footer 0"),
                arguments("name,amount\nAda,1.50\nBen,2.00\n,3.50\n", 4, "--footer 1"),
                arguments("firm,listed,sales\nEni,0,50\nShell,1,70\nTotal,1,90\n", 4, "--footer 0"),
                arguments("name,amount,unit\nAda,1.50,EUR\nBen,2.00,EUR\nTotal,3.50,EUR\n", 4, "--footer 1"),
                arguments("name,amount\nAda,1.50\nBen,2.00\nTotal for March,3.50\n", 4, "--footer 1"),
                arguments("name,city\nAda,Rome\nname,city\nBen,Oslo\n", 3, "repeats the header"));
    }

    @ParameterizedTest
    @MethodSource("doubtful")
    void aDoubtfulFileIsRefusedWithItsLineAndTheOptionThatSettlesIt(String text, int line, String advice) {
        Path file = it.csv(text);
        assertFails(MALFORMED_CSV, ", line " + line + ":", () -> it.replace("t=" + file));
        assertFails(MALFORMED_CSV, advice, () -> it.replace("t=" + file));
        assertTrue(it.store().latest().isEmpty());
    }

    @Test
    void aTelephoneNumberWithAPointDoesNotBecomeAFraction() {
        Path file = it.csv("id,phone\n1,+1.4155550100\n2,+44.2079460000\n");
        assertFails(MALFORMED_CSV, "--types 'phone STRING'", () -> it.replace("t=" + file));
    }

    @ParameterizedTest
    @ValueSource(strings = {"0042", "+42", "-042", "(42)", "42-", "555 123", "\u0664\u0662"})
    void anAppendDoesNotTurnAnIdentifierIntoANumber(String account) {
        it.replace("t=" + it.csv("src,dst\n42,7\n"));
        assertFails(
                MALFORMED_CSV,
                "line 2: the column dst is BIGINT, which cannot hold '" + account + "'",
                () -> it.append("t=" + it.csv("src,dst\n9," + account + "\n")));
        assertEquals(List.of("[42,7]"), it.rows("FROM t"));
    }

    @Test
    void anotherFilesDecimalCommaDoesNotMultiplyAPlainNumber() {
        it.replace("t=" + it.csv("id,amount\n1,0.125\n"));
        String plain = "t=" + it.csv("id,amount\n2,1.250\n");
        String german = "t=" + it.csv("id;amount\n3;2,5\n");
        it.append(plain, german);
        assertEquals(List.of("[1,0.125]", "[2,1.250]", "[3,2.500]"), it.rows("FROM t"));
    }

    @Test
    void datesWithPointsDoNotSettleTheOrderOfDatesWithSlashes() {
        String american = "t=" + it.csv("id,day\n1,01/02/2026\n");
        String german = "t=" + it.csv("id;day\n2;02.01.2026\n");
        assertFails(MALFORMED_CSV, "--date-format M/d/yyyy", () -> it.replace(american, german));
    }

    @ParameterizedTest
    @ValueSource(strings = {"csv", "parquet"})
    void aFolderMayPadAMonthButNotAnAccount(String format) {
        it.replace(folderOfOneRow(format, "12"));
        it.append(folderOfOneRow(format, "01"));
        assertFails(
                format.equals("csv") ? MALFORMED_CSV : SCHEMA_MISMATCH,
                "'0042'",
                () -> it.append(folderOfOneRow(format, "0042")));
        assertEquals(List.of("[0,12]", "[0,1]"), it.rows("FROM t"));

        it.replace(folderOfOneRow(format, "02"));
        it.append(folderOfOneRow(format, "03"));
        assertEquals(List.of("[0,02]", "[0,03]"), it.rows("FROM t"));
    }

    private String folderOfOneRow(String format, String value) {
        Path folder = it.folder().resolve("in-" + value);
        it.spark()
                .range(0, 1, 1, 1)
                .write()
                .format(format)
                .option("header", true)
                .save(folder + "/part=" + value);
        return "t=" + folder;
    }

    @Test
    void textThatOnlyResemblesValuesStaysText() {
        List<String> rows = List.of(
                "Eni,1,NA,42,+4930123,10.100.200.201, a;b ",
                "Shell,5,NA,7,+4930124,10.100.200.202,n/a",
                "Total,7,NA,A17,+4930125,10.0.0.1,-");
        it.replace("t=" + it.csv("firm,2026,country,account,phone,address,memo\n" + String.join("\n", rows)));
        assertEquals(rows.stream().map(row -> "[" + row + "]").toList(), it.rows("FROM t"));
    }

    @Test
    void aRepeatedNameIsNumbered() {
        it.replace("t=" + it.csv("Account,account,Account_2\nA1,B2,C3\n"));
        assertEquals("struct<Account:string,account_3:string,Account_2:string>", columns());
        assertEquals(List.of("[A1,B2,C3]"), it.rows("FROM t"));
    }

    @Test
    void oneColumnMayHoldOtherDelimiters() {
        it.replace("t=" + it.csv("pair\n1;2\n3;4\n"));
        assertEquals(List.of("[1;2]", "[3;4]"), it.rows("FROM t"));
    }

    private String columns() {
        return it.spark().table("t").schema().catalogString();
    }
}
