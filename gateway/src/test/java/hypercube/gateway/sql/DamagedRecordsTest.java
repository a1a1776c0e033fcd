package hypercube.gateway.sql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.Json;
import hypercube.gateway.client.SessionFactory;
import hypercube.store.Store;
import hypercube.store.catalog.VersionCatalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A damaged result, night, table, view or function gives no rows, stops no other, and can be removed. */
@Tag("slow")
class DamagedRecordsTest {
    private static final String THOUSAND = "SELECT id AS account FROM range(0, 1000, 1, 1)";

    /** Thrift writes a count of 1000 so, and with one bit flipped it is 744. */
    private static final UnaryOperator<String> FEWER_ROWS =
            file -> file.replaceFirst("(?s)(.*)\u0016\u00d0\u000f", "$1\u0016\u00d0\u000b");

    @TempDir
    static Path home;

    private static SparkSession session;

    @BeforeAll
    static void start() {
        System.setProperty("spark.master", "local[2]");
        session = SessionFactory.embedded(home);
        session.sql("CREATE TABLE sound AS SELECT 1 AS n");
    }

    @AfterAll
    static void stop() {
        session.stop();
        System.clearProperty("spark.master");
    }

    @BeforeEach
    void forgetNights() throws IOException {
        FileUtils.deleteDirectory(home.resolve("store/named-nights").toFile());
    }

    @Test
    void aResultThatWasReadBeforeItsDamage(@TempDir Path backups) throws IOException {
        Path part = night("n", THOUSAND).resolve("q/part-00000.parquet");
        assertEquals("1000", rows("SELECT count(account) FROM results('q')"));
        change(part, file -> file.replace("account", "accoumt"));
        assertCorrupt("FROM results('q')");
        assertCorrupt("CALL backup('%s/copy')".formatted(backups));
    }

    @Test
    void aResultOfSeveralFilesWhoseReportNamesFewer() throws IOException {
        Path night = night("n", "SELECT id, sha2(string(id), 256) FROM range(0, 400000, 1, 2)");
        assertEquals("400000", rows("SELECT count(id) FROM results('q')"));
        change(night.resolve("q/_report.json"), report -> report.replaceFirst("(part_bytes\":.\\d+,\\d+),", "$1."));
        assertCorrupt("FROM results('q')");
    }

    @Test
    void aResultOfAnEarlierBuildOpensUnlessItCountsOtherRows() throws IOException {
        Path result = night("n", THOUSAND).resolve("q");
        change(result.resolve("_report.json"), report -> report.replace("part_checksums", "unknown"));
        assertEquals("1000", rows("SELECT count(account) FROM results('q')"));
        change(result.resolve("part-00000.parquet"), FEWER_ROWS);
        assertCorrupt("FROM results('q')");
    }

    @Test
    void aComparisonDoesNotPassOverADamagedResult() throws IOException {
        night("monday", "SELECT n FROM sound");
        Path result = night("tuesday", "SELECT n + 1 AS n FROM sound").resolve("q");
        night("wednesday", "SELECT n + 1 AS n FROM sound");
        change(result.resolve("_report.json"), report -> report.replace("\"version\":", "\"version\":9"));
        assertCorrupt("FROM result_changes('q')");
        FileUtils.deleteDirectory(result.toFile());
        assertCorrupt("FROM result_changes('q')");
        assertEquals("monday,admin", rows("CALL expire_nights(keep => 1)"));
        assertCorrupt("FROM result_changes('q')");
    }

    @Test
    void norOverANightWhoseLogIsEmpty() throws IOException {
        long old = VersionCatalog.of(session).store().latest().orElseThrow().number();
        session.sql("INSERT INTO sound VALUES (2)");
        Files.writeString(night("tuesday", "FROM sound").resolve("night.json"), "");
        session.conf().set(VersionCatalog.VERSION, old);
        try {
            night("back-test", "FROM sound");
        } finally {
            session.conf().unset(VersionCatalog.VERSION);
        }
        night("wednesday", "FROM sound");
        assertEquals("", rows("SELECT n FROM result_changes('q') WHERE change = 'new'"));
    }

    @Test
    void aStatementForAViewOrAFunctionLeavesADamagedTableAlone() throws IOException {
        session.sql("CREATE TABLE t AS SELECT 1 AS n");
        damageSnapshotOf("t");
        for (String sql : List.of("DROP VIEW t", "DROP FUNCTION t", "CREATE OR REPLACE VIEW t AS SELECT 1 AS n")) {
            var failure = CodedFailure.of(assertThrows(Exception.class, () -> session.sql(sql)));
            assertTrue(failure.message().contains("t is a table"), failure.message());
        }
        session.sql("DROP TABLE t");
        session.sql("CALL expire(keep => 1, older_than_hours => 0)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"(?s).+", "queries", "status"})
    void aNightWhoseLogHasLostSomeText(String lost) throws IOException {
        change(night("first", "SELECT 1").resolve("night.json"), log -> log.replaceAll(lost, ""));
        night("second", "SELECT 2");
        assertEquals(
                "first,damaged second,complete",
                rows(session.sql("CALL list_results()").select("night", "status")));
        assertEquals("", rows("CALL expire_nights(keep => 1)"));
        assertEquals("first,admin", rows("CALL drop_night('first')"));
    }

    @Test
    void anOperatorDropsAnAnalystsNight() throws IOException {
        Files.createDirectories(home.resolve("store/named-nights/ada/trial@1"));
        assertEquals("trial,ada", rows("CALL drop_night('ada/trial')"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            TABLE    | a | AS SELECT 1 AS n
            TABLE    | b | (n INT)
            VIEW     | c | AS SELECT 1 AS n
            FUNCTION | d | () RETURN 1
            """)
    void aSnapshotIsReplacedOrDropped(String kind, String name, String definition) throws IOException {
        String created = "%s %s %s".formatted(kind, name, definition);
        session.sql("CREATE " + created);
        damageSnapshotOf(name);
        assertTrue(rows("SHOW TABLES").contains("sound"));
        assertEquals("", rows("SHOW VIEWS"));
        assertTrue(rows("SHOW TABLE EXTENDED LIKE '*'").contains("sound"));
        assertCorrupt("INSERT INTO %s VALUES (2)".formatted(name));
        assertCorrupt("CALL compact('%s')".formatted(name));
        assertThrows(Exception.class, () -> session.sql("CREATE " + created));

        session.sql("CREATE OR REPLACE " + created);
        session.sql((kind.equals("FUNCTION") ? "SELECT %s()" : "FROM %s").formatted(name))
                .collectAsList();
        damageSnapshotOf(name);
        session.sql("DROP %s %s".formatted(kind, name));
        session.sql("CALL expire(keep => 1, older_than_hours => 0)");
        assertEquals("public,sound,false", rows("SHOW TABLES"));
    }

    private static void damageSnapshotOf(String name) throws IOException {
        Store store = VersionCatalog.of(session).store();
        String metadata = store.latest().orElseThrow().tables().get(name).metadata();
        Files.writeString(home.resolve("store").resolve(metadata), "");
        store.snapshots().addMissingChecksums(); // It forgets what it has read.
    }

    /** Runs a night of the one query {@code q}, and returns its folder. */
    private static Path night(String name, String query) throws IOException {
        session.sql(
                "CALL night(:queries, name => :name)",
                Map.<String, Object>of("queries", Json.write(Map.of("q", query)), "name", name));
        try (Stream<Path> nights = Files.list(home.resolve("store/named-nights/admin"))) {
            return nights.filter(night -> night.getFileName().toString().startsWith(name + "@"))
                    .findFirst()
                    .orElseThrow();
        }
    }

    private static void change(Path file, UnaryOperator<String> damage) throws IOException {
        String before = Files.readString(file, ISO_8859_1);
        assertNotEquals(before, damage.apply(before), "the damage struck");
        Files.writeString(file, damage.apply(before), ISO_8859_1);
    }

    private static void assertCorrupt(String sql) {
        var failure = CodedFailure.of(assertThrows(Exception.class, () -> rows(sql)));
        assertEquals(ErrorCode.CORRUPT_STORE, failure.code(), failure.message());
    }

    private static String rows(String sql) {
        return rows(session.sql(sql));
    }

    private static String rows(Dataset<Row> query) {
        return query.collectAsList().stream()
                .map(row -> row.mkString(","))
                .sorted()
                .collect(joining(" "));
    }
}
