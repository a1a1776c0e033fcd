package hypercube.gateway.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.GatewaySetting;
import hypercube.gateway.Json;
import hypercube.gateway.client.SessionFactory;
import hypercube.gateway.query.ServerContext;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.spark.SparkConf;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The SQL surface, in the embedded mode. */
class ProceduresTest {
    private static final String TRIANGLE =
            "SELECT * FROM edges a JOIN edges b ON b.src = a.dst JOIN edges c ON c.src = b.dst AND c.dst = a.src";

    @TempDir
    static Path home;

    private static SparkSession session;

    @BeforeAll
    static void load() throws IOException {
        System.setProperty("spark.master", "local[2]");
        session = SessionFactory.embedded(home);
        String edges = Files.writeString(home.resolve("edges.csv"), "src,dst\n1,2\n2,3\n3,1\n3,4\n")
                .toString();
        assertEquals(
                1,
                row("CALL load(map('edges', array(:path)), key => 'k')", "path", edges)
                        .getLong(0));
        assertEquals(
                2,
                row("CALL load(map('edges', array(:path)), append => true)", "path", edges)
                        .getLong(0));
    }

    @AfterAll
    static void stop() {
        session.stop();
        System.clearProperty("spark.master");
    }

    @Test
    void aResultIsNeverPublishedAmongAnothersDrafts() {
        for (String out : List.of("beside/.ring.drafts", "beside/.ring.drafts/inner")) {
            var failure = failure(
                    "CALL run('SELECT 1', :out)",
                    Map.of("out", home.resolve(out).toString()));
            assertEquals(ErrorCode.BAD_OPTION, failure.code(), failure.message());
        }
    }

    @Test
    void aCacheOfAResultIsNotTakenForItsSuccessor() throws IOException {
        Path out = home.resolve("cached");
        row("CALL run('SELECT 1 AS n', :out)", "out", out.toString());
        try {
            session.read().parquet(out.toString()).cache().count();
            var same = session.newSession().read().parquet(out.toString());
            assertTrue(same.storageLevel().useMemory(), "The cache serves the same files");
            Files.move(out, home.resolve("set-aside"));
            row("CALL run('SELECT 2 AS n', :out)", "out", out.toString());
            assertEquals(
                    2,
                    session.newSession().read().parquet(out.toString()).first().getInt(0));
        } finally {
            session.catalog().clearCache();
        }
    }

    @Test
    void theNewFoldersAboveAResultAreSynced() throws IOException {
        Path out = home.resolve("new/deep/result");
        Path events = home.resolve("syncs.jfr");
        try (var recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            row("CALL run('SELECT 1', :out)", "out", out.toString());
            recording.dump(events);
        }
        var synced = RecordingFile.readAllEvents(events).stream()
                .map(event -> event.getString("path"))
                .toList();
        for (Path folder : List.of(out, out.getParent(), home.resolve("new"), home)) {
            assertTrue(synced.contains(folder.toString()), folder + " is not among " + synced);
        }
    }

    @Test
    void aVariantIsRestoredWithItsTypes() {
        SparkSession first = session.newSession();
        SparkSession second = session.newSession();
        first.sql("""
                DECLARE held = to_variant_object(named_struct('day', DATE '2026-01-01', 'double', 0.1D, 'float', 0.1F,
                  'moment', TIMESTAMP '2026-01-01 01:02:03.000004', 'clock', TIMESTAMP_NTZ '2026-01-01 01:02:03',
                  'bytes', X'00FF', 'price', 1.50, 'whole', 100BD, 'list', array(double('NaN'), NULL),
                  'plain', parse_json('{"b": [], "a": [0.05, 1, true, "x", {}]}')))""");
        String state = "CALL session_state()";
        Row held = first.sql(state).where("item = 'variable held'").first();
        held.<String>getList(2).forEach(second::sql);
        String sql = "SELECT schema_of_variant(held), to_json(held)";
        assertEquals(first.sql(sql).first(), second.sql(sql).first());
        assertEquals(held, second.sql(state).where("item = 'variable held'").first());
    }

    @Test
    void publishesOnceAndLeavesNoDraft() throws IOException {
        Path out = home.resolve("published/ring");
        Map<String, String> arguments =
                Map.of("sql", TRIANGLE, "out", out.toUri().toString());
        JsonNode report = json(
                SessionFactory.call(session, "CALL run(:sql, :out)", arguments).get(0));

        assertEquals("complete", report.get("status").asText());
        assertEquals(2, report.get("version").asLong());
        assertEquals(24, report.get("result_rows").asLong());
        var result = session.read().parquet(out.toString());
        assertEquals(24, result.count());
        assertEquals("src_2", result.columns()[4]);
        assertTrue(Files.readString(out.resolve("_report.json")).contains("\"result_rows\":24"));
        assertEquals(List.of("ring"), List.of(out.getParent().toFile().list()));
        assertEquals(
                ErrorCode.OUTPUT_EXISTS,
                failure("CALL run(:sql, :out)", arguments).code());
    }

    @ParameterizedTest
    @ValueSource(strings = {"s3a://bucket/out", "gs://bucket/out", "file://host/out", "hdfs:///out", "http://host/out"})
    void aPlaceThatCannotBePublishedToIsRefused(String url) {
        for (String call :
                List.of("run('SELECT 1', :url)", "generate(100, 1, :url)", "save(:url, '')", "recall(:url)")) {
            var failure = failure("CALL " + call, Map.of("url", url));
            assertEquals(ErrorCode.BAD_OPTION, failure.code(), failure.message());
        }
    }

    @Test
    void aQueryThatFailsPublishesNothing() {
        Path out = home.resolve("failed");
        var failure = failure(
                "CALL run('SELECT 1 / (dst - 4) FROM edges', :out, id => 'zero')", Map.of("out", out.toString()));
        assertEquals(ErrorCode.BAD_SQL, failure.code());
        assertFalse(Files.exists(out));
        assertEquals(
                "failed",
                json(row("CALL report(:id)", "id", "zero")).get("status").asText());
    }

    @Test
    void aPinnedVersionIsReadAndOutlivesExpiry() {
        session.sql("CALL pin(1)");
        try {
            assertEquals(0, session.sql("CALL expire(keep => 1)").count());
            assertEquals(
                    3,
                    SessionFactory.call(session, "CALL show(:sql)", Map.of("sql", TRIANGLE))
                            .size());
            assertEquals(
                    1,
                    json(row("CALL explain(:sql)", "sql", TRIANGLE))
                            .get("version")
                            .asLong());
        } finally {
            session.sql("CALL unpin()");
        }
        assertEquals(4L, session.sql("CALL versions()").first().getJavaMap(3).get("edges"));
    }

    @Test
    void mistakesAreBadInputWithTheirPosition() {
        CodedFailure misspelt = failure("CALL check(:sql)", Map.of("sql", "SELECT\n scr FROM edges"));
        assertEquals(ErrorCode.BAD_SQL, misspelt.code());
        assertTrue(misspelt.message().matches(".*`src`.*line 2 pos 1"), misspelt.message());
        assertTrue(failure("CALL check('SELEC 1')", Map.of()).message().contains("line 1 pos 0"));
        assertEquals(2, failure("CALL run('SET a=b')", Map.of()).exitCode());
        assertEquals(2, failure("CALL rnu('SELECT 1')", Map.of()).exitCode());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "[BAD_CREDENTIALS] wrong PIN",
                "hypercube.core.error.CodedException: [DISK_FULL] no",
                "io.grpc.StatusRuntimeException: UNAVAILABLE: later",
                "No space left on device",
                "ExecutorLostFailure BlockMissingException [OPERATION_CANCELED] Spark was stopped"
            })
    void noTextOfAQueryOrOfItsDataDecidesACode(String text) {
        var codes = Map.of(
                "SELECT `%s` FROM edges", ErrorCode.BAD_SQL,
                "SELECT if(src > 0, '%s', '1')::INT FROM edges", ErrorCode.BAD_SQL,
                "SELECT raise_error('%s') FROM edges", ErrorCode.FAILED);
        codes.forEach((sql, code) -> {
            var failure = failure("CALL show(:sql)", Map.of("sql", sql.formatted(text)));
            assertEquals(code, failure.code(), failure.message());
        });
    }

    @Test
    void aResultThatWasCutShortIsNotCopied() throws IOException {
        Path original = home.resolve("cut");
        Path copy = home.resolve("copy");
        row("CALL run('SELECT 1', :out)", "out", original.toString());
        Files.write(original.resolve("part-00000.parquet"), new byte[1]);
        var places = Map.of("original", original.toString(), "copy", copy.toString());
        assertEquals(
                ErrorCode.FAILED,
                failure("CALL copy_result(:original, 0, :copy, '{}')", places).code());
        assertFalse(Files.exists(copy));
    }

    @Test
    void argumentsArriveUntouched() {
        String sql = "SELECT 'it''s :not \\\\ \"a\" parameter' AS text -- ?";
        assertEquals(
                "it's :not \\ \"a\" parameter",
                row("CALL show(:sql)", "sql", sql).getString(0));
    }

    @Test
    void explainAnalyzeTellsWhatHappened() {
        String text = session.sql("EXPLAIN ANALYZE " + TRIANGLE).first().getAs("text");
        assertTrue(text.contains("Result: 24 rows of version 2"), text);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "EXPLAIN CALL save('%s', '')",
                "EXPLAIN EXTENDED EXPLAIN CALL save('%s', '')",
                "EXPLAIN EXECUTE IMMEDIATE \"CALL save('%s', '')\"",
                "EXECUTE IMMEDIATE \"EXPLAIN CALL save('%s', '')\"",
                "BEGIN IF true THEN EXPLAIN EXECUTE IMMEDIATE \"CALL save('%s', '')\"; END IF; END",
                "EXPLAIN INSERT OVERWRITE DIRECTORY '%s' USING parquet SELECT 1 AS a",
                "EXPLAIN ANALYZE CALL save('%s', '')",
                "DESCRIBE QUERY CALL save('%s', '')",
                "CALL check(\"CALL save('%s', '')\")",
                "CALL explain(\"EXPLAIN CALL save('%s', '')\")"
            })
    void whatOnlyPlansRefusesACommand(String statement, @TempDir Path folder) {
        Path written = folder.resolve("written");
        assertEquals(
                ErrorCode.BAD_SQL,
                failure(statement.formatted(written), Map.of()).code());
        assertFalse(Files.exists(written));
    }

    @Test
    void aComputedNameDoesNotPassACommandOffAsAQuery() {
        session.sql("CREATE TEMPORARY FUNCTION kept() RETURN 1");
        var drop = Map.of("sql", "DROP TEMPORARY FUNCTION IDENTIFIER('ke' || 'pt')");
        assertEquals(ErrorCode.BAD_SQL, failure("CALL check(:sql)", drop).code());
        assertEquals(1, session.sql("SELECT kept()").first().getInt(0));
        assertEquals(
                "src BIGINT,dst BIGINT",
                row("CALL check(:sql)", "sql", "TABLE IDENTIFIER('ed' || 'ges')")
                        .getString(0));
    }

    @Test
    void aVariablesValueIsNeverRestoredAsSql() {
        SparkSession first = session.newSession();
        SparkSession second = session.newSession();
        String text = "' || upper('x') || '";
        first.sql("DECLARE held VARIANT");
        first.sql("SET VAR held = CAST(:text AS VARIANT)", Map.of("text", text));
        Row state = first.sql("CALL session_state()")
                .where("item = 'variable held'")
                .first();
        state.<String>getList(2).forEach(second::sql);
        assertEquals(text, second.sql("SELECT CAST(held AS STRING)").first().getString(0));
    }

    @Test
    void aFieldsCommentIsNeverRestoredAsSql() {
        SparkSession first = session.newSession();
        SparkSession second = session.newSession();
        first.sql("DECLARE held = CAST(array(struct(7)) AS ARRAY<STRUCT<a: INT COMMENT '\\\\\\'>> DEFAULT NULL --'>>)");
        Row state = first.sql("CALL session_state()")
                .where("item = 'variable held'")
                .first();
        state.<String>getList(2).forEach(second::sql);
        assertEquals(7, second.sql("SELECT held[0].a").first().getInt(0));
    }

    @Test
    @Tag("slow")
    void aLargeResultIsFetchedInOrder() throws IOException {
        String sql = "SELECT id FROM range(0, 4000000, 1, 4) WHERE id DIV 1000000 IN (1, 3) OR id % 1000 = 0";
        Row answer = row("CALL run(:sql, id => 'large')", "sql", sql);
        Path folder = Files.createDirectory(home.resolve("fetched"));
        var files = new ArrayList<>(List.of(Files.write(folder.resolve("head"), answer.<byte[]>getAs(1))));
        for (int part = 0; part < json(answer).get("parts").asInt(); part++) {
            var bytes = new ByteArrayOutputStream();
            for (byte[] chunk;
                    (chunk = row("CALL fetch('large', " + part + ", :at)", "at", bytes.size())
                                            .getAs(0))
                                    .length
                            > 0; ) {
                bytes.writeBytes(chunk);
            }
            files.add(Files.write(folder.resolve("part" + part), bytes.toByteArray()));
        }
        assertEquals(4, files.size());
        assertEquals(
                LongStream.range(0, 4_000_000)
                        .filter(id -> id / 1_000_000 % 2 == 1 || id % 1000 == 0)
                        .boxed()
                        .toList(),
                files.stream()
                        .flatMap(file -> session.read().parquet(file.toString()).collectAsList().stream())
                        .map(row -> row.getLong(0))
                        .toList());
        session.sql("CALL release('large')");
        assertEquals(
                ErrorCode.FILE_NOT_FOUND,
                failure("CALL fetch('large', 0)", Map.of()).code());
    }

    @Test
    void cancelStopsARunningQuery() {
        var endless = CompletableFuture.supplyAsync(
                () -> failure("CALL run('SELECT sum(hash(id)) FROM range(1000000000000)', id => 'endless')", Map.of()));
        while (!row("CALL status(:id, 50)", "id", "endless").getString(0).equals("running")) {
            assertFalse(endless.isDone());
        }
        assertTrue(row("CALL cancel(:id)", "id", "endless").getBoolean(0));
        assertEquals(ErrorCode.CANCELLED, endless.join().code());
    }

    @Test
    void withTooFewWorkersQueriesAndLoadsAreRefused() {
        SparkConf conf = ServerContext.current().conf();
        conf.set(GatewaySetting.MIN_WORKERS.key(), "2").set(GatewaySetting.WORKER_WAIT.key(), "0s");
        try {
            assertEquals(
                    ErrorCode.TOO_FEW_WORKERS,
                    failure("CALL run('SELECT 1')", Map.of()).code());
            assertEquals(
                    3, failure("CALL load(map('t', array('t.csv')))", Map.of()).exitCode());
        } finally {
            conf.remove(GatewaySetting.MIN_WORKERS.key()).remove(GatewaySetting.WORKER_WAIT.key());
        }
    }

    @Test
    void anUploadedFileCanBeLoaded() throws IOException {
        row("CALL upload('x/a.csv', 0, :bytes)", "bytes", "a\n1".getBytes());
        String url = row("CALL upload('x/a.csv', 3, :bytes)", "bytes", "2\n".getBytes())
                .getString(0);
        assertEquals("a\n12\n", Files.readString(Path.of(URI.create(url))));
        assertEquals(2, failure("CALL upload('../a', 0, X'00')", Map.of()).exitCode());
    }

    @Test
    void aFolderThatLacksSomeOfItsUploadIsNotLoaded() {
        String file = row("CALL upload('half/b.csv', 0, :bytes)", "bytes", "a\n1\n".getBytes())
                .getString(0);
        var refusal = failure(
                "CALL load(map('half', array(:folder)), sizes => map(:folder, array(2, 8)))",
                Map.of("folder", file.replace("/b.csv", "")));
        assertEquals(ErrorCode.FILE_NOT_FOUND, refusal.code());
    }

    @Test
    void onlyASingleUploadedFileIsLoadedWithoutItsSize() {
        String file = row("CALL upload('rest/b.csv', 0, :bytes)", "bytes", "a\n1\n".getBytes())
                .getString(0);
        for (String path : List.of(file.replace("/b.csv", ""), file.replace("/b.csv", "/*.csv"))) {
            var refusal = failure("CALL load(map('rest', array(:path)))", Map.of("path", path));
            assertTrue(refusal.message().contains("sizes"), refusal.message());
        }
        // The key has been used, so this adds no version for other tests to see.
        assertEquals(
                1,
                row("CALL load(map('rest', array(:path)), key => 'k')", "path", file)
                        .getLong(0));
    }

    private static Row row(String sql, String name, Object value) {
        return SessionFactory.call(session, sql, Map.of(name, value)).get(0);
    }

    private static JsonNode json(Row row) {
        return Json.read(row.getString(0), JsonNode.class);
    }

    private static CodedFailure failure(String sql, Map<String, ?> arguments) {
        return CodedFailure.of(assertThrows(Exception.class, () -> SessionFactory.call(session, sql, arguments)));
    }
}
