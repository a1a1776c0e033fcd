package hypercube.cli.shell;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.cli.client.FailoverSession;
import hypercube.cli.client.GatewayProcess;
import hypercube.cli.client.GatewaySession;
import hypercube.cli.client.ProgressWatcher;
import hypercube.cli.terminal.ProgressLine;
import hypercube.cli.terminal.ResultTable;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import hypercube.testing.KnownIssue;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shells set their sessions up, the tables change, and their gateway is killed. Each test then asks one of them. */
@Tag("slow")
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class FailoverTest {
    private static final String VALUES = "SELECT rows, drawn, moment, nested, text";
    private static final List<FailoverSession> OPENED = new ArrayList<>();

    private static Path folder;
    private static GatewayProcess gateway;

    private static Client pinned;
    private static Client pinnedIndirectly;
    private static Client unpinned;
    private static Client pinnedToTheFirst;
    private static Client withVariables;
    private static Client withViews;
    private static Client withViewOfChangedTable;
    private static Client withViewsOfFiles;
    private static Client withViewOfChangedFolder;
    private static Client withGlobalView;
    private static Client withCatalogView;
    private static Client withLostGlobalView;
    private static Client withIndirectGlobalView;
    private static Client withAPast;
    private static Client withRenamedView;
    private static Client withPastNamesakes;
    private static Client withViewOfDeletedFile;
    private static Client bystander;
    private static String valuesBefore;
    private static CompletableFuture<String> interrupted;

    /** A shell, and what it printed last. */
    private static final class Client {
        private final ShellInterpreter interpreter;
        private String printed;

        Client(String statements) {
            var progress = new ProgressLine(System.err, ProgressLine.Screen.PLAIN);
            var gateways = FailoverSession.remote(gateway.urls(), progress);
            OPENED.add(gateways);
            interpreter = new ShellInterpreter(
                    gateways,
                    new ProgressWatcher(progress),
                    progress,
                    ResultTable.OutputFormat.CSV,
                    (table, text) -> printed = text);
            ask(statements);
        }

        /** The rows of the last statement, without their header. */
        synchronized String ask(String statements) {
            printed = "";
            interpreter.hear(statements);
            return printed.substring(printed.indexOf('\n') + 1).strip();
        }
    }

    @BeforeAll
    @Timeout(value = 10, unit = TimeUnit.MINUTES)
    static void killTheGateway(@TempDir Path temporary) throws Exception {
        folder = temporary;
        gateway = new GatewayProcess(folder);
        gateway.start();
        var operator = new Client(load("t", "x\n1\n", true) + load("u", "x\n1\n", true));
        pinned = new Client("CALL pin()");
        pinnedIndirectly = new Client("EXECUTE IMMEDIATE 'CALL hypercube.' || 'pin()'");
        pinnedToTheFirst = new Client("CALL pin(1)");
        unpinned = new Client("CALL pin(); CALL `unpin`()");
        withVariables = new Client("""
                SET TIME ZONE 'Europe/Berlin';
                DECLARE rows BIGINT DEFAULT 7; DECLARE drawn = rand(); DECLARE gone = 1; DECLARE text STRING;
                DECLARE moment = TIMESTAMP '2026-10-25 00:30:00Z' + INTERVAL 1 HOUR;
                DECLARE nested STRUCT<a: ARRAY<DOUBLE>, m: MAP<STRING, DECIMAL(9, 2)>, d: DATE, none: ARRAY<INT>>;
                SET VAR rows = (SELECT count(*) FROM t);
                SET VAR nested = (SELECT struct(array(rand(), NULL), map('k', count(*)), current_date(), array()) FROM t);
                EXECUTE IMMEDIATE 'SELECT uuid() || chr(39) || chr(92) || chr(36) || "{env:HOME}"' INTO text;
                DROP TEMPORARY VARIABLE gone""");
        valuesBefore = withVariables.ask(VALUES + ", unix_micros(moment)");
        withViews = new Client("""
                CREATE TEMP FUNCTION scaled(n BIGINT) RETURNS BIGINT RETURN n;
                CREATE OR REPLACE TEMP FUNCTION scaled(n BIGINT) RETURNS BIGINT RETURN 10 * n;
                CREATE TEMP VIEW altered AS SELECT 0 AS n; ALTER VIEW altered AS SELECT count(*) AS n FROM t;
                CACHE LAZY TABLE cached AS SELECT count(*) AS n FROM t;
                CREATE TEMP VIEW dropped AS SELECT 1; DROP VIEW dropped""");
        withViewOfChangedTable = new Client("CREATE TEMP VIEW everything AS SELECT * FROM u");
        Path days = Files.createDirectory(folder.resolve("days"));
        Path monday = Files.writeString(days.resolve("monday.csv"), "monday");
        Path tuesday = Files.writeString(days.resolve("tuesday.csv"), "tuesday;late");
        withViewsOfFiles = new Client("""
                CREATE TEMP VIEW moved (day STRING) USING csv OPTIONS (path '%1$s');
                CREATE OR REPLACE TEMP VIEW moved (day STRING) USING csv OPTIONS (path '%2$s');
                CREATE TEMP VIEW cut (day STRING) USING csv OPTIONS (path '%2$s');
                CREATE OR REPLACE TEMP VIEW cut (day STRING) USING csv OPTIONS (path '%2$s', sep ';')""".formatted(monday.toUri(), tuesday.toUri()));
        withViewOfChangedFolder =
                new Client("CREATE TEMP VIEW days (day STRING) USING csv OPTIONS (path '%s')".formatted(days.toUri()));
        Files.writeString(days.resolve("wednesday.csv"), "wednesday");
        operator.ask(load("t", "x\n2\n", true) + load("u", "x,y\n1,2\n", false));

        Path brief = Files.writeString(folder.resolve("brief.csv"), "1");
        String viewOfBrief =
                "CREATE OR REPLACE TEMP VIEW v (x INT) USING csv OPTIONS (path '%s')".formatted(brief.toUri());
        withViewOfDeletedFile = new Client("CREATE TEMP VIEW v AS SELECT 2 AS x;" + viewOfBrief);
        withAPast = new Client(viewOfBrief + "; DROP VIEW v; DECLARE n = 7");
        withRenamedView = new Client("""
                CREATE TEMP VIEW v AS SELECT 1 AS x; ALTER VIEW v RENAME TO w; CREATE TEMP VIEW v AS SELECT 2 AS y""");
        withPastNamesakes = new Client("""
                USE spark_catalog.default;
                CREATE TEMP VIEW one AS SELECT * FROM csv.`%1$s`; DROP VIEW one;
                CREATE TEMP VIEW two AS SELECT * FROM csv.`%1$s`; ALTER VIEW two RENAME TO moved; DROP VIEW moved;
                CREATE TEMP VIEW three AS SELECT * FROM csv.`%1$s`; ALTER VIEW three AS SELECT 0 AS x; DROP VIEW three;
                CREATE TEMP VIEW five AS SELECT * FROM csv.`%1$s`;
                ALTER VIEW five AS SELECT length('create or replace temp') AS x; DROP VIEW five;
                CREATE TEMP VIEW four AS SELECT * FROM csv.`%1$s`; CREATE OR REPLACE TEMP VIEW four AS SELECT 4 AS x
                """.formatted(brief.toUri()));
        Files.delete(brief);

        bystander = new Client("SELECT 1");
        withIndirectGlobalView = new Client("EXECUTE IMMEDIATE 'CREATE GLOBAL TEMP VIEW the' || 'irs AS SELECT 1'");
        bystander.ask("DECLARE n = 7");
        withGlobalView = new Client("CREATE GLOBAL TEMP VIEW watch AS SELECT 'today'");
        withCatalogView = new Client("CREATE VIEW spark_catalog.default.kept AS SELECT 'today' AS day");
        withLostGlobalView = new Client("DECLARE n = 7; CREATE GLOBAL TEMP VIEW lost AS SELECT 'today'");

        var busy = new Client("");
        interrupted = CompletableFuture.supplyAsync(
                () -> busy.ask("CALL run('SELECT sum(hash(id)) FROM range(0, 1e15, 1, 1)', id => 'endless')"));
        while (!operator.ask("CALL status('endless', 100)").startsWith("running")) {
            assertTrue(!interrupted.isDone(), interrupted::join);
        }
        gateway.kill();
        gateway.start();
    }

    @AfterAll
    static void stop() throws InterruptedException {
        OPENED.forEach(FailoverSession::close);
        gateway.kill();
    }

    @Test
    void onlyWhatASessionStillHasMustBeMadeAgain() {
        assertEquals("7", withAPast.ask("SELECT n"));
        String message = assertThrows(CodedException.class, () -> withViewOfDeletedFile.ask("SELECT x FROM v"))
                .getMessage();
        assertTrue(message.contains("cannot be made again") && message.contains("brief"), message);
    }

    @Test
    void aRenamedViewKeepsItsNewName() {
        assertEquals("1,2", withRenamedView.ask("SELECT x, y FROM w, v"));
    }

    @Test
    void whatWasDoneToATemporaryViewIsNotDoneToALastingOneOfItsName() {
        Client owner = new Client("""
                USE spark_catalog.default;
                CREATE VIEW five AS SELECT 5 AS x;
                CREATE VIEW one AS SELECT 1 AS x; CREATE VIEW two AS SELECT 2 AS x; CREATE VIEW three AS SELECT 3 AS x""");
        assertEquals("4", withPastNamesakes.ask("TABLE four"));
        assertEquals("1,2,3", owner.ask("SELECT * FROM one, two, three"));
        assertEquals("5", owner.ask("TABLE five"));
    }

    @Test
    void aQuerySinceAVersionIsLimitedLikeAnyOther() {
        var client = new Client(".rows 2");
        assertEquals("2\n2", client.ask("SINCE VERSION 2 SELECT x FROM t, range(5)"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"-- my hunt\n", " /* 😀 /* nested */ */"})
    void aCommentMayPrecedeOurOwnClauses(String comment) {
        var client = new Client("SET spark.hypercube.param.least=0");
        String query = comment + "SINCE VERSION 2 SELECT x FROM t WHERE x > :least";
        assertEquals("2", client.ask(query));
        assertDoesNotThrow(() -> client.ask(comment + "EXPLAIN ANALYZE " + query));
    }

    @Test
    void theNextGatewaysViewIsNotTakenForTheSessionsOwn() {
        new Client("""
                CREATE GLOBAL TEMP VIEW watch AS SELECT 'yesterday';
                CREATE VIEW spark_catalog.default.kept AS SELECT 'yesterday' AS day""");
        String message = failureOf(withGlobalView, "TABLE global_temp.watch").message();
        assertTrue(message.contains("watch would no longer be the same"), message);
        message = failureOf(withCatalogView, "TABLE spark_catalog.default.kept").message();
        assertTrue(message.contains("kept would no longer be the same"), message);
        assertEquals("7", withLostGlobalView.ask("SELECT n"));
        assertEquals(
                ErrorCode.BAD_SQL,
                failureOf(withLostGlobalView, "TABLE global_temp.lost").code());
    }

    @Test
    void anotherClientsGlobalViewStopsOnlyThatClient() {
        new Client("CREATE GLOBAL TEMP VIEW theirs AS SELECT 2");
        assertEquals("7", bystander.ask("SELECT n"));
        String message =
                failureOf(withIndirectGlobalView, "TABLE global_temp.theirs").message();
        assertTrue(message.contains("theirs would no longer be the same"), message);
    }

    /** Two sessions stand for two gateways, at which another client gives the view different definitions. */
    @Test
    @KnownIssue(name = "shell-blamed-for-anothers-view", failsWith = "would no longer be the same")
    void aStatementThatCanHideNamesIsNotBlamedForAnothersView() {
        String define = "CREATE OR REPLACE GLOBAL TEMP VIEW earlier AS SELECT ";
        String sql = "DECLARE IDENTIFIER('n') = 7";
        var log = new SessionReplayLog();
        var first = newSession();
        log.replayAt(first);
        new Client(define + 1);
        log.record(first, sql, () -> first.execute(sql, Map.of()));

        new Client(define + 2);
        var next = newSession();
        assertDoesNotThrow(() -> log.replayAt(next));
        assertEquals(7, next.execute("SELECT n", Map.of()).get(0).getInt(0));
    }

    /** Three sessions stand for three gateways, each with its own value of a setting. */
    @Test
    void aGatewaysOwnSettingIsNotCarriedToTheNext() {
        var log = new SessionReplayLog();
        for (int move = 0; move < 3; move++) {
            var session = newSession();
            session.execute("SET folder=of-gateway-" + move, Map.of());
            log.replayAt(session);
            String sql = "DECLARE n%d = 1".formatted(move);
            log.record(session, sql, () -> session.execute(sql, Map.of()));
            assertEquals(
                    "of-gateway-" + move,
                    session.execute("SET folder", Map.of()).get(0).getString(1));
            assertEquals(1, session.execute("SELECT n0", Map.of()).get(0).getInt(0));
        }
    }

    @Test
    void aPinKeepsItsVersion() {
        assertEquals("1", pinned.ask("SELECT count(*) FROM t"));
        assertEquals("2", pinned.ask("CALL unpin(); SELECT count(*) FROM t"));
    }

    @Test
    void unpinningLetsTheVersionGo() {
        assertEquals(
                "1", pinnedToTheFirst.ask("CALL unpin(); CALL expire(keep => 3)"), "The first version is still held");
    }

    /** A busy gateway remembers only its latest queries. */
    @Test
    void followingEndsWithTheWorkAlthoughTheGatewayDoesNotKnowIt() {
        var progress = new ProgressLine(System.err, ProgressLine.Screen.PLAIN);
        var gateways = FailoverSession.remote(gateway.urls(), progress);
        OPENED.add(gateways);
        var session = gateways.current();
        assertTimeoutPreemptively(
                Duration.ofMinutes(1), () -> new ProgressWatcher(progress).follow(session, "forgotten", () -> 7));
    }

    @Test
    void itDoesNotMatterHowAStatementIsSpelt() {
        assertEquals("1", pinnedIndirectly.ask("SELECT count(*) FROM t"));
        assertEquals("2", unpinned.ask("SELECT count(*) FROM t"));
    }

    @Test
    void variablesKeepTheirValuesAndDefaults() {
        assertEquals(valuesBefore, withVariables.ask(VALUES + ", unix_micros(moment)"));
        assertEquals("7", withVariables.ask("SET VAR rows = DEFAULT; SELECT rows"));
        assertEquals(ErrorCode.BAD_SQL, failureOf(withVariables, "SELECT gone").code());
    }

    @Test
    void viewsAndFunctionsKeepTheirLastDefinitions() {
        assertEquals("20,2", withViews.ask("SELECT scaled(altered.n), cached.n FROM altered, cached"));
        assertEquals(ErrorCode.BAD_SQL, failureOf(withViews, "TABLE dropped").code());
    }

    @Test
    void aViewOfFilesKeepsItsLastPathAndOptions() {
        assertEquals("tuesday;late,tuesday", withViewsOfFiles.ask("SELECT moved.day, cut.day FROM moved, cut"));
    }

    @Test
    void aViewThatWouldListOtherFilesIsNotUsed() {
        String message = failureOf(withViewOfChangedFolder, "TABLE days").message();
        assertTrue(message.contains("view days would no longer be the same"), message);
    }

    /** A query and a statement come by different ways, and a remote client would alter the values of both. */
    @ParameterizedTest
    @ValueSource(strings = {"%s", "EXECUTE IMMEDIATE \"%s\""})
    void timesArePrintedAsSparkHasThem(String form) {
        var client = new Client("SET TIME ZONE 'America/New_York'");
        String sql = """
                SELECT TIMESTAMP '2026-03-02 21:00:00', TIMESTAMP '0001-01-01 00:00:00', DATE '1582-10-10' AS d,
                  DATE '+12345-01-01' AS d, INTERVAL 200000 DAY, map(DATE '1582-10-10', array(INTERVAL 13 MONTH))""";
        assertEquals(
                "2026-03-02 21:00:00,0001-01-01 00:00:00,1582-10-10,+12345-01-01,INTERVAL '200000' DAY,"
                        + "{1582-10-10:[INTERVAL '13' MONTH]}",
                client.ask(form.formatted(sql)).replace("\"", ""));
    }

    @ParameterizedTest
    @ValueSource(strings = {"%s", "EXECUTE IMMEDIATE \"%s\""})
    void aMapKeepsTwoKeysThatTheClocksShowAlike(String form) {
        var client = new Client("SET TIME ZONE 'America/New_York'");
        String sql = "SELECT map(TIMESTAMP '2026-11-01 05:30:00Z', 1, TIMESTAMP '2026-11-01 06:30:00Z', 2) AS m";
        assertEquals("\"{2026-11-01 01:30:00 -> 1, 2026-11-01 01:30:00 -> 2}\"", client.ask(form.formatted(sql)));
    }

    @Test
    void aScriptKeepsItsCarriageReturnsAndMayHaveAByteOrderMark() throws IOException {
        var client = new Client("");
        String script = "\uFEFF.mode json\r.mode csv\r\nSELECT hex('a\rb\r\nc') AS h;\r\nquit\r\nSELECT 1;";
        new Shell(client.interpreter, null, null).follow(new BufferedReader(new StringReader(script)));
        assertEquals("h\n610D620D0A63\n", client.printed);
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT 'O'Brien';", "/* tonight's load *", "SELECT `a;", ".tables ;"})
    void noStatementIsSkippedInSilence(String mistake) {
        assertEquals(2, failureOf(new Client(""), mistake + "\nSELECT 1;").exitCode());
    }

    @Test
    void norIsOneAfterAValueWithTheSignsOfAComment() throws IOException {
        var client = new Client("");
        String script = "SET folder=/in/*;\nSELECT '${folder}' AS f;";
        new Shell(client.interpreter, null, null).follow(new BufferedReader(new StringReader(script)));
        assertEquals("f\n/in/*\n", client.printed);
    }

    @Test
    void aSessionThatWouldComeOutDifferentlyIsNotUsed() {
        for (int attempt = 0; attempt < 2; attempt++) {
            String message =
                    failureOf(withViewOfChangedTable, "TABLE everything").message();
            assertTrue(message.contains("view everything would no longer be the same"), message);
        }
    }

    @Test
    void aCallThatLosesItsGatewayMayHaveTakenEffect() {
        assertEquals(
                ErrorCode.OUTCOME_UNKNOWN,
                CodedFailure.of(assertThrows(RuntimeException.class, interrupted::join))
                        .code());
    }

    /** Spark answers Ctrl-C in the same words whether or not the procedure has already published something. */
    @Test
    void soMayOneThatIsInterrupted() {
        var busy = new Client("");
        var call = CompletableFuture.supplyAsync(
                () -> failureOf(busy, "CALL run('SELECT sum(hash(id)) FROM range(0, 1e15, 1, 1)', id => 'stopped')"));
        var operator = new Client("");
        while (!operator.ask("CALL status('stopped', 100)").startsWith("running")) {
            assertTrue(!call.isDone(), () -> call.join().message());
        }
        busy.interpreter.cancel();
        assertEquals(ErrorCode.OUTCOME_UNKNOWN, call.join().code());
        assertTrue(
                call.join().message().matches("(?s).*key => '[0-9a-f-]{36}'.*"),
                call.join().message());
    }

    @Test
    void aLoadWithoutAKeyGetsTheOneThatTheShellWouldName() throws IOException {
        var gateways = FailoverSession.remote(gateway.urls(), new ProgressLine(System.err, ProgressLine.Screen.PLAIN));
        OPENED.add(gateways);
        String load = load("keyed", "x\n1\n", true);
        gateways.current().withResultOf(load, "chosen", ResultTable::of);
        var client = new Client(load.replace(");", ", key => 'chosen');"));
        assertEquals("1", client.ask("SELECT count(*) FROM keyed"));
    }

    @Test
    void aStatementThatItsGatewayRejectsIsNotInDoubt() {
        var client = new Client("");
        assertEquals(
                ErrorCode.FILE_NOT_FOUND,
                failureOf(client, "CALL load(map('v', array('/nowhere.csv')))").code());
        assertEquals(ErrorCode.BAD_SQL, failureOf(client, "CALL load()").code());
        assertEquals(
                ErrorCode.BAD_SQL,
                failureOf(client, "SELEC 'UNAVAILABLE: [DISK_FULL] no'").code());
        assertEquals(
                ErrorCode.BAD_SQL,
                failureOf(client, "EXECUTE IMMEDIATE 'SELECT 1 / (x - x) FROM t'")
                        .code());
        assertEquals(
                ErrorCode.BAD_OPTION,
                failureOf(client, "SET spark.sql.ansi.enabled=perhaps").code());
    }

    /** Only a remote client looks columns up by their names, and this class has a gateway at hand. */
    @Test
    void aResultMayHaveTwoColumnsOfOneName() {
        var client = new Client("");
        assertEquals("1,2,3", client.ask("SELECT *, 3 AS X_1 FROM t a JOIN t b ON b.x = a.x + 1"));
        assertEquals("x,x,X_1", client.printed.lines().findFirst().orElseThrow());
        assertEquals(
                "[{x:1,x_1:2}]",
                client.ask("SELECT array(struct(a.x, b.x)) FROM t a JOIN t b ON b.x = a.x + 1")
                        .replace("\"", ""));
    }

    private static GatewaySession newSession() {
        var gateways = FailoverSession.remote(gateway.urls(), new ProgressLine(System.err, ProgressLine.Screen.PLAIN));
        OPENED.add(gateways);
        return gateways.current();
    }

    private static CodedFailure failureOf(Client client, String sql) {
        return CodedFailure.of(assertThrows(RuntimeException.class, () -> client.ask(sql)));
    }

    private static String load(String table, String csv, boolean append) throws IOException {
        Path file = Files.writeString(Files.createTempFile(folder, table, ".csv"), csv);
        return "CALL load(map('%s', array('%s')), append => %s);".formatted(table, file, append);
    }
}
