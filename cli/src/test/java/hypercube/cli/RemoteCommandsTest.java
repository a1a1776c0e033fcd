package hypercube.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import hypercube.cli.client.GatewayProcess;
import hypercube.gateway.BackgroundThreads;
import hypercube.gateway.client.SessionFactory;
import hypercube.gateway.result.ResultParts;
import hypercube.testing.KnownIssue;
import hypercube.testing.WorkerLosses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Commands that run in this process, and what they make of faults on the way to their gateway and of each other. */
@Tag("slow")
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RemoteCommandsTest {
    private static final String RUN = "CALL run(";
    private static final String NIGHT = "CALL night(";

    private static GatewayProcess gateway;

    @TempDir
    Path folder;

    @BeforeAll
    static void start(@TempDir Path home) throws Exception {
        gateway = new GatewayProcess(home);
        gateway.start();
        assertEquals(0, run("load", "t=" + Files.writeString(home.resolve("t.csv"), "x\n1\n")));
    }

    @AfterAll
    static void stop() throws InterruptedException {
        gateway.kill();
    }

    @Test
    void aLoadWhoseReplyIsDamagedIsRepeatedWithItsKey() throws Exception {
        try (var link = link().before("CALL load(", FaultyLink.HeldRequest::damageTheReply)) {
            assertEquals(0, through(link, "load", "--append", "once=" + write("once.csv", "x\n1\n")));
        }
        assertEquals(0, run("query", "FROM once", "--out", folder.resolve("out")));
        assertEquals(1, read("out/_report.json").get("result_rows").asLong());
    }

    @Test
    void soIsAChange() throws Exception {
        load("counter", "n\n0\n");
        try (var link = link().before("change(", FaultyLink.HeldRequest::damageTheReply)) {
            assertEquals(0, through(link, "query", "UPDATE counter SET n = n + :step", "--param", "step=2"));
        }
        assertEquals(0, run("query", "FROM counter", "--format", "csv", "--out", folder.resolve("out")));
        assertEquals("n\n2\n", Files.readString(folder.resolve("out/part-00000.csv")));
    }

    @ParameterizedTest
    @CsvSource({"here, ''", "cluster, file:"})
    void aQueryThatLosesItsWorkersRunsAgainOnTheSameVersion(String table, String scheme) throws Exception {
        load(table, "n\n1\n");
        try (var link = link().before("after => ", held -> assertEquals(0, run("query", "DELETE FROM " + table)))) {
            String sql = "SELECT n, %s AS run FROM %s".formatted(losses(table, 2), table);
            assertEquals(0, through(link, "query", sql, "--format", "csv", "--out", scheme + folder.resolve("out")));
        }
        assertEquals("n,run\n1,3\n", Files.readString(folder.resolve("out/part-00000.csv")));
        assertEquals(
                List.of("WORKERS_LOST", "WORKERS_LOST"),
                read("out/_report.json").get("earlier_runs").findValuesAsText("code"));
    }

    @Test
    void soDoesAPrintedQueryAndAChangeButOnlySixTimes() throws Exception {
        assertEquals(0, run("query", "SELECT %s FROM t".formatted(losses("printed", 5))));
        assertEquals(1, run("query", "SELECT %s FROM t".formatted(losses("endless", 6))));
        load("runs", "n\n0\n");
        assertEquals(0, run("query", "INSERT INTO runs SELECT int(%s) FROM t".formatted(losses("change", 1))));
        assertEquals(0, run("query", "FROM runs ORDER BY n", "--format", "csv", "--out", folder.resolve("out")));
        assertEquals("n\n0\n2\n", Files.readString(folder.resolve("out/part-00000.csv")));
    }

    private static String losses(String name, int count) {
        return "reflect('%s', 'strike', '%s', %d)".formatted(WorkerLosses.class.getName(), name, count);
    }

    @Test
    void aNightWritesCsvInWhichTextStaysTextAndHeedsItsParameters() throws Exception {
        String sql = "SELECT :text AS `=a`, '007' b, '' c, NULL d, -1.50 e, 'x,\"y\"' f, DATE '2026-03-01' g FROM t";
        write("batch/ann/a.sql", sql);
        write("batch/bob/a.sql", sql);
        assertEquals(0, night("out", "--format", "csv", "--param", "text==`1`+'${x}'"));
        for (String analyst : List.of("ann", "bob")) {
            assertEquals(
                    "'=a,b,c,d,e,f,g\n'=`1`+'${x}','007,\"\",,-1.50,\"x,\"\"y\"\"\",2026-03-01\n",
                    Files.readString(folder.resolve("out/" + analyst + "/a/part-00000.csv")));
        }
        assertNotEquals(0, night("out", "--format", "csv", "--param", "text=other"));
    }

    @Test
    void aLargeResultIsCsvInOrder() throws Exception {
        assertEquals(
                0,
                run(
                        "query",
                        "SELECT id FROM range(0, 2000000, 1, 2)",
                        "--format",
                        "csv",
                        "--out",
                        folder.resolve("out")));
        long next = 0;
        JsonNode report = read("out/_report.json");
        for (int part = 0; part <= report.get("parts").asInt(); part++) {
            List<String> lines = Files.readAllLines(folder.resolve("out/" + ResultParts.name(report, part)));
            assertEquals("id", lines.get(0));
            for (String line : lines.subList(1, lines.size())) {
                assertEquals(next++, Long.parseLong(line));
            }
        }
        assertEquals(List.of(2, 2_000_000L), List.of(report.get("parts").asInt(), next));
    }

    @Test
    void aBackupIsDownloadedAndRestoredIntoAFolderWhoseShellReadsAndWritesFiles() throws Exception {
        assertEquals(
                0, run("query", "CREATE TABLE noise AS SELECT id, xxhash64(id) AS x FROM range(0, 1200000, 1, 1)"));
        write("noise.sql", "FROM noise");
        assertEquals(0, run("night", folder, "--name", "copied"));
        assertEquals(0, run("backup", "--out", folder.resolve("copy")));
        assertEquals(2, run("backup", "--out", folder.resolve("copy")));
        assertEquals(0, run("query", "DROP TABLE noise"));
        assertEquals(2, run("restore", folder.resolve("copy")));
        var terminal = new Terminal(folder);
        terminal.json("restore", "copy");
        var kept = terminal.json("query", "SELECT count_if(x = xxhash64(id)) FROM results('noise')");
        assertEquals("[[1200000]]", kept.get("rows").toString());
        assertTrue(terminal.json("query", "SHOW TABLES").get("rows").toString().contains("noise"));
        write(
                "my script.sql",
                "DELETE FROM noise WHERE id >= 1199990;\n.output sums.csv\nSELECT count(x) AS n FROM noise;");
        String script = ".read my script.sql\n.output\nSELECT 1 AS one;\nDELETE FROM nosuch;";
        var shell = terminal.startProgram(List.of(
                        "sh", "-c", "echo \"$1\" | \"$0\" shell --format csv", Terminal.ROOT + "/hypercube", script))
                .end()
                .with(2);
        assertEquals("one\n1\n", shell.out());
        assertEquals("n\n1199990\n", Files.readString(folder.resolve("sums.csv")));
    }

    @Test
    void aBackupWhoseReplyIsLostFindsItsOwnFolder() throws Exception {
        Path copy = folder.resolve("copy");
        try (FaultyLink link = link().before("CALL backup(", FaultyLink.HeldRequest::cutOffTheClient)
                .before("CALL backup(", second -> {
                    while (!Files.exists(copy)) {
                        Thread.sleep(10);
                    }
                })) {
            assertEquals(0, through(link, "backup", "--out", "file://" + copy));
        }
    }

    @Test
    void onlyItsOwnGatewayCanSayThatARestoreFailed() throws Exception {
        assertEquals(2, run("restore", "file://" + folder));
        try (FaultyLink link = link().before("CALL restore(", FaultyLink.HeldRequest::cutOffTheClient)) {
            assertEquals(4, through(link, "restore", "file://" + folder));
        }
    }

    @Test
    void aDownloadRepeatsItsUnpinIfTheGatewayIsLost() throws Exception {
        CountDownLatch repeated = new CountDownLatch(1);
        try (FaultyLink link = link().before("CALL unpin(", FaultyLink.HeldRequest::cutOffTheClient)
                .before("CALL unpin(", second -> repeated.countDown())) {
            assertEquals(0, through(link, "backup", "--version", 1, "--out", folder.resolve("copy")));
            assertEquals(0, repeated.getCount());
        }
    }

    @Test
    void csvOptionsReachTheGateway() throws Exception {
        String source = "days=" + write("days.csv", "id;day\n1;01/02/2026\n");
        assertEquals(2, run("load", source));
        assertEquals(0, run("load", source, "--date-format", "d/M/yyyy"));
        assertEquals(0, run("query", "SELECT id FROM days WHERE month(day) = 2", "--out", folder.resolve("out")));
        assertEquals(1, read("out/_report.json").get("result_rows").asLong());
    }

    @Test
    void onlyItsOwnGatewayCanSayThatALoadFailed() throws Exception {
        String unreadable = "bad=" + write("bad.parquet", "This is no Parquet file.");
        assertEquals(2, run("load", unreadable));
        try (var link = link().before("CALL load(", FaultyLink.HeldRequest::cutOffTheClient)) {
            assertEquals(4, through(link, "load", unreadable));
        }
    }

    /** The first attempt never ends. By its id the second would meet it, and on a cluster share its files. */
    @Test
    void eachAttemptAtAQueryIsARunOfItsOwn() throws Exception {
        load("pauses", "millis\n1000000\n");
        String sql = "SELECT reflect('java.lang.Thread', 'sleep', millis::BIGINT) FROM pauses";
        var first = new CompletableFuture<FaultyLink.HeldRequest>();
        try (var link = link().before(RUN, first::complete)) {
            var exitCode = BackgroundThreads.supply(() -> through(link, "query", sql, "--out", folder.resolve("out")));
            awaitRunning(sql);
            load("pauses", "millis\n0\n");
            first.join().cutOffTheClient();
            assertEquals(0, exitCode.join());
        }
    }

    @Test
    void whatAnAbandonedAttemptPublishesIsTheResult() throws Exception {
        Path out = folder.resolve("out");
        var secondIsSent = new CountDownLatch(1);
        try (var link = link().before(RUN, first -> {
                    first.cutOffTheClient();
                    secondIsSent.await();
                })
                .before(RUN, second -> {
                    secondIsSent.countDown();
                    while (!Files.exists(out)) {
                        Thread.sleep(10);
                    }
                })) {
            assertEquals(0, through(link, "query", "SELECT 1", "--out", out.toUri()));
        }
        assertEquals(2, run("query", "SELECT 1", "--out", out.toUri()));
    }

    /** Were the folder looked at only by the next run, the last run's result would be reported as a failure. */
    @Test
    void aNightAdoptsAtOnceWhatARunPublishedWithADamagedReply() throws Exception {
        write("batch/q.sql", "SELECT 1");
        var out = folder.resolve("out").toUri();
        try (var link = link().before(NIGHT, FaultyLink.HeldRequest::damageTheReply)) {
            assertEquals(0, through(link, "night", folder.resolve("batch"), "--out", out));
        }
        assertEquals(1, read("out/night.json").at("/queries/0/attempts").asInt());
    }

    @Test
    void aResumedNightSweepsOnlyItsOwnDrafts() throws Exception {
        write("batch/q.sql", "SELECT id, hash(id) FROM range(1000000)");
        var leftBehind = new Path[1];
        try (var link = link().before("CALL release(", held -> leftBehind[0] = draftIn("out"))) {
            assertEquals(0, through(link, "night", folder.resolve("batch"), "--out", folder.resolve("out")));
        }
        try (var link = link().before(RUN, held -> {
            Files.createDirectory(leftBehind[0]);
            assertEquals(0, night("out"));
        })) {
            assertEquals(0, through(link, "query", "SELECT 2", "--out", folder.resolve("out/extra")));
        }
        assertFalse(Files.exists(leftBehind[0]));
    }

    @Test
    void aDraftThatHasLostAPartIsNotPublished() throws Exception {
        String large = "SELECT id, hash(id) FROM range(1000000)";
        try (var link =
                link().before("CALL release(", held -> Files.delete(draftIn("").resolve("part-00001.parquet")))) {
            assertEquals(1, through(link, "query", large, "--out", folder.resolve("out")));
        }
        assertFalse(Files.exists(folder.resolve("out")));
    }

    @Test
    void aResumedNightKeepsNoResultOfOtherSettings() throws Exception {
        write("batch/plain.sql", "SELECT timestamp_seconds(0)::DATE");
        write("batch/variable.sql", "SELECT ${day}");
        assertEquals(0, night("out", "--set", "day=1"));
        assertEquals(0, night("out", "--set", "day=1", "--pairwise"));

        assertEquals(1, night("out", "--set", "day=2"));
        assertEquals(List.of("", "OUTPUT_EXISTS"), errorsIn("out"));
        assertEquals(1, night("out", "--set", "day=1", "--set", "spark.sql.session.timeZone=America/New_York"));
        assertEquals(List.of("OUTPUT_EXISTS", "OUTPUT_EXISTS"), errorsIn("out"));
    }

    @Test
    void aNightIsNotResumedOnAnotherStore() throws Exception {
        write("batch/q.sql", "FROM t");
        assertEquals(0, night("out", "--version", 1));

        var embedded = new Terminal(folder);
        embedded.json("load", "t=" + write("other.csv", "x\n2\n"));
        assertTrue(embedded.run("night", "batch", "--out", "out").with(2).err().contains("another store"));
    }

    @Test
    void aNightReadsTheVersionThatASettingNames() throws Exception {
        load("later", "x\n1\n");
        write("batch/q.sql", "FROM t");
        assertEquals(0, night("out", "--set", "spark.hypercube.version=1"));
        assertEquals(1, read("out/q/_report.json").get("version").asLong());
    }

    @Test
    void nightsThatBeginTogetherAtOneUrlReadOneVersion() throws Exception {
        write("first/ann.sql", "FROM t");
        write("second/bob.sql", "FROM t");
        var out = folder.resolve("out").toUri();
        try (var link = link().before(NIGHT, held -> {
            load("between", "x\n1\n");
            assertEquals(0, run("night", folder.resolve("second"), "--out", out));
        })) {
            assertEquals(0, through(link, "night", folder.resolve("first"), "--out", out));
        }
        assertEquals(
                read("out/bob/_report.json").get("version"),
                read("out/ann/_report.json").get("version"));
        assertEquals(
                read("out/bob/_report.json").get("version"),
                read("out/night.json").get("version"));
    }

    @Test
    void aNightsBadQueriesFailAloneWhateverTheirErrorsSay() throws Exception {
        write("batch/a.sql", "SELECT `[UNKNOWN_VERSION] x` FROM t");
        write("batch/b.sql", "SELECT concat('SERVICE UNAVAILABLE: ', x)::INT FROM t");
        write("batch/c.sql", "SELECT x" + " + x".repeat(20_000) + " FROM t");
        write("batch/d.sql", "FROM t");
        assertEquals(1, night("out", "--parallel", 1, "--patience", 1));
        assertEquals(List.of("BAD_SQL", "BAD_SQL"), errorsIn("out").subList(0, 2));
        assertTrue(Files.exists(folder.resolve("out/d")));
    }

    @Test
    void aQueryThatHasGoneBadFailsAloneAfterAFailover() throws Exception {
        write("batch/a.sql", "SELECT id, hash(id) FROM range(1000000)");
        Path watchlist = write("watchlist.csv", "1\n");
        write("batch/z.sql", "SELECT *, hash(id) FROM csv.`%s`, range(1000000)".formatted(watchlist));
        try (var link = link().before("CALL fetch(", held -> {
            Files.delete(watchlist);
            held.cutOffTheClient();
        })) {
            assertEquals(
                    1,
                    through(link, "night", folder.resolve("batch"), "--out", folder.resolve("out"), "--parallel", 1));
        }
        assertEquals(List.of("", "BAD_SQL"), errorsIn("out"));
    }

    /** Spark's JDBC driver reads its rows through this client. */
    @Test
    void theJvmClientReadsTwoColumnsOfOneName() throws IOException {
        try (var session = SessionFactory.remote(gateway.url())) {
            var rows = session.sql("SELECT id, -id AS ID, 7 AS id_1 FROM range(1, 3, 1, 2)")
                    .collectAsList();
            assertEquals("[[1,-1,7], [2,-2,7]]", rows.toString());
            assertEquals(
                    List.of("id", "ID_2", "id_1"), List.of(rows.get(0).schema().fieldNames()));
        }
    }

    /** The JDBC driver's {@code executeUpdate} runs a statement through this client, and then throws if it has columns. */
    @ParameterizedTest
    @CsvSource({"Spark%20Connect%20JDBC, by_jdbc", "named_in_the_url, by_tool"})
    void aChangeGivesTheJdbcDriverNoColumns(String agent, String table) throws IOException {
        try (var session = SessionFactory.remote(gateway.url() + "/;user_agent=" + agent)) {
            for (String change : List.of(
                    "CREATE TABLE %s (x INT)",
                    "INSERT INTO %s VALUES (1), (2), (3)",
                    "UPDATE %s SET x = 4 WHERE x = 1",
                    "EXECUTE IMMEDIATE 'DELETE FROM %s WHERE x = 2'")) {
                assertEquals(0, session.sql(change.formatted(table)).columns().length, change);
            }
            var receipt = session.sql("CALL change('INSERT INTO %s VALUES (5)')".formatted(table));
            assertEquals(3L, receipt.first().<Long>getAs("rows"));
        }
        try (var session = SessionFactory.remote(gateway.url())) {
            assertEquals(
                    "[[3], [4], [5]]",
                    session.sql("FROM %s ORDER BY x".formatted(table))
                            .collectAsList()
                            .toString());
            assertEquals(3L, session.sql("DROP TABLE " + table).first().<Long>getAs("rows_before"));
        }
    }

    /** Its {@code executeQuery} sends the same request as its {@code executeUpdate}, and throws if there are no columns. */
    @Test
    @KnownIssue(name = "jdbc-throws-after-saving", failsWith = "executeQuery would throw")
    void theJdbcDriverNeverThrowsAfterAChangeIsSaved() throws IOException {
        try (var session = SessionFactory.remote(gateway.url() + "/;user_agent=Spark%20Connect%20JDBC")) {
            int columns = session.sql("CREATE TABLE by_query (x INT)").columns().length;
            session.sql("DROP TABLE by_query");
            assertTrue(columns > 0, "executeQuery would throw");
        }
    }

    /** A query has settled on its version before it leaves the queue. */
    private static void awaitRunning(String sql) {
        var session = SessionFactory.remote(gateway.url());
        try {
            while (SessionFactory.call(session, "CALL queries()", Map.of()).stream()
                    .noneMatch(query -> sql.equals(query.getAs("text")) && !"queued".equals(query.getAs("phase")))) {
                BackgroundThreads.pause(Duration.ofMillis(10));
            }
        } finally {
            session.stop();
        }
    }

    private static FaultyLink link() throws IOException {
        return new FaultyLink(gateway.port());
    }

    private static int run(Object... words) {
        return at(gateway.url(), words);
    }

    private static int through(FaultyLink link, Object... words) {
        return at(link.url(), words);
    }

    private static int at(String url, Object... words) {
        return Main.run(Stream.concat(Stream.of(words), Stream.of("--connect", url))
                .map(String::valueOf)
                .toArray(String[]::new));
    }

    private int night(String out, Object... options) {
        var words = Stream.of("night", folder.resolve("batch"), "--out", folder.resolve(out));
        return run(Stream.concat(words, Stream.of(options)).toArray());
    }

    private void load(String table, String csv) throws IOException {
        assertEquals(0, run("load", table + "=" + write(table + ".csv", csv)));
    }

    /** The code of each of a night's queries, which is empty for one that has not failed. */
    private List<String> errorsIn(String out) throws IOException {
        return read(out + "/night.json")
                .get("queries")
                .valueStream()
                .map(query -> query.at("/error/code").asText())
                .toList();
    }

    private Path draftIn(String parent) throws IOException {
        try (var children = Files.list(folder.resolve(parent))) {
            return children.filter(child -> child.toFile().getName().startsWith(".hypercube-draft-"))
                    .findFirst()
                    .orElseThrow();
        }
    }

    private Path write(String file, String text) throws IOException {
        new Terminal(folder).write(file, text);
        return folder.resolve(file);
    }

    private JsonNode read(String file) throws IOException {
        return new Terminal(folder).read(file);
    }
}
