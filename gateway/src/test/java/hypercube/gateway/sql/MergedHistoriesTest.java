package hypercube.gateway.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static scala.jdk.javaapi.CollectionConverters.asJava;

import com.fasterxml.jackson.databind.JsonNode;
import hypercube.gateway.Json;
import hypercube.gateway.client.SessionFactory;
import hypercube.spark.Hypercube;
import hypercube.spark.layout.ClusterLayout;
import hypercube.spark.layout.LayoutCache;
import hypercube.spark.layout.LayoutGeneration;
import hypercube.spark.layout.StandingLayout;
import hypercube.spark.runtime.DriverRuntime;
import hypercube.store.PublishConditions;
import hypercube.store.TableName;
import hypercube.store.catalog.VersionCatalog;
import hypercube.store.table.TableTraits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.WeakHashMap;
import org.apache.commons.io.FileUtils;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.classic.SparkSession;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Draws a history of changes, rollbacks and restarts. After each step the standing layout must have the shards that a building
 * from the files gives, and the answers of Spark's own joins. {@code -Dseed=N -Dsteps=N} draws another.
 */
@Tag("slow")
@Timeout(1200)
class MergedHistoriesTest {
    private static final int DAY = 2000;
    private static final int DAYS = 12;
    private static final int SHARDS = 7;

    /** They make a fifth of the rows' key heavy, spread a table over several shards, and cut files into several splits. */
    private static final Map<String, String> SETTINGS = Map.of(
            "spark.hypercube.eager", "true",
            "spark.hypercube.shards", "" + SHARDS,
            "spark.hypercube.leastSavedRows", "1",
            "spark.sql.files.maxPartitionBytes", "16k",
            "spark.sql.shuffle.partitions", "4");

    private static final String PATHS = """
            SELECT count(*), sum(a.id + b.id), max(b.memo), sum(b._version) FROM hops a
            JOIN hops b ON a.dst = b.src AND b.ts BETWEEN a.ts AND a.ts + 9 JOIN accounts c ON c.id = a.src
            WHERE a.id % 7 = 0 AND c.risk % 3 = 1 AND lower(a.kind) <> 'k2'""";

    @TempDir
    Path home;

    private final Random random = new Random(Long.getLong("seed", 1));
    private SparkSession session;
    private int days;

    @AfterEach
    void stop() {
        session.stop();
        SETTINGS.keySet().forEach(System::clearProperty);
    }

    @Test
    void everyVersionsShardsAreThoseOfABuildingFromItsFiles() {
        begin();
        long firstVersion = latest();
        assertEquals(2 * DAYS * DAY + 1000, layoutRowsOfANight());
        assertEquals(1, standing().definition().spec().heavyKeys().length);

        sql("INSERT INTO hops " + nextDay());
        sql("DELETE FROM hops WHERE id < " + DAY);
        replaceAccounts();
        assertEquals(2 * DAY + 1000, layoutRowsOfANight(), "a night merges by itself");
        sql("INSERT INTO hops " + nextDay());
        sql("CALL lay_out()");
        sql("DELETE FROM hops WHERE id < " + (2 * DAY + 500));
        sql("CALL lay_out()");
        assertEquals(2 * DAY + 2 * (DAY - 500), layoutRowsOfANight(), "and reports the merges before it");
        assertEquals(0, layoutRowsOfANight());

        int steps = Integer.getInteger("steps", 16);
        int merges = 0;
        var layouts = new WeakHashMap<ClusterLayout, String>();
        for (int step = 0; step < steps; step++) {
            String change = change(step, firstVersion);
            String lookup = "SELECT id, memo, ts FROM hops WHERE dst = %d OR src = 3 ORDER BY ALL".formatted(step);
            assertEquals(pairwise(lookup), sql(lookup), change);
            if (step % 3 == 2) {
                layoutRowsOfANight();
            }
            assertEquals(latest(), sql("CALL lay_out()").get(0).getLong(0));
            ClusterLayout layout = standing();
            layouts.put(layout, change);
            merges += layout.definition().tables().head().merge().isDefined() ? 1 : 0;
            assertIsAsRebuilt(layout, change);
            assertEquals(pairwise(PATHS), overTheLayout(PATHS), change);
            assertEquals(pairwise(lookup), sql(lookup), change);
        }
        assertTrue(merges >= steps / 2, merges + " merges");
        // No layout keeps an earlier one alive. The plans of ended queries are let go only when another runs.
        while (layouts.size() > 1) {
            System.gc();
            overTheLayout(PATHS);
        }
    }

    @Test
    void aLateRowLeavesTheLayoutOfAPlainNightFitForSince() {
        SETTINGS.forEach(System::setProperty);
        session = (SparkSession) SessionFactory.embedded(home);
        String hunt = "SELECT count(*) FROM hops a JOIN hops b ON a.dst = b.src AND b.ts > a.ts WHERE a.id % 7 = 0";
        sql("CREATE TABLE hops AS " + nextDay());
        assertEquals(2 * DAY, layoutRowsOfANight(hunt));
        sql("INSERT INTO hops VALUES (-7, 2, 3, 0, 'late', NULL)");
        long laidOut = layoutRowsOfANight("SINCE VERSION 1 " + hunt);
        assertTrue(laidOut <= 2, laidOut + " rows");
        assertEquals(pairwise("SINCE VERSION 1 " + hunt), overTheLayout("SINCE VERSION 1 " + hunt));
    }

    /** The second file has as many rows as the DELETE leaves of the first, so no count would show a second merge. */
    @Test
    void aTableThatIsKeptBesideItsEarlierVersionIsNotMergedAgain() {
        SETTINGS.forEach(System::setProperty);
        session = (SparkSession) SessionFactory.embedded(home);
        sql("CREATE TABLE hops AS " + nextDay());
        sql("INSERT INTO hops " + nextDay() + " WHERE id % 4 > 0");
        sql("INSERT INTO hops SELECT /*+ COALESCE(1) */ id + copy * 4000, src, dst, ts, kind, memo"
                + " FROM hops, range(1, 6) AS copies(copy)");
        replaceAccounts();
        String earlier = PATHS.replace("hops", "hops VERSION AS OF " + latest());
        layoutRowsOfANight();
        sql("DELETE FROM hops WHERE id < %d AND id %% 4 = 0".formatted(DAY));
        layoutRowsOfANight(PATHS + " UNION ALL " + earlier);
        assertEquals(3, standing().definition().tables().size());
        assertEquals(pairwise(earlier), overTheLayout(earlier));
        assertEquals(pairwise(PATHS), overTheLayout(PATHS));

        replaceAccounts();
        long laidOut = layoutRowsOfANight();
        assertEquals(pairwise(PATHS), overTheLayout(PATHS));
        assertEquals(1000, laidOut);
    }

    @Test
    void aNewEngineBeginsFromTheSavedShardsAndBelievesNoneThatIsOldOrDamaged(@TempDir Path old) throws IOException {
        begin();
        var columns = session.range(0).schema();
        VersionCatalog.of(session)
                .change(
                        TableName.parse("ada.notes"),
                        PublishConditions.NONE,
                        draft -> draft.create(columns, TableTraits.NONE));
        sql("INSERT INTO ada.notes SELECT id FROM range(500)");
        long whole = layoutRowsOfANight();
        restart();
        Path folder = home.resolve("layout");
        assertEquals(0, nightFromFiles());
        assertEquals(3 * SHARDS + 2, filesIn(folder, "").size());
        FileUtils.copyDirectory(folder.toFile(), old.toFile());

        sql("INSERT INTO hops " + nextDay());
        sql("DELETE FROM hops WHERE id < " + DAY);
        assertEquals(2 * DAY, nightFromFiles());

        for (String harm : List.of("flip", "cut", "delete", "swap")) {
            List<Path> second = filesIn(folder, "of7.1");
            byte[] bytes = Files.readAllBytes(second.get(0));
            switch (harm) {
                case "flip" -> bytes[random.nextInt(bytes.length - 8)] ^= 4;
                case "cut" -> bytes = Arrays.copyOf(bytes, bytes.length / 2);
                default -> bytes = Files.readAllBytes(second.get(1));
            }
            Files.write(second.get(0), bytes);
            if (harm.equals("delete")) {
                Files.delete(second.get(0));
            }
            long moved = nightFromFiles();
            assertTrue(moved > 0 && moved < whole / 4, harm + " moved " + moved);
        }

        FileUtils.cleanDirectory(folder.toFile());
        FileUtils.copyDirectory(old.toFile(), folder.toFile());
        assertEquals(2 * DAY, nightFromFiles(), "an older version is merged");

        sql("UPDATE hops SET dst = 3 WHERE id = 3 * " + DAY);
        Files.delete(filesIn(folder, "of7.1").get(0));
        assertEquals(2 * DAYS * DAY, nightFromFiles(), "but not if a shard of it is missing");

        for (Path description : filesIn(folder, ".description")) {
            Files.writeString(description, "torn");
        }
        assertEquals(whole, nightFromFiles());
        assertEquals(0, nightFromFiles());

        String withNotes = "SELECT count(*) FROM hops a JOIN ada.notes n ON n.id = a.src";
        layoutRowsOfANight(withNotes);
        assertEquals(2, standing().definition().tables().size());
        restart();
        assertEquals(1, filesIn(folder, ".description").size(), "an analyst's table is not saved");

        sql("INSERT INTO ada.notes SELECT 4711 FROM range(500)");
        layoutRowsOfANight(withNotes);
        assertTrue(standing().definition().spec().heavyIndex(4711) >= 0);
        sql("INSERT INTO hops " + nextDay());
        layoutRowsOfANight();
        assertTrue(standing().definition().spec().heavyIndex(4711) >= 0, "a later layout is cut alike");
        restart();
        assertEquals(List.of(), filesIn(folder, ""), "nor is one of its keys");
        whole += 2 * DAY;

        FileUtils.deleteDirectory(folder.toFile());
        Files.writeString(folder, "Nothing can be written below a file.");
        assertEquals(whole, nightFromFiles());
    }

    @Test
    void savedShardsServeARollbackInAnotherZoneButNoOtherStoreInTheSamePlace() throws IOException {
        SETTINGS.forEach(System::setProperty);
        session = (SparkSession) SessionFactory.embedded(home);
        sql("CREATE TABLE hops AS " + nextDay());
        replaceAccounts();
        sql("INSERT INTO hops SELECT * FROM hops WHERE id % 7 = 0");
        long whole = layoutRowsOfANight();
        restart();

        FileUtils.deleteDirectory(home.resolve("store").toFile());
        restart();
        sql("CREATE TABLE hops AS " + nextDay());
        replaceAccounts();
        sql("INSERT INTO hops SELECT * FROM hops WHERE id % 7 = 0");
        assertEquals(whole, nightFromFiles(), "it has the same versions, names and counts");

        sql("CALL rollback(2)");
        session.conf().set("spark.sql.session.timeZone", "Asia/Kathmandu");
        assertEquals(0, nightFromFiles());
    }

    /** The rows that a night moves in an engine that has no layout yet. It leaves another such engine. */
    private long nightFromFiles() {
        assertFalse(StandingLayout.existsIn(session.sparkContext()));
        long moved = layoutRowsOfANight();
        assertIsAsRebuilt(standing(), "from files");
        assertEquals(pairwise(PATHS), overTheLayout(PATHS));
        restart();
        return moved;
    }

    private static List<Path> filesIn(Path folder, String suffix) throws IOException {
        try (var files = Files.list(folder)) {
            return files.filter(file -> file.toString().endsWith(suffix))
                    .sorted()
                    .toList();
        }
    }

    private void begin() {
        SETTINGS.forEach(System::setProperty);
        session = (SparkSession) SessionFactory.embedded(home);
        sql("CREATE TABLE hops AS " + nextDay());
        while (days < DAYS) {
            sql("INSERT INTO hops " + nextDay());
        }
        replaceAccounts();
    }

    private void restart() {
        session.stop();
        session = (SparkSession) SessionFactory.embedded(home);
    }

    /** The first steps take each kind in turn. */
    private String change(int step, long firstVersion) {
        long id = random.nextLong((long) days * DAY);
        String statement = switch (step < 8 || step == 13 ? step : random.nextInt(10)) {
            case 0 -> "DELETE FROM hops WHERE id DIV %d = %d".formatted(DAY, id / DAY);
            case 1 -> "CALL rollback(%d)".formatted(Math.max(firstVersion, latest() - 1 - step % 3));
            case 2 -> "UPDATE hops SET ts = NULL, memo = '', dst = 3 WHERE id BETWEEN %d AND %d + 40".formatted(id, id);
            case 3 -> "DELETE FROM hops WHERE id BETWEEN %d AND %d + 700 AND kind = 'K1'".formatted(id, id);
            case 4 -> "INSERT INTO hops SELECT * FROM hops WHERE id %% 50 = %d".formatted(id % 50);
            case 5 -> "INSERT INTO accounts VALUES (%d, 1)".formatted(id);
            case 6 -> {
                restart();
                yield "SELECT 'a restart'";
            }
            case 13 -> "CALL compact('hops')";
            default -> "INSERT INTO hops " + nextDay();
        };
        sql(statement);
        return statement;
    }

    private String nextDay() {
        long first = (long) days++ * DAY;
        return """
                SELECT id, IF(id %% 5 = 0, 1, pmod(hash(id, 1), 1000)) AS src, nullif(pmod(hash(id, 2), 1000), 9) AS dst,
                  IF(id %% 41 = 0, NULL, id DIV %d + pmod(hash(id, 3), 20)) AS ts, concat('K', id %% 3, repeat('x', id DIV 9000)) AS kind,
                  IF(id %% 11 = 0, NULL, hex(hash(id, 4))) AS memo
                FROM range(%d, %d, 1, 1)""".formatted(DAY, first, first + DAY);
    }

    private void assertIsAsRebuilt(ClusterLayout layout, String change) {
        var other = new ClusterLayout(DriverRuntime.of(session.sparkContext()), layout.definition());
        LayoutGeneration rebuilt = other.buildInBackground().join();
        assertEquals(rebuilt.shardDigests(), layout.ready().get().shardDigests(), change);
        assertEquals(rebuilt.tables(), layout.ready().get().tables(), change);
        other.retire();
    }

    private ClusterLayout standing() {
        return asJava(LayoutCache.of(session.sparkContext()).all()).get(0);
    }

    private List<Row> overTheLayout(String query) {
        try (var watch = Hypercube.watch(session, estimate -> {})) {
            List<Row> rows = sql(query);
            assertTrue(watch.report().estimate().text().contains("Semi-joins over the layout"));
            return rows;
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

    private long layoutRowsOfANight() {
        return layoutRowsOfANight(PATHS);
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

    private void replaceAccounts() {
        sql("CREATE OR REPLACE TABLE accounts AS SELECT id, id + %d AS risk FROM range(1000)".formatted(days));
    }

    private List<Row> sql(String text) {
        return SessionFactory.call(session, text, Map.of());
    }

    private long latest() {
        return VersionCatalog.of(session).store().latest().orElseThrow().number();
    }
}
