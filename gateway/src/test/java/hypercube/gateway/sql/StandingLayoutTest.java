package hypercube.gateway.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import hypercube.core.layout.LayoutDesign;
import hypercube.gateway.BackgroundThreads;
import hypercube.gateway.Json;
import hypercube.gateway.client.SessionFactory;
import hypercube.gateway.query.LayoutFollower;
import hypercube.gateway.query.ServerContext;
import hypercube.spark.Hypercube;
import hypercube.spark.layout.StandingLayout;
import hypercube.store.Store;
import hypercube.store.catalog.VersionCatalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.classic.SparkSession;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The layout follows the store by the last night's design, and every query reads exactly its version. */
@Tag("slow")
@Timeout(600)
class StandingLayoutTest {
    private static final int HOPS = 30_000;
    private static final int ACCOUNTS = 12_000;

    /** Each table has a filter that only Spark can evaluate, so each has verdicts. */
    private static final String PATHS = """
            SELECT count(*), sum(a.id + b.id) FROM hops a JOIN hops b ON a.dst = b.src JOIN accounts c ON c.id = a.src
            WHERE a.id % 7 = 0 AND c.risk % 3 = 1""";

    @TempDir
    Path home;

    private SparkSession session;

    @BeforeEach
    void load() {
        session = (SparkSession) SessionFactory.embedded(home);
        sql("CREATE TABLE hops AS SELECT id, id % 12000 AS src, id * 7 % 12000 AS dst FROM range(" + HOPS + ")");
        replaceAccounts("id");
    }

    @AfterEach
    void stop() {
        session.stop();
    }

    @Test
    void onlyTheChangedTableIsLaidOutAgainAndTheNextNightReportsIt() {
        assertTrue(layOut().isNullAt(0), "no night has run");
        assertEquals(2 * HOPS + ACCOUNTS, layoutRowsOfANight(PATHS));
        assertEquals(0, layoutRowsOfANight(PATHS));

        for (String risk : List.of("id + 1", "id DIV 2")) {
            awaitVersion(replaceAccounts(risk));
            assertRightOverTheLayout(PATHS);
            assertRightOverTheLayout(PATHS.replace("% 7 = 0", "% 5 = 1"));
        }
        assertEquals(ACCOUNTS, layoutRowsOfANight(PATHS));

        sql("DELETE FROM hops WHERE id < 10000");
        assertEquals(latest(), layOut().getLong(0));
        assertRightOverTheLayout(PATHS);
        awaitVersion(replaceAccounts("id + 2"));
        assertEquals(2 * (HOPS - 10_000) + ACCOUNTS, layoutRowsOfANight(PATHS));

        session.conf().set(VersionCatalog.VERSION, 2);
        assertEquals(pairwise(PATHS), sql(PATHS));
    }

    @Test
    void anEmbeddedEngineBuildsNothingUnaskedButItsNextNightKeepsTheUnchangedTables() {
        layoutRowsOfANight(PATHS);
        replaceAccounts("id + 1");
        assertEquals(ACCOUNTS, layoutRowsOfANight(PATHS));
        assertRightOverTheLayout(PATHS);
        assertEquals(Optional.empty(), follower().status());
    }

    @Test
    void aFeedOfAppendsDoesNotHaveItsTableLaidOutEachTime() {
        layoutRowsOfANight(PATHS);
        layOut();
        sql("INSERT INTO hops VALUES (70000, 1, 2)");
        awaitVersion(latest());
        assertEquals(2, layoutRowsOfANight(PATHS));
        sql("INSERT INTO hops VALUES (70007, 1, 3)");
        long laidOut = latest();
        awaitVersion(laidOut);

        sql("INSERT INTO hops VALUES (70014, 4, 3)");
        replaceAccounts("id + 3");
        while (!readsLayout("SELECT count(*) FROM accounts a JOIN accounts b USING (id)")) {
            BackgroundThreads.pause(Duration.ofMillis(50));
        }
        assertEquals(laidOut, follower().status().orElseThrow().version());
        assertRightOverTheLayout(PATHS);
        assertEquals(latest(), layOut().getLong(0));
    }

    /** The follower is the first to ask which rows each version has beyond the layout's. */
    @Test
    void anOlderVersionBesideUnmergedAppendsHasItsOwnRows() {
        layoutRowsOfANight(PATHS);
        LayoutDesign design = store().layoutDesign().orElseThrow();
        long[] versions = new long[3];
        for (int at = 0; at < versions.length; at++) {
            sql(
                    at < 2
                            ? "INSERT INTO hops VALUES (%d, 5, 2)".formatted(70_000 + at)
                            : "UPDATE hops SET dst = 9 WHERE id = 70001");
            versions[at] = latest();
            var followed = new StandingLayout(
                    session,
                    design,
                    name -> Optional.of(session.table(name).queryExecution().analyzed()));
            assertTrue(followed.hasAppends());
        }
        var lookup = "SELECT a.id, a.dst FROM hops %s a JOIN accounts c ON c.id = a.src WHERE c.risk = 5";
        for (long version : versions) {
            String older = lookup.formatted("VERSION AS OF " + version);
            assertEquals(Set.copyOf(pairwise(older)), Set.copyOf(sql(older)), older);
            assertTrue(readsLayout(older));
        }
        sql("CALL rollback(%d)".formatted(versions[1]));
        assertEquals(Set.copyOf(pairwise(lookup.formatted(""))), Set.copyOf(sql(lookup.formatted(""))));
    }

    @Test
    void anAppendOfNoRowsLeavesTheLayoutInUse() {
        layoutRowsOfANight(PATHS);
        Path empty = home.resolve("empty");
        session.sql("SELECT id, id AS src, id AS dst FROM range(0)").write().parquet(empty.toString());
        SessionFactory.call(session, "CALL load(map('hops', array(:rows)), true)", Map.of("rows", empty.toString()));
        assertEquals(3, latest());
        assertRightOverTheLayout(PATHS);
    }

    @Test
    void lookupsAndChangesByAKeySeeExactlyTheirVersion() {
        layoutRowsOfANight(PATHS);
        var lookup = "SELECT id FROM hops WHERE src IN (5, 6)";
        for (String change : List.of(
                "INSERT INTO hops VALUES (70000, 5, 2)",
                "CREATE TABLE few AS SELECT * FROM hops WHERE src = 5",
                "INSERT INTO hops SELECT id + 100000, src, dst FROM hops WHERE src = 6",
                "UPDATE hops SET src = 9 WHERE src = 5",
                "DELETE FROM hops WHERE src = 6")) {
            sql(change);
            for (String query :
                    List.of(lookup, lookup.replace("id", "id, _version"), lookup.replace("id", "id, _file"))) {
                assertEquals(Set.copyOf(pairwise(query)), Set.copyOf(sql(query)), change);
            }
            layOut();
        }
        assertEquals(List.of(), sql(lookup));
        assertEquals(4, sql("TABLE few").size());
        assertEquals(7, sql("SELECT id FROM hops WHERE src = 9").size());
    }

    @Test
    void theDesignOutlivesItsEngineAndAppliesToWhatIsLeftOfItsTables() {
        layoutRowsOfANight(PATHS);
        LayoutDesign design = store().layoutDesign().orElseThrow();
        layoutRowsOfANight("SELECT count(*) FROM hops a JOIN hops b ON a.src = b.src");
        assertEquals(design, store().layoutDesign().orElseThrow(), "a night that it serves leaves it alone");

        session.stop();
        session = (SparkSession) SessionFactory.embedded(home);
        assertFalse(StandingLayout.existsIn(session.sparkContext()));
        assertEquals(latest(), layOut().getLong(0));
        assertRightOverTheLayout(PATHS);

        sql("CREATE OR REPLACE TABLE hops AS SELECT CAST(dst AS STRING) AS dst, src, id FROM hops");
        sql("DROP TABLE accounts");
        sql("CREATE VIEW accounts AS SELECT src AS id, id AS risk FROM hops");
        assertEquals(latest(), layOut().getLong(0));
        assertRightOverTheLayout("SELECT count(*), sum(a.id) FROM hops a JOIN hops b USING (src) WHERE b.id < 99");
        sql("DROP VIEW accounts");
        sql("DROP TABLE hops");
        assertTrue(layOut().isNullAt(0));
    }

    @Test
    void aTornDamagedOrForeignDesignIsNotBelievedAndTheNextNightReplacesIt(@TempDir Path other) throws IOException {
        layoutRowsOfANight(PATHS);
        Path file = home.resolve("store/layout/design");
        byte[] whole = Files.readAllBytes(file);
        byte[] renamed = new String(whole).replace("risk", "risc").getBytes();
        for (byte[] bad : List.of(new byte[0], Arrays.copyOf(whole, whole.length / 2), renamed)) {
            Files.write(file, bad);
            assertEquals(Optional.empty(), store().layoutDesign());
        }
        layoutRowsOfANight(PATHS);
        assertTrue(store().layoutDesign().isPresent());

        session.stop();
        session = (SparkSession) SessionFactory.embedded(other);
        replaceAccounts("id");
        replaceAccounts("id");
        Files.write(Files.createDirectory(other.resolve("store/layout")).resolve("design"), whole);
        assertEquals(Optional.empty(), store().layoutDesign());
        assertTrue(layOut().isNullAt(0));
    }

    private void assertRightOverTheLayout(String query) {
        assertEquals(pairwise(query), sql(query));
        assertTrue(readsLayout(query));
    }

    private boolean readsLayout(String query) {
        try (var watch = Hypercube.watch(session, estimate -> {})) {
            sql(query);
            return watch.report().estimate().text().contains("Semi-joins over the layout");
        }
    }

    private List<Row> pairwise(String query) {
        session.conf().set("spark.hypercube.enabled", false);
        try {
            return sql(query);
        } finally {
            session.conf().unset("spark.hypercube.enabled");
        }
    }

    /** Nobody asks for it. */
    private void awaitVersion(long version) {
        while (follower().status().filter(status -> status.version() == version).isEmpty()) {
            BackgroundThreads.pause(Duration.ofMillis(50));
        }
    }

    private long layoutRowsOfANight(String query) {
        var arguments = Map.of(
                "queries", Json.write(Map.of("q", query)),
                "out", home.resolve(UUID.randomUUID().toString()).toString());
        Row answer = SessionFactory.call(session, "CALL night(:queries, :out)", arguments)
                .get(0);
        JsonNode log = Json.read(answer.getString(0), JsonNode.class);
        assertEquals(1, log.get("complete").asInt(), log::toString);
        return log.get("layout_rows").asLong();
    }

    private long replaceAccounts(String risk) {
        sql("CREATE OR REPLACE TABLE accounts AS SELECT id, %s AS risk FROM range(%d)".formatted(risk, ACCOUNTS));
        return latest();
    }

    private Row layOut() {
        return sql("CALL lay_out()").get(0);
    }

    private List<Row> sql(String text) {
        return SessionFactory.call(session, text, Map.of());
    }

    private long latest() {
        return store().latest().orElseThrow().number();
    }

    private Store store() {
        return VersionCatalog.of(session).store();
    }

    private static LayoutFollower follower() {
        return ServerContext.current().layoutFollower();
    }
}
