package hypercube.runtime;

import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.Json;
import hypercube.spark.Hypercube;
import hypercube.spark.foreign.ForeignTables;
import hypercube.spark.foreign.MemoryPinLog;
import hypercube.testing.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.sql.DataFrameReader;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch reads one state of each table that others keep, also when a new session resumes it. */
@Tag("slow")
class ForeignTablesTest {
    private static final String PAYMENTS = "SELECT id, pmod(hash(id), 400) AS payer, pmod(hash(id, 1), 400) AS payee, "
            + "CAST(id %% 977 / 7 AS DECIMAL(9, 2)) AS amount, nullif(concat('m', id %% 13), 'm0') AS memo, "
            + "CAST(id %% 3 AS INT) AS region FROM range(%d, %d, 1, 1)";
    private static final String LAST_COMMIT = "spark.databricks.delta.lastCommitVersionInSession";
    private static final List<String> QUERIES = List.of(
            "SELECT a.id, b.memo, c.amount FROM $ a JOIN $ b ON a.payee = b.payer "
                    + "JOIN $ c ON b.payee = c.payer AND c.payee = a.payer WHERE a.region = 1 AND b.amount > 20",
            "SELECT a.id FROM $ a WHERE a.region = 2 "
                    + "AND NOT EXISTS (SELECT 1 FROM $ b WHERE b.payer = a.payee AND b.region = 0)",
            "SELECT count(*), max(id) FROM $ WHERE region = 1");

    @TempDir
    static Path lake;

    private final ConcurrentHashMap<String, String> pins = new ConcurrentHashMap<>();

    private static SparkSession site;

    @BeforeAll
    static void start() {
        site = SparkSession.builder()
                .master("local[3]")
                .config("spark.driver.host", "127.0.0.1")
                .config("spark.ui.enabled", false)
                .config("spark.sql.shuffle.partitions", 3)
                .config("spark.databricks.delta.snapshotPartitions", 1)
                .config("spark.sql.warehouse.dir", lake.resolve("warehouse").toString())
                .config("spark.sql.catalog.spark_catalog", "org.apache.spark.sql.delta.catalog.DeltaCatalog")
                .config("spark.sql.catalog.ice", "org.apache.iceberg.spark.SparkCatalog")
                .config("spark.sql.catalog.ice.type", "hadoop")
                .config("spark.sql.catalog.ice.cache-enabled", false)
                .config("spark.sql.catalog.ice.warehouse", lake.resolve("ice").toString())
                .config(
                        "spark.sql.extensions",
                        "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions,"
                                + "io.delta.sql.DeltaSparkSessionExtension," + RuntimeExtension.class.getName())
                .create();
        site.conf().set("spark.hypercube.enabled", false);
    }

    @AfterAll
    static void stop() {
        site.stop();
    }

    @ParameterizedTest
    @CsvSource({"CALL explain('SELECT 1')", "EXPLAIN ANALYZE SELECT 1"})
    void ourStatementsAreKnownAfterAComment(String sql) {
        assertEquals(1, site.newSession().sql("-- tonight\n" + sql).count());
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "ice.db.positions | iceberg TBLPROPERTIES ('write.delete.mode' = 'merge-on-read')",
                "ice.db.vectors   | iceberg TBLPROPERTIES ('write.delete.mode' = 'merge-on-read', 'format-version' = 3)",
                "deltas           | delta TBLPROPERTIES ('delta.enableDeletionVectors' = true, 'delta.columnMapping.mode' = 'name')",
                "files            | parquet"
            })
    void aBatchIsReducedOverOneStateOfItsTable(String table, String format) {
        site.sql("CREATE TABLE %s USING %s PARTITIONED BY (region) AS %s"
                .formatted(table, format, PAYMENTS.formatted(0, 4000)));
        boolean canDelete = !format.equals("parquet");
        if (canDelete) {
            site.sql("DELETE FROM " + table + " WHERE id % 7 = 0");
        }
        List<String> queries =
                QUERIES.stream().map(query -> query.replace("$", table)).toList();
        List<List<String>> expected = answers(site, queries);

        SparkSession night = batch(queries);
        site.sql("INSERT INTO " + table + " " + PAYMENTS.formatted(4000, 5000));
        if (canDelete) {
            site.sql("DELETE FROM " + table + " WHERE id % 5 = 0");
        }
        assertNotEquals(expected.get(2), rows(site, queries.get(2)));
        JsonNode report = report(night, queries.get(0));
        assertTrue(report.at("/reduction/rows").asLong() > 0, report::toPrettyString);
        assertEquals(expected, answers(night, queries));
        assertEquals(expected, answers(batch(queries), queries));

        SparkSession pairwise = batch(List.of());
        pairwise.conf().set("spark.hypercube.enabled", false);
        assertEquals(expected.get(1), rows(pairwise, queries.get(1)));
    }

    @Test
    void icebergsColumnsAreThoseOfThePinAndNotThoseOfItsLastSnapshot() {
        site.sql("CREATE TABLE ice.db.altered USING iceberg AS SELECT 1 AS a, 2 AS b");
        Stream.of("RENAME COLUMN a TO c", "RENAME COLUMN b TO a", "ADD COLUMN d INT")
                .forEach(change -> site.sql("ALTER TABLE ice.db.altered " + change));
        String query = "SELECT a, c, d FROM ice.db.altered WHERE a = 2";
        List<String> expected = rows(site, "SELECT a, c, d FROM ice.db.altered");
        assertEquals(List.of("[2,1,null]"), expected);
        assertEquals(expected, rows(batch(List.of()), query));

        site.sql("ALTER TABLE ice.db.altered ADD COLUMN e INT");
        site.sql("INSERT INTO ice.db.altered VALUES (2, 2, 2, 2)");
        assertEquals(expected, rows(batch(List.of()), query));
        assertFails("The column e of the Iceberg table ice.db.altered has been added", "SELECT * FROM ice.db.altered");
    }

    @Test
    void aBranchHasThePresentColumnsAndATagItsOwn() {
        site.sql("CREATE TABLE ice.db.forked USING iceberg AS SELECT 1 AS a, 2 AS b");
        Stream.of("CREATE BRANCH side", "CREATE TAG one", "DROP COLUMN b", "ADD COLUMN b INT")
                .forEach(change -> site.sql("ALTER TABLE ice.db.forked " + change));
        List<String> queries = Stream.of(
                        " VERSION AS OF 'side'",
                        " VERSION AS OF 'main'",
                        ".branch_side",
                        " VERSION AS OF 'one'",
                        ".tag_one")
                .map(state -> "SELECT a, b FROM ice.db.forked" + state)
                .toList();
        assertEquals(answers(site, queries), answers(batch(List.of()), queries));
    }

    @Test
    void tablesWhoseNamesDifferInCaseHaveTheirOwnPins() {
        site.sql("CREATE TABLE ice.db.twin USING iceberg AS SELECT 1 AS a");
        site.sql("CREATE TABLE ice.db.Twin USING iceberg AS SELECT 2 AS a");
        SparkSession night = batch(List.of());
        assertEquals(List.of("[2]"), rows(night, "SELECT a FROM ice.db.Twin"));
        assertEquals(List.of("[1]"), rows(night, "SELECT a FROM ice.db.twin"));
    }

    @Test
    void anOldViewsListingHidesNoFileFromOtherQueries() throws IOException {
        Path folder = Files.createDirectory(lake.resolve("growing"));
        SparkSession night = batch(List.of());
        writeIds(3, folder.resolve("a.parquet"));
        night.read().parquet(folder.toString()).createOrReplaceTempView("yesterday");
        writeIds(4, folder.resolve("b.parquet"));
        assertEquals(List.of("[3]"), rows(night, "SELECT count(*) FROM yesterday"));
        assertEquals(List.of("[7]"), rows(night, "SELECT count(*) FROM parquet.`" + folder + "`"));

        SparkSession resumed = batch(List.of());
        resumed.read().parquet(folder.toString()).createOrReplaceTempView("yesterday");
        assertEquals(List.of("[3]"), rows(resumed, "SELECT count(*) FROM yesterday"));
    }

    @Test
    void anEmptyTableStaysEmptyAndTimeTravelKeepsItsOwnSnapshot() {
        site.sql("CREATE TABLE ice.db.young (a INT) USING iceberg");
        assertEquals(List.of(), rows(batch(List.of()), "SELECT a FROM ice.db.young"));
        site.sql("INSERT INTO ice.db.young VALUES (1)");
        site.sql("ALTER TABLE ice.db.young CREATE TAG one");
        site.sql("INSERT INTO ice.db.young VALUES (2)");

        SparkSession night = batch(List.of());
        assertEquals(List.of(), rows(night, "SELECT a, _pos FROM ice.db.young"));
        assertEquals(List.of("[1,0]"), rows(night, "SELECT a, _pos FROM ice.db.young VERSION AS OF 'one'"));
    }

    @ParameterizedTest
    @CsvSource({"ice.db.steps, true", "ice.db.open_steps, false"})
    void anIncrementalReadKeepsItsRowsAndColumns(String table, boolean hasEnd) {
        site.sql("CREATE TABLE %s USING iceberg AS SELECT 1 AS a, 'x' AS b".formatted(table));
        site.sql("INSERT INTO %s VALUES (2, 'y')".formatted(table));
        Row step = site.sql(
                        "SELECT parent_id, snapshot_id FROM %s.snapshots WHERE parent_id IS NOT NULL".formatted(table))
                .head();
        Supplier<List<String>> added = () -> {
            SparkSession night = batch(List.of());
            var reader = night.read().option("start-snapshot-id", step.getLong(0));
            (hasEnd ? reader.option("end-snapshot-id", step.getLong(1)) : reader)
                    .table(table)
                    .createOrReplaceTempView("added");
            assertEquals(List.of("[1]", "[2]"), rows(night, "SELECT a FROM " + table));
            return rows(night, "SELECT a, b FROM added");
        };
        assertEquals(List.of("[2,y]"), added.get());
        site.sql("ALTER TABLE %s DROP COLUMN b".formatted(table));
        site.sql("ALTER TABLE %s ADD COLUMN b STRING".formatted(table));
        site.sql("INSERT INTO %s VALUES (3, 'z')".formatted(table));
        assertEquals(List.of("[2,y]"), added.get());
    }

    @Test
    void anExpiredSnapshotIsRefused() {
        site.sql("CREATE TABLE ice.db.brief USING iceberg AS SELECT 1 AS a");
        rows(batch(List.of()), "SELECT a FROM ice.db.brief");
        site.sql("INSERT INTO ice.db.brief VALUES (2)");
        site.sql("CALL ice.system.expire_snapshots('db.brief', TIMESTAMP '9999-01-01')");
        assertFails("which has expired", "SELECT a FROM ice.db.brief");
    }

    @Test
    void aPathWithWildcardsKeepsItsFilesAndRefusesOneThatIsWrittenAnew() throws IOException {
        Path folder = Files.createDirectory(lake.resolve("drop box"));
        String query = "SELECT sum(id) FROM parquet.`" + folder + "/*.parquet`";
        writeIds(10, folder.resolve("a.parquet"));
        assertEquals(List.of("[45]"), rows(batch(List.of()), query));
        writeIds(20, folder.resolve("b.parquet"));
        assertEquals(List.of("[45]"), rows(batch(List.of()), query));
        writeIds(30, folder.resolve("a.parquet"));
        assertFails("a.parquet has been written anew", query);
        Files.delete(folder.resolve("a.parquet"));
        assertFails("a.parquet has been removed", query);
    }

    @Test
    void partitionsKeepTheirValuesAndAPinCannotLeadOutOfItsFolder() {
        Path folder = lake.resolve("mine");
        site.sql(
                        "SELECT id, IF(id = 0, NULL, 'a/b ü') AS s, DATE '1500-02-03' AS d, TIMESTAMP '2026-10-25 01:30:00' AS t, 0.1D AS f FROM range(2)")
                .write()
                .partitionBy("s", "d", "t", "f")
                .parquet(folder.toString());
        String query = "SELECT * FROM parquet.`" + folder + "/`";
        assertEquals(rows(site, query), rows(batch(List.of()), query));
        pins.replaceAll((name, state) -> state.replace("/mine/", "/mine/%2E%2E/theirs/"));
        assertFails("has been removed from the Parquet table", query);
        pins.replaceAll((name, state) -> state.replace("/mine/%2E%2E/", "/"));
        assertFails("has been removed from the Parquet table", query);
    }

    @Test
    void eachListingOfAFolderKeepsItsOwnFiles() {
        String folder = lake.resolve("listed").toString();
        List<String> queries = Stream.of("added", "older", "oldest", "cur")
                .map(view -> "SELECT count(*) FROM " + view)
                .toList();
        for (int run = 0; run < 2; run++) {
            SparkSession night = site.newSession();
            append(1, "parquet", folder);
            var first = night.read().parquet(folder);
            first.createOrReplaceTempView("cur");
            night.sql("FROM cur").createOrReplaceTempView("oldest");
            append(2, "parquet", folder);
            night.read().parquet(folder).createOrReplaceTempView("cur");
            night.sql("SELECT id FROM range(9) WHERE id IN (SELECT id FROM cur)")
                    .createOrReplaceTempView("older");
            append(4, "parquet", folder);
            var last = night.read().parquet(folder);
            last.createOrReplaceTempView("cur");
            last.exceptAll(first).createOrReplaceTempView("added");
            pin(night);
            assertEquals("[[[6]], [[2]], [[1]], [[7]]]", answers(night, queries).toString());
        }
    }

    @Test
    void aListingThatHasNoPinYetTakesThatOfItsEqual() {
        String folder = lake.resolve("shared").toString();
        for (String view : List.of("base", "derived")) {
            append(2, "parquet", folder);
            SparkSession night = batch(List.of());
            night.read().parquet(folder).union(night.read().parquet(folder)).createOrReplaceTempView("base");
            night.sql("FROM base").createOrReplaceTempView("derived");
            assertEquals(List.of("[4]"), rows(night, "SELECT count(*) FROM " + view));
            pins.keySet().retainAll(List.of(DigestUtils.sha256Hex("Parquet table " + folder + " of the view base")));
        }
    }

    @Test
    void anIcebergTableThatIsReadByItsPathKeepsItsPin() {
        site.sql("CREATE TABLE ice.db.placed USING iceberg AS SELECT 1 AS a");
        site.sql("ALTER TABLE ice.db.placed CREATE TAG one");
        site.sql("ALTER TABLE ice.db.placed CREATE BRANCH side");
        String path = lake.resolve("ice/db/placed").toString();
        List<String> queries = Stream.of("early", "late", "tagged", "selected", "forked")
                .map(view -> "SELECT count(*) FROM " + view)
                .toList();
        for (int run = 0; run < 2; run++) {
            SparkSession night = batch(List.of());
            night.conf().set("spark.sql.catalog.default_iceberg", "org.apache.iceberg.spark.SparkCatalog");
            night.conf().set("spark.sql.catalog.default_iceberg.type", "hadoop");
            night.conf().set("spark.sql.catalog.default_iceberg.warehouse", lake.toString());
            Supplier<DataFrameReader> reader = () -> night.read().format("iceberg");
            reader.get().load(path).createOrReplaceTempView("early");
            site.sql("INSERT INTO ice.db.placed VALUES (2)");
            reader.get().load(path).createOrReplaceTempView("late");
            reader.get().option("versionAsOf", "one").load(path).createOrReplaceTempView("tagged");
            reader.get().load(path + "#tag_one").createOrReplaceTempView("selected");
            reader.get().option("branch", "side").load(path).createOrReplaceTempView("forked");
            assertEquals(
                    "[[[2]], [[2]], [[1]], [[1]], [[1]]]",
                    answers(night, queries).toString(),
                    "run " + run);
        }
    }

    @Test
    void aResultOfAnotherDeltaVersionIsNotKept(@TempDir Path out) {
        String path = lake.resolve("travelled").toString();
        append(1, "delta", path);
        append(2, "delta", path);
        Function<String, String> asOf = version -> {
            SparkSession program = site.newSession();
            program.read().format("delta").load(path + version).createOrReplaceTempView("t");
            return night(program, out);
        };
        assertEquals(
                List.of("complete", "OUTPUT_EXISTS", "OUTPUT_EXISTS", "complete"),
                Stream.of("@v0", "@v1", "", "@v0").map(asOf).toList());
    }

    @Test
    void aProgramThatWritesToDeltaResumesItsNight(@TempDir Path out) {
        for (int run = 0; run < 2; run++) {
            SparkSession program = site.newSession();
            program.range(1).write().mode("append").format("delta").save(lake + "/runs");
            assertEquals(String.valueOf(run), program.conf().get(LAST_COMMIT));
            program.sql("CREATE TEMPORARY FUNCTION one() RETURNS INT RETURN 1");
            program.sql("CREATE TEMPORARY VIEW t AS SELECT one() AS a");
            assertEquals("complete", night(program, out));
        }
    }

    /** PySpark gives a random name to the view of each DataFrame in a query's text. */
    @Test
    void anObservedDataFrameIsResumedWhateverItsInnerViewsAreCalled(@TempDir Path home) {
        for (int run = 0; run < 2; run++) {
            append(1, "parquet", home + "/in");
            SparkSession program = site.newSession();
            program.read().parquet(home + "/in").createOrReplaceTempView("inner" + run);
            program.table("inner" + run).observe("seen", functions.count("id")).createOrReplaceTempView("t");
            program.catalog().dropTempView("inner" + run);
            assertEquals("complete", night(program, home.resolve("out")));
        }
    }

    @Test
    void aProgramThatWritesToDeltaOnlyOnceResumesItsNight(@TempDir Path out) {
        SparkSession program = site.newSession();
        program.range(1).createOrReplaceTempView("t");
        program.conf().set(LAST_COMMIT, 0);
        assertEquals("complete", night(program, out));
        program.conf().unset(LAST_COMMIT);
        assertEquals("complete", night(program, out));
    }

    @Test
    void aViewOverAWildcardIsResumedAfterAFileIsAdded(@TempDir Path home) {
        assertEquals("complete", resumedOver(home, "*.parquet"));
    }

    @Test
    @KnownIssue(name = "same-program-not-resumed", failsWith = "FILE_NOT_FOUND")
    void aViewOverSeveralWildcardsIsResumedAfterAFileIsAdded(@TempDir Path home) {
        assertEquals("complete", resumedOver(home, "*.parquet", "part-*"));
    }

    @Test
    void aTableHasOneStateUnderAllItsNames() {
        site.sql("CREATE TABLE named USING parquet AS SELECT 1 AS a");
        SparkSession night = batch(List.of());
        assertEquals(List.of("[1]"), rows(night, "FROM named"));
        site.sql("INSERT INTO named VALUES (2)");
        assertEquals(List.of("[1]"), rows(night, "FROM parquet.`" + lake + "/warehouse/named`"), "by its path");
    }

    /** Each spelling is the first to be read in turn. The others are first read after an append, by a resumed night. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
    void allPathsToAFolderReadOneState(int first, @TempDir Path home) throws IOException {
        String table = "spelled" + first;
        Path folder = home.resolve("payments");
        site.sql("CREATE TABLE %s USING parquet PARTITIONED BY (day) LOCATION '%s' AS SELECT 1 AS a, 1 AS day"
                .formatted(table, folder));
        Path link = Files.createSymbolicLink(home.resolve("link"), folder);
        List<String> queries = Stream.concat(
                        Stream.of(table, "frame"),
                        Stream.of(folder, "file://" + folder + "/", link, folder + "/day=1", folder + "/*/*.parquet")
                                .map("parquet.`%s`"::formatted))
                .map(source -> "SELECT a FROM " + source)
                .toList();
        Supplier<SparkSession> program = () -> {
            SparkSession night = batch(List.of());
            night.read().parquet(link.toString()).createOrReplaceTempView("frame");
            return night;
        };
        assertEquals(List.of("[1]"), rows(program.get(), queries.get(first)));
        site.sql("INSERT INTO " + table + " VALUES (2, 1), (3, 2)");
        assertEquals(Collections.nCopies(7, List.of("[1]")), answers(program.get(), queries));
        assertFails("day=2 has been added to", "FROM parquet.`" + folder + "/day=2`");

        site.sql("INSERT OVERWRITE " + table + " VALUES (4, 1)");
        assertFails("has been removed from", "FROM parquet.`" + link + "/day=*`");
    }

    @Test
    @KnownIssue(name = "wildcard-gains-a-folder", failsWith = "A later folder is read")
    void twoWildcardsOverSeveralFoldersReadOneState(@TempDir Path home) {
        append(1, "parquet", home + "/a");
        SparkSession night = batch(List.of());
        List<String> first = rows(night, "FROM parquet.`" + home + "/*`");
        append(1, "parquet", home + "/b");
        assertEquals(first, rows(night, "FROM parquet.`" + home + "/?`"), "A later folder is read");
    }

    @Test
    void aCatalogsOldListingCatchesUpWithThePin() {
        site.sql("CREATE TABLE behind USING parquet AS SELECT 7L AS id");
        SparkSession night = batch(List.of());
        night.table("behind");
        append(1, "parquet", lake + "/warehouse/behind");
        assertEquals(List.of("[0]", "[7]"), rows(night, "FROM parquet.`" + lake + "/warehouse/behind`"));
        assertEquals(List.of("[0]", "[7]"), rows(night, "FROM behind"));
    }

    @Test
    void namesThatAnEarlierBuildPinnedInTwoStatesAreNotBothRead() {
        String folder = lake.resolve("twice").toString();
        var earlier = new HashMap<String, String>();
        for (String path : List.of(folder, "file:" + folder)) {
            append(1, "parquet", folder);
            pins.clear();
            rows(batch(List.of()), "FROM parquet.`" + path + "`");
            String name = DigestUtils.sha256Hex("Parquet table " + path);
            earlier.put(name, pins.get(name));
        }
        pins.clear();
        pins.putAll(earlier);
        assertEquals(List.of("[0]"), rows(batch(List.of()), "FROM parquet.`" + folder + "`"));
        assertFails("has read both states", "FROM parquet.`file:" + folder + "`");
    }

    @Test
    void aTableOfIcebergOrDeltaHasOneStateUnderAllItsNames(@TempDir Path home) throws IOException {
        site.sql("CREATE TABLE ice.db.aliased USING iceberg AS SELECT 1 AS a");
        site.sql("CREATE TABLE aliased USING delta AS SELECT 1 AS a");
        assertEquals(
                "[[[1]], [[1]]]",
                answers(batch(List.of()), List.of("FROM ice.db.aliased", "FROM aliased"))
                        .toString());
        site.sql("INSERT INTO ice.db.aliased VALUES (2)");
        site.sql("INSERT INTO aliased VALUES (2)");

        SparkSession resumed = batch(List.of());
        resumed.conf().set("spark.sql.catalog.other", "org.apache.iceberg.spark.SparkCatalog");
        resumed.conf().set("spark.sql.catalog.other.type", "hadoop");
        resumed.conf()
                .set(
                        "spark.sql.catalog.other.warehouse",
                        lake.resolve("ice").toUri().toString());
        Path link = Files.createSymbolicLink(home.resolve("link"), lake.resolve("warehouse/aliased"));
        for (String name : List.of("other.db.aliased", "ice.db.aliased.branch_main", "delta.`" + link + "`")) {
            assertEquals(List.of("[1]"), rows(resumed, "FROM " + name), name);
        }
    }

    @Test
    void aListingKeepsItsPinWhenTheProgramGainsViews() {
        String folder = lake.resolve("gaining").toString();
        for (int run = 0; run < 2; run++) {
            SparkSession night = site.newSession();
            append(1, "parquet", folder);
            night.read().parquet(folder).createOrReplaceTempView("cur");
            night.sql("FROM cur").createOrReplaceTempView("old");
            append(2, "parquet", folder);
            night.read().parquet(folder).createOrReplaceTempView("cur");
            pin(night);
            if (run == 0) {
                assertEquals(List.of("[3]"), rows(night, "SELECT count(*) FROM cur"));
            } else {
                night.sql("FROM old").createOrReplaceTempView("added_later");
                night.read().parquet(folder).createOrReplaceTempView("anew");
                List<String> counts = Stream.of("added_later", "old", "cur", "anew")
                        .map(view -> "SELECT count(*) FROM " + view)
                        .toList();
                assertEquals(
                        "[[[1]], [[1]], [[3]], [[3]]]", answers(night, counts).toString());
            }
        }
    }

    /** The catalog caches its tables, so the running night's table object sees the renames too. */
    @Test
    void aRenamedColumnChoosesNoFilesOfAPinnedSnapshot() {
        SparkSession night = batch(List.of());
        night.conf().set("spark.sql.catalog.ice.cache-enabled", true);
        site.sql("CREATE TABLE ice.db.swapped USING iceberg AS SELECT 9 AS a, 1 AS b");
        String query = "SELECT count(*), max(_pos) FROM ice.db.swapped WHERE a > 5";
        assertEquals(List.of("[1,0]"), rows(night, query));
        Stream.of(
                        "RENAME COLUMN a TO c",
                        "RENAME COLUMN b TO a",
                        "ADD COLUMN d INT",
                        "ADD PARTITION FIELD d",
                        "WRITE ORDERED BY d")
                .forEach(change -> night.sql("ALTER TABLE ice.db.swapped " + change));
        for (SparkSession session : List.of(night, batch(List.of()))) {
            assertEquals(List.of("[1,0]"), rows(session, query));
            assertEquals(List.of("[9]"), rows(session, "SELECT a FROM ice.db.swapped WHERE a > 5"));
        }
    }

    @ParameterizedTest
    @CsvSource({"ice.db.floats, iceberg", "delta_floats, delta", "parquet_floats, parquet", "orc_floats, orc"})
    void filtersFindNanAndNegativeZero(String table, String format) {
        String values = "SELECT id, d, float(d) AS f, named_struct('d', d) AS s FROM VALUES ";
        String rows = "(1, double('NaN')), (2, -0.0D), (3, 5.0D) AS v(id, d)";
        site.sql("CREATE TABLE %s USING %s AS %s (0, 1.0D), (0, 2.0D) AS v(id, d)".formatted(table, format, values));
        site.sql("INSERT INTO %s SELECT /*+ COALESCE(1) */ * FROM (%s %s)".formatted(table, values, rows));
        SparkSession pairwise = batch(List.of());
        pairwise.conf().set("spark.hypercube.enabled", false);
        for (SparkSession session : List.of(batch(List.of()), pairwise, site)) {
            for (String column : List.of("d", "f", "s.d")) {
                List<String> queries = Stream.of(
                                "id FROM $ WHERE # > 100",
                                "id FROM $ WHERE # = 0",
                                "id FROM $ WHERE # >= 0 AND # < 1",
                                "max(#) FROM $")
                        .map(query -> "SELECT " + query.replace("$", table).replace("#", column))
                        .toList();
                assertEquals(
                        "[[[1]], [[2]], [[2]], [[NaN]]]",
                        answers(session, queries).toString(),
                        column);
            }
        }
    }

    /** Each row has a file of its own, so that a format may decide about it by the file's bounds alone. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            ice.db.rewritten | iceberg
            ice.db.marked    | iceberg TBLPROPERTIES ('write.delete.mode' = 'merge-on-read', 'write.update.mode' = 'merge-on-read', 'write.merge.mode' = 'merge-on-read')
            delta_changed    | delta
            """)
    void changesFindNanAndNegativeZero(String table, String format) {
        String merge = "MERGE INTO $ t USING (SELECT id FROM range(9)) s ON t.id = s.id AND ";
        var remaining = new TreeMap<>(Map.of(
                "DELETE FROM $ WHERE d < 0",
                "[[1], [2], [3]]",
                "DELETE FROM $ WHERE d <> 0",
                "[[2]]",
                "DELETE FROM $ WHERE d = 0 OR d > 100",
                "[[3]]",
                "UPDATE $ SET id = -id WHERE d = 0 OR d > 100",
                "[[-1], [-2], [3]]",
                "%s(d = 0 OR d > 100) WHEN MATCHED THEN DELETE".formatted(merge),
                "[[3]]"));
        assertAll(remaining.keySet().stream().map(change -> () -> {
            String own = table + remaining.headMap(change).size();
            site.sql("CREATE TABLE %s (id INT, d DOUBLE) USING %s".formatted(own, format));
            site.sql("INSERT INTO %s SELECT int(id), array(double('NaN'), -0.0D, 5.0D)[id - 1] FROM range(1, 4, 1, 3)"
                    .formatted(own));
            site.sql(change.replace("$", own));
            assertEquals(
                    remaining.get(change), rows(site, "SELECT id FROM " + own).toString(), change);
        }));
    }

    @Test
    void aRenamedColumnChoosesNoFilesInTimeTravel() {
        site.sql("CREATE TABLE ice.db.travelled USING iceberg AS SELECT 9 AS a, 1 AS b");
        long snapshot = site.sql("SELECT snapshot_id FROM ice.db.travelled.snapshots")
                .head()
                .getLong(0);
        Stream.of("CREATE TAG old", "RENAME COLUMN a TO c", "RENAME COLUMN b TO a")
                .forEach(change -> site.sql("ALTER TABLE ice.db.travelled " + change));
        assertAll(Stream.of(" VERSION AS OF " + snapshot, " VERSION AS OF 'old'", ".tag_old", " TIMESTAMP AS OF now()")
                .map(then -> () -> assertEquals(
                        List.of("[9]"),
                        rows(site, "SELECT a FROM ice.db.travelled%s WHERE a > 5".formatted(then)),
                        then)));
        assertEquals(List.of("[1]"), rows(site, "SELECT a FROM ice.db.travelled WHERE a < 5"));
    }

    @Test
    void aPartitionedTablesOldListingCatchesUpWithThePin() {
        site.sql("CREATE TABLE lagging USING parquet PARTITIONED BY (day) AS SELECT 7L AS id, 1 AS day");
        SparkSession night = site.newSession();
        rows(night, "FROM lagging");
        append(1, "parquet", lake + "/warehouse/lagging/day=1");
        pin(night);
        assertEquals(List.of("[0]", "[7]"), rows(night, "SELECT id FROM parquet.`" + lake + "/warehouse/lagging`"));
        assertEquals(List.of("[0]", "[7]"), rows(night, "SELECT id FROM lagging"));
    }

    @Test
    void aWildcardThatMissedAFileOfThePinFailsUntilItIsMatchedAgain(@TempDir Path folder) {
        append(1, "parquet", folder.toString());
        String query = "FROM parquet.`" + folder + "/*.parquet`";
        var analysed = batch(List.of()).sql(query);
        append(1, "parquet", folder.toString());
        assertEquals(2, rows(batch(List.of()), "FROM parquet.`" + folder + "`").size());
        var failure = CodedFailure.of(assertThrows(Exception.class, analysed::collectAsList));
        assertTrue(failure.message().contains("has been added to"), failure.message());
        assertEquals(2, rows(batch(List.of()), query).size());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRecursiveLookupSharesThePinsOfItsSubfolders(boolean isFirst, @TempDir Path root) {
        String recursive = "FROM parquet.`%s` WITH (recursiveFileLookup = true)".formatted(root);
        String plain = "FROM parquet.`%s/2026/01`".formatted(root);
        append(1, "parquet", root + "/2026/01");
        assertEquals(List.of("[0]"), rows(batch(List.of()), isFirst ? recursive : plain));
        append(2, "parquet", root + "/2026/01");
        assertEquals(List.of("[0]"), rows(batch(List.of()), isFirst ? plain : recursive));
    }

    @Test
    void aRecursiveLookupGainsNoSubfolderUnderAnotherPath(@TempDir Path root) {
        String query = "FROM parquet.`%s` WITH (recursiveFileLookup = true)";
        append(1, "parquet", root + "/2026/01");
        assertEquals(List.of("[0]"), rows(batch(List.of()), query.formatted(root)));
        append(2, "parquet", root + "/2026/02");
        assertEquals(List.of("[0]"), rows(batch(List.of()), query.formatted(root.toUri())));
    }

    @Test
    void aStreamsFolderHasOneState(@TempDir Path home) throws Exception {
        String out = home + "/out";
        for (String path : List.of(out, "file:" + out)) {
            append(1, "parquet", home + "/in");
            site.readStream()
                    .schema("id LONG")
                    .parquet(home + "/in")
                    .writeStream()
                    .trigger(Trigger.AvailableNow())
                    .option("checkpointLocation", home + "/progress")
                    .start(out)
                    .awaitTermination();
            assertEquals(List.of("[0]"), rows(batch(List.of()), "FROM parquet.`" + path + "`"));
        }
    }

    @Test
    void aFilterOfCachedRowsFindsNan() {
        var cached = site.sql("SELECT if(id = 1, double('NaN'), id) AS d FROM range(0, 3, 1, 1)")
                .cache();
        assertEquals(1, cached.where("d > 100").count());
        site.conf().set("spark.hypercube.fixes", false);
        try {
            assertEquals(0, cached.where("d > 100").count(), "Spark no longer needs the fix");
        } finally {
            site.conf().unset("spark.hypercube.fixes");
            cached.unpersist();
        }
    }

    private static String resumedOver(Path home, String... wildcards) {
        String[] paths = Stream.of(wildcards).map(own -> home + "/in/" + own).toArray(String[]::new);
        Supplier<String> run = () -> {
            append(1, "parquet", home + "/in");
            SparkSession program = site.newSession();
            program.read().parquet(paths).createOrReplaceTempView("t");
            return night(program, home.resolve("out"));
        };
        assertEquals("complete", run.get());
        return run.get();
    }

    /** The status of a night over the view t, or the code with which its query failed. */
    private static String night(SparkSession program, Path out) {
        Row ended = program.sql(
                        "CALL night(:queries, :out)",
                        Map.<String, Object>of("queries", Json.write(Map.of("q", "FROM t")), "out", out.toString()))
                .head();
        JsonNode night = Json.read(ended.getString(0), JsonNode.class);
        return night.at("/queries/0/error/code").asText(night.path("status").asText());
    }

    private static void append(int count, String format, String path) {
        site.range(0, count, 1, 1).write().mode("append").format(format).save(path);
    }

    private static void writeIds(int count, Path file) throws IOException {
        Path folder = lake.resolve("ids-" + count);
        site.range(0, count, 1, 1).write().parquet(folder.toString());
        try (var written = Files.newDirectoryStream(folder, "part-*.parquet")) {
            Files.move(written.iterator().next(), file, StandardCopyOption.REPLACE_EXISTING);
        }
    }

    private void assertFails(String words, String query) {
        Exception failure = assertThrows(Exception.class, () -> rows(batch(List.of()), query));
        String told = CodedFailure.of(failure).exception().getMessage();
        assertTrue(
                told.contains(words) && told.contains("FILE_NOT_FOUND"), () -> ExceptionUtils.getStackTrace(failure));
    }

    private SparkSession batch(List<String> queries) {
        SparkSession session = site.newSession();
        pin(session);
        session.conf().set("spark.hypercube.eager", true);
        queries.forEach(query -> Hypercube.expect(session.sql(query)));
        return session;
    }

    private void pin(SparkSession session) {
        ForeignTables.pin(session, new MemoryPinLog(pins));
    }

    private static JsonNode report(SparkSession session, String query) {
        return Json.read(session.sql("EXPLAIN ANALYZE " + query).head().<String>getAs("report"), JsonNode.class);
    }

    private static List<List<String>> answers(SparkSession session, List<String> queries) {
        return queries.stream().map(query -> rows(session, query)).toList();
    }

    private static List<String> rows(SparkSession session, String query) {
        return session.sql(query).collectAsList().stream()
                .map(Row::toString)
                .sorted()
                .toList();
    }
}
