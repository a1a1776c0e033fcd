package hypercube.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The commands over one embedded store, which they all use at once. */
@Tag("slow")
class CommandsTest {
    private static final String TRIANGLE =
            "SELECT a.src FROM edges a JOIN edges b ON b.src = a.dst JOIN edges c ON c.src = b.dst AND c.dst = a.src";

    private static Terminal terminal;

    @BeforeAll
    static void loadTwoVersions(@TempDir Path folder) throws Exception {
        terminal = new Terminal(folder);
        terminal.write("my edges.csv", "src,dst\n1,2\n2,3\n3,1\n");
        terminal.write("more.csv", "src,dst\n3,1\n");
        terminal.write("ragged.csv", "src,dst\n1,2\n1,2,3\n");
        terminal.write("other.csv", "colour\nred\n");
        terminal.write("corrupt.parquet", "PAR1 is how it begins");
        terminal.write("taken/notes.txt", "Mine.");
        terminal.write("batch/triangle.sql", TRIANGLE + ";\n");
        assertEquals(
                1, terminal.json("load", "edges=my edges.csv").get("version").asLong());
        assertEquals(
                2,
                terminal.json("load", "--append", "--key", "monday", "edges=more.csv")
                        .get("version")
                        .asLong());
    }

    @Test
    void aLoadThatIsRepeatedWithItsKeyChangesNothing() throws Exception {
        assertEquals(
                2,
                terminal.json("load", "--append", "--key", "monday", "edges=more.csv")
                        .get("version")
                        .asLong());
        var versions = terminal.json("versions").get("versions");
        assertEquals(List.of("3", "4"), versions.findValuesAsText("edges"));
    }

    @Test
    void theGuidesDailyExpiryRuns() throws Exception {
        var expiry = terminal.json("query", "CALL expire(keep => 10, older_than_hours => 48)");
        assertEquals("complete", expiry.get("status").asText());
        assertTrue(expiry.get("columns").toString().contains("version"), expiry::toString);
    }

    @Test
    void textBeyondAsciiSurvivesALocaleThatIsNotInstalled() throws Exception {
        String launcher = Terminal.ROOT.resolve("hypercube").toString();
        for (String locale : List.of("LANG=xx_XX.UTF-8", "LANG=xx_XX.UTF-8 LC_CTYPE=C.UTF-8")) {
            var script = "unset LC_ALL LC_CTYPE; " + locale + " exec \"$0\" \"$(printf 'z\\303\\274rich')\"";
            var ended = terminal.startProgram(List.of("sh", "-c", script, launcher))
                    .end()
                    .with(2);
            assertTrue(ended.err().contains("'zürich'"), ended.err());
        }
    }

    @Test
    void aQueryPublishesTheReportThatItPrints() throws Exception {
        var estimate = terminal.json("explain", TRIANGLE, "--workers", "64");
        var query = terminal.run(
                "query",
                "batch/triangle.sql",
                "--workers",
                "64",
                "--repeat",
                "2",
                "--out",
                "results/triangle",
                "--json");
        var report = query.with(0).json();
        assertEquals(report, terminal.read("results/triangle/_report.json"));
        assertEquals("complete", report.get("status").asText());
        assertEquals(2, report.get("version").asLong());
        assertEquals(6, report.get("result_rows").asLong());
        assertEquals(2, report.get("seconds").size());
        assertEquals(estimate.get("estimated_rows"), report.get("estimated_rows"));
        assertEquals(1, report.get("shuffle_rounds").asInt());
        assertTrue(query.err().contains("Estimate:"), query.err());
    }

    @Test
    void eachBlocksEstimateIsPrintedOnceAfterTheQuerys() throws Exception {
        var query = terminal.run("query", """
                SELECT count(*) FROM (SELECT src FROM (%s) GROUP BY src) ring
                JOIN edges onward ON onward.src = ring.src
                LEFT JOIN edges back ON back.dst = onward.src""".formatted(TRIANGLE), "--json");
        var report = query.with(0).json();
        var printed = query.err()
                .lines()
                .filter(line -> line.startsWith("Estimate"))
                .map(line -> line.replace(",", "").replaceFirst(".*?(\\d+) rows.*", "$1"))
                .toList();
        var reported = new ArrayList<>(report.get("blocks").findValuesAsText("estimated_rows"));
        assertEquals(2, reported.size());
        reported.add(0, report.get("estimated_rows").asText());
        assertEquals(reported, printed, query.err());
    }

    @Test
    void aPlanNeedsNoData() throws Exception {
        var plan = terminal.json(
                "plan",
                "r(a,b) s(b,c) t(c,a)",
                "--rows",
                "r=1e6",
                "--rows",
                "s=1e6",
                "--rows",
                "t=1e6",
                "--workers",
                "8");
        assertEquals(8, plan.get("cells").asInt());
        assertEquals(6e6, plan.get("estimated_rows").asDouble());
    }

    @Test
    void anOlderVersionCanBeReadPairwiseAsCsv() throws Exception {
        var query = terminal.run("query", TRIANGLE + " ORDER BY 1", "--version", "1", "--pairwise", "--format", "csv");
        assertEquals("src\n1\n2\n3\n", query.with(0).out());
    }

    @Test
    void theShellFollowsAScriptUntilItFails() throws Exception {
        var shell = terminal.start("shell");
        try (var input = shell.process().outputWriter()) {
            input.write("""
                    .mode csv
                    CREATE TEMP VIEW ones AS
                      SELECT dst, ';' AS mark FROM edges WHERE src = 1; TABLE ones;
                    SELECT nonsense;
                    SELECT 'never';
                    """);
        }
        assertEquals("dst,mark\n2,;\n", shell.end().with(2).out());
    }

    @Test
    void aScriptThatIsNotUtf8IsRefused() throws Exception {
        var shell = terminal.start("shell");
        try (var input = shell.process().outputWriter(StandardCharsets.ISO_8859_1)) {
            input.write("SELECT 'Zürich';\n");
        }
        var ended = shell.end().with(2);
        assertEquals("", ended.out());
        assertTrue(ended.err().contains("not in UTF-8"), ended.err());
    }

    /** The program {@code script} gives the shell a terminal. A shell above the test may have had SIGINT ignored. */
    @Test
    void controlCOnADumbTerminalDropsTheUnfinishedStatementAndKeepsTheSession() throws Exception {
        String command =
                "exec env --default-signal=INT TERM=dumb HYPERCUBE_JAVA_OPTIONS=-Duser.home=. '%s' shell --format csv"
                        .formatted(Terminal.ROOT.resolve("hypercube"));
        var shell = terminal.startProgram(List.of("script", "-qefc", command, "/dev/null"));
        try (var keys = new PrintStream(shell.process().getOutputStream(), true, UTF_8)) {
            shell.await(() -> Files.readString(shell.out()).contains("hypercube> "));
            keys.println("SELECT 'abandoned' AS a,");
            shell.await(() -> Files.readString(shell.out()).contains("  > "));
            keys.print('\003');
            shell.await(() -> StringUtils.countMatches(Files.readString(shell.out()), "hypercube> ") > 1);
            keys.println("SELECT 6 * 7 AS answer;");
            keys.println(".quit");
            String screen = shell.end().with(0).out();
            assertTrue(screen.contains("answer\r\n42"), screen);
        }
    }

    @Test
    void csvKeepsTheSpacesAndNullsAtItsEnd() throws Exception {
        var query = terminal.run("query", "SELECT explode(array('Ada  ', NULL, NULL)) AS name", "--format", "csv");
        assertEquals("name\nAda  \n\n\n", query.with(0).out());
    }

    /** A load that is saved is not reported as failed, since whoever repeated it would double it. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '#',
            value = {
                "1 # \"$0\" query 'TABLE edges' --format csv",
                "1 # echo 'TABLE edges;' | \"$0\" shell --format csv",
                "0 # \"$0\" load --append --key monday edges=more.csv"
            })
    void outputThatCannotBeWrittenIsReported(int exitCode, String command) throws Exception {
        String launcher = Terminal.ROOT.resolve("hypercube").toString();
        var ended = terminal.startProgram(List.of("sh", "-c", command + " >/dev/full", launcher))
                .end();
        assertTrue(ended.with(exitCode).err().contains("Standard output could not be written"), ended.err());
    }

    @Test
    void anInterruptedQueryPublishesNothing() throws Exception {
        var query = terminal.start("query", "SELECT sum(hash(id)) FROM range(1e15)", "--out", "interrupted/out");
        query.await(() -> Files.readString(query.err()).contains("%"));
        query.process().destroy();
        assertEquals(143, query.end().exitCode());
        assertFalse(terminal.has("interrupted"));
    }

    /** The error's code, what its message must mention, and the command. */
    static Stream<List<String>> badInputs() {
        return Stream.of(
                List.of("BAD_SQL", "`src`.*line 1 pos 7", "query", "SELECT scr FROM edges", "--out", "never/out"),
                List.of("BAD_SQL", "edges", "explain", "SELECT * FROM edgs"),
                List.of("BAD_SQL", "line 2 pos 11", "query", "SELECT *\nFROM edges ) x"),
                List.of("FILE_NOT_FOUND", "missing.sql", "query", "missing.sql"),
                List.of("FILE_NOT_FOUND", "missing.csv", "load", "edges=missing.csv"),
                List.of("CORRUPT_FILE", "corrupt.parquet", "load", "edges=corrupt.parquet"),
                List.of("MALFORMED_CSV", "(?i)line 3", "load", "edges=ragged.csv"),
                List.of("SCHEMA_MISMATCH", "other.csv.*src", "load", "--append", "edges=other.csv"),
                List.of("UNKNOWN_VERSION", "99", "night", "batch", "--version", "99", "--out", "never/night"),
                List.of("OUTPUT_EXISTS", "taken", "query", TRIANGLE, "--out", "taken"),
                List.of("OUTPUT_EXISTS", "taken", "night", "batch", "--out", "taken"),
                List.of(
                        "BAD_OPTION",
                        "payments",
                        "plan",
                        "edges(a,b) payments(b,c)",
                        "--rows",
                        "edges=5",
                        "--workers",
                        "4"),
                List.of("BAD_OPTION", "100000", "query", TRIANGLE, "--workers", "1000000"),
                List.of("BAD_OPTION", "Parquet", "query", TRIANGLE, "--format", "json", "--out", "never/out"),
                List.of("VERSION_CONFLICT", "99", "load", "edges=more.csv", "--if-version", "99"),
                List.of("BAD_OPTION", "TABLE=PATH", "load", "edges"),
                List.of("BAD_OPTION", "--workers", "query", TRIANGLE, "--workers", "0"),
                List.of("BAD_OPTION", "06:00", "night", "batch", "--out", "never", "--deadline", "dawn"),
                List.of("BAD_OPTION", "--home.*never://b/s", "load", "t=more.csv", "--home", "never://b/s"),
                List.of("BAD_OPTION", "--home.*URL", "cluster", "up", "--home", "never://b/s"),
                List.of(
                        "BAD_OPTION",
                        "s3a://b",
                        "cluster",
                        "up",
                        "--home",
                        "never",
                        "--set",
                        "spark.hypercube.store=s3a://b"),
                List.of("BAD_OPTION", "s3a", "load", "t=s3a://b/t.csv"),
                List.of("BAD_OPTION", "s3a://b/out", "query", TRIANGLE, "--out", "s3a://b/out"),
                List.of("BAD_OPTION", "s3a://b/out", "night", "batch", "--out", "s3a://b/out"),
                List.of("BAD_OPTION", "URL", "night", "hdfs://nn/batch", "--out", "never"),
                List.of("BAD_OPTION", "sc://", "versions", "--connect", "http://gateway"));
    }

    @ParameterizedTest
    @MethodSource("badInputs")
    void badInputGetsOneMessageAndChangesNothing(List<String> example) throws Exception {
        var words = Stream.concat(example.stream().skip(2), Stream.of("--json"));
        var ended = terminal.run(words.toArray(String[]::new)).with(2);
        assertEquals("failed", ended.json().get("status").asText());
        assertEquals(example.get(0), ended.json().at("/error/code").asText(), ended.err());
        var message = ended.json().at("/error/message").asText();
        assertTrue(message.matches("(?s).*" + example.get(1) + ".*"), message);
        assertTrue(ended.err().endsWith("hypercube: " + message + "\n"), ended.err());
        assertFalse(terminal.has("never") || terminal.has("never:"));
    }
}
