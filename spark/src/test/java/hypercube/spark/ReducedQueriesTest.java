package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.fuzz.Snapshots;
import java.io.File;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.spark.SparkEnv;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.SparkSessionExtensions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import scala.jdk.javaapi.CollectionConverters;

/** A reduction must change no answer, whatever lies around its join and whichever other queries share its layout. */
class ReducedQueriesTest {
    private static final String HOPS = "t a JOIN t b ON a.dst = b.src AND a.id < b.id";
    private static final String COUNT = "SELECT count(*) FROM " + HOPS;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT r.id, count(*) FROM %s LEFT JOIN range(3) r ON a.id + b.id > r.id * 100 GROUP BY r.id",
                "SELECT a.id, b.id, r.id FROM %s LEFT JOIN t m ON m.src = a.src LEFT JOIN range(3) r ON m.id > r.id"
            })
    void aSingleCellStaysOnePartitionBelowANestedLoop(String query) {
        var sql = query.formatted(HOPS);
        var spark = batch(LocalSpark.session(), sql);
        reduced(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));
    }

    /** The layout has one of the two keys, and a null in the other must not fail the bound that would stand for it. */
    @Test
    void aSecondKeyMayBeJoinedNullSafely() {
        var spark = batch(LocalSpark.session(Map.of("spark.hypercube.eager", true)));
        Snapshots.hold(spark.sql("SELECT id, src, dst, nullif(id % 3, 0) AS kind FROM t"), 2)
                .createOrReplaceTempView("t");
        var sql = COUNT + " AND a.kind <=> b.kind";
        Stream.of(COUNT, COUNT + " AND a.id > 1", COUNT + " AND a.id > 2")
                .map(spark::sql)
                .forEach(Hypercube::expect);
        reduced(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));
    }

    /** Each would take a page of memory, however few rows it has. */
    @Test
    void oneTaskIsNotGivenMoreHashJoinsThanItHasPages() {
        var sql = new StringBuilder(COUNT);
        for (int join = 0; join < 30; join++) {
            sql.append(" ANTI JOIN t u%1$d ON u%1$d.src = a.dst AND u%1$d.id = %1$d".formatted(join));
        }
        var spark = batch(LocalSpark.session(Map.of("spark.hypercube.eager", true)), sql.toString());
        var outcome = Outcome.of(spark, sql.toString());
        assertEquals(32, outcome.report().estimate().scans().size());
        assertEquals(0, outcome.singleCells());
    }

    @Test
    void filtersThatAddDoublesInAnotherOrderAreNotShared() {
        var none = COUNT + " WHERE a.large + a.small + a.opposite > 0.5";
        var all = COUNT + " WHERE a.large + a.opposite + a.small > 0.5";
        var extensions = new SparkSessionExtensions();
        new HypercubeExtension().apply(extensions);
        var spark = batch(LocalSpark.sessionWith(extensions, LocalSpark.session()), none, all);
        reduced(spark, none).assertAnswer(new Answer(List.of("0")));
        reduced(spark, all).assertAnswer(Outcome.pairwise(spark, COUNT));
    }

    /** New York has no 02:30 on that day, and Spark reads it as 03:30, which is after the subquery's instant. */
    @Test
    void aLocalTimeIsComparedWithASubquerysInstantAtAChangeOfTheClocks() {
        var spark = LocalSpark.session(
                Map.of("spark.hypercube.eager", true, "spark.sql.session.timeZone", "America/New_York"));
        var rows = spark.sql("""
                SELECT id, id % 50 AS src, id * 7 % 60 AS dst, TIMESTAMP '2024-03-10 07:00:00Z' AS cutoff,
                    TIMESTAMP_NTZ '2024-03-10 00:00:00' + make_dt_interval(0, 0, CAST(id % 11 * 30 AS INT)) AS booked
                FROM range(200)""");
        Snapshots.hold(rows, 2).createOrReplaceTempView("t");
        var sql = COUNT + " WHERE a.booked >= (SELECT max(cutoff) FROM t)";
        Hypercube.expect(spark.sql(sql));
        reduced(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));
    }

    /** The damage shows in a pass, or only when a cell or a grid reads the survivors' names. */
    @ParameterizedTest
    @CsvSource({"1, 0", "8, 0", "8, 4"})
    void aLayoutWhoseFilesAreDamagedIsBuiltAgain(int firstDamagedTenth, int workers) throws IOException {
        var sql = "SELECT a.name, b.name FROM " + HOPS;
        var spark = batch(
                LocalSpark.session(Map.of(
                        "spark.hypercube.eager",
                        true,
                        "spark.hypercube.layoutMemory",
                        1,
                        "spark.hypercube.workers",
                        workers)),
                sql);
        var others = layoutFiles();
        var expected = reduced(spark, sql).answer();
        var files =
                layoutFiles().stream().filter(file -> !others.contains(file)).toList();
        assertFalse(files.isEmpty(), "the layout is in files");
        for (File file : files) {
            byte[] bytes = Files.readAllBytes(file.toPath());
            for (int at = bytes.length * firstDamagedTenth / 10; at < bytes.length; at++) bytes[at] ^= 1;
            Files.write(file.toPath(), bytes, StandardOpenOption.WRITE);
        }
        assertTrue(reduced(spark, sql).assertAnswer(expected).report().layoutRows() > 0, "it was built again");
    }

    /** Nothing could stop them there, and the threads are those of every query's reduction. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "a.name RLIKE '^(n+)+7$'",
                "length(repeat(a.name, 2)) < 5",
                "contains(repeat('n7', 1000), a.name)",
                "exists(sequence(0, a.id), n -> n = 190)",
                "round(a.small / (a.id + 1), 200) > 0.1"
            })
    void filtersThatMayTakeAnyTimeAreLeftToTasks(String filter) {
        var sql = COUNT + " WHERE " + filter;
        var spark = batch(LocalSpark.session(Map.of("spark.hypercube.eager", true)), sql);
        var filtered = reduced(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));
        assertEquals(survivors(reduced(spark, COUNT)), survivors(filtered));
    }

    @Test
    void otherBatchesDoNotEvictALayoutThatIsInUse() {
        var night = batch(LocalSpark.session(), COUNT);
        try (var running = Hypercube.scope(night)) {
            reduced(night, COUNT);
            for (int others = 0; others < 3; others++) {
                Outcome.of(batch(LocalSpark.session(), COUNT), COUNT);
            }
        }
        assertEquals(0, reduced(night, COUNT).report().layoutRows());
    }

    @Test
    void queriesThatDifferOnlyInAnUnlinkedTableShareNoCover() {
        var longer = COUNT + " JOIN t c ON c.id + 1 = a.id";
        var settings = Map.of("spark.hypercube.eager", true, "spark.hypercube.share", true);
        var spark = batch(LocalSpark.session(settings), longer, COUNT);
        reduced(spark, COUNT).assertAnswer(Outcome.pairwise(spark, COUNT));
        reduced(spark, longer).assertAnswer(Outcome.pairwise(spark, longer));
    }

    @Test
    void aScanUnderACoverReportsTheRowsThatPassItsOwnFilters() {
        var relatives = Stream.of(5, 6, 7, 8)
                .map(most -> COUNT + " WHERE a.id < " + most)
                .toArray(String[]::new);
        var settings = Map.of("spark.hypercube.eager", true, "spark.hypercube.share", true);
        var estimate = reduced(batch(LocalSpark.session(settings), relatives), relatives[0])
                .report()
                .estimate();

        assertTrue(estimate.text().contains("covering query"), estimate::text);
        assertEquals(200, estimate.scans().get(1).filteredRows(), 20, "filtered_rows");
    }

    @Test
    void theManyPairsOfAHeavyKeyAreNotLeftToOneTask() {
        var spark = LocalSpark.session(Map.of("spark.hypercube.eager", true, "spark.hypercube.shards", 4));
        Snapshots.hold(spark.sql("SELECT id % 2 AS src, id % 2 AS dst FROM range(30000)"), 2)
                .createOrReplaceTempView("t");
        var query = spark.sql("SELECT count(*) FROM t a JOIN t b ON a.dst = b.src");
        Hypercube.expect(query);
        Outcome.of(spark, () -> query).assertAnswer(new Answer(List.of("450000000")));
        var plan = query.queryExecution().executedPlan().toString();
        assertTrue(plan.contains("Exchange"), plan);
    }

    @Test
    void aFinishedQueryIsNotKeptAliveByItsWatcher() throws Exception {
        var spark = batch(LocalSpark.session(), COUNT);
        var plan = runWatched(spark.sql(COUNT));
        Eventually.holds("the plan was collected", () -> {
            // Spark and the engine each remember a session's latest queries.
            reduced(spark, COUNT);
            System.gc();
            return plan.get() == null;
        });
    }

    /** The session's batch and its latest reports lead back to it. Layouts and Spark's threads may keep a few. */
    @Test
    void aSessionIsNotKeptAliveByItsOwnQueries() throws Exception {
        var freed = new ArrayList<WeakReference<?>>();
        for (int sessions = 0; sessions < 10; sessions++) {
            var spark = batch(LocalSpark.session(), COUNT);
            try (var watch = Hypercube.watch(spark, estimate -> spark.version())) {
                spark.sql(COUNT).collect();
            }
            freed.add(new WeakReference<>(spark));
        }
        Eventually.holds("a session was collected", () -> {
            System.gc();
            return freed.stream().anyMatch(session -> session.get() == null);
        });
    }

    private static WeakReference<?> runWatched(Dataset<Row> query) {
        try (var watch = Hypercube.watch(query.sparkSession(), estimate -> query.schema())) {
            query.collect();
        }
        return new WeakReference<>(query.queryExecution().optimizedPlan());
    }

    /** A gateway publishes the report before the query has ended. */
    @Test
    void aSingleCellIsTimedWhileItsQueryIsStillOpen() {
        var spark = batch(LocalSpark.session(), COUNT);
        try (var running = Hypercube.scope(spark)) {
            var cell = reduced(spark, COUNT).report().blocks().get(0);
            assertTrue(cell.phaseMillis().get("join") > 0);
            assertEquals(List.of(cell.phaseMillis().get("join")), cell.cellMillis());
        }
    }

    /** Spark computes the rows of such a checkpoint twice in one query, which is no retry. */
    @Test
    void aSingleCellMayBeCheckpointedLazily(@TempDir Path folder) {
        var sql = "SELECT a.id, b.name FROM " + HOPS;
        var spark = batch(LocalSpark.session(), sql);
        spark.sparkContext().setCheckpointDir(folder.toString());
        var outcome = Outcome.of(spark, () -> spark.sql(sql).checkpoint(false));
        assertEquals(1, outcome.assertAnswer(Outcome.pairwise(spark, sql)).singleCells());
    }

    /** A key that may overflow has the reduced query's rows stored, which objects cannot be. */
    @Test
    void aQueryStaysReducedWhenItsRowsBecomeObjects() {
        var sql = "SELECT a.id FROM " + HOPS + " AND (a.id + 1) % 3 = b.id % 3";
        var spark = batch(LocalSpark.session(), sql);
        try (var watch = Hypercube.watch(spark, estimate -> {})) {
            assertTrue(spark.sql(sql).javaRDD().count() > 0);
            String text = watch.report().estimate().text();
            assertTrue(text.contains("over the layout leave") && !text.contains("unreduced"), text);
        }
    }

    /** Spark joins the first block's output back to the small table, and that block has no survivors of its own. */
    @Test
    void aSingleCellCountsTheSmallTablesThatItReadsWhole() {
        var sql = "SELECT w.id, n FROM w, LATERAL (SELECT count(*) n FROM " + HOPS + " WHERE a.src = w.id)";
        var spark = batch(LocalSpark.session(), COUNT);
        Snapshots.hold(spark.range(5).toDF(), 1).createOrReplaceTempView("w");
        reduced(spark, COUNT);
        var outcome = reduced(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));
        String text = outcome.report().estimate().text();
        assertEquals(2, outcome.singleCells(), text);
        assertTrue(outcome.report().blocks().stream().allMatch(block -> block.rows() > 0), text);
        assertEquals(1, outcome.accuracy(), text);
    }

    /** Gives the session a table of its own, and has it expect the queries. */
    private static SparkSession batch(SparkSession spark, String... queries) {
        var rows = spark.sql("""
                SELECT id, id % 50 AS src, id * 7 % 60 AS dst, 'n' || id AS name,
                    1e16d AS large, 1d AS small, -1e16d AS opposite
                FROM range(200)""");
        Snapshots.hold(rows, 2).createOrReplaceTempView("t");
        Stream.of(queries).map(spark::sql).forEach(Hypercube::expect);
        return spark;
    }

    private static Outcome reduced(SparkSession spark, String sql) {
        var outcome = Outcome.of(spark, sql);
        assertTrue(survivors(outcome) >= 0, outcome.report().estimate().text());
        return outcome;
    }

    private static List<File> layoutFiles() {
        return CollectionConverters.asJava(
                        SparkEnv.get().blockManager().diskBlockManager().getAllFiles())
                .stream()
                .filter(file -> file.getName().startsWith("temp_local"))
                .toList();
    }

    /** Below 0 if the query was not reduced. */
    private static int survivors(Outcome outcome) {
        var note = Pattern.compile("over the layout leave (\\d+) ")
                .matcher(outcome.report().estimate().text());
        return note.find() ? Integer.parseInt(note.group(1)) : -1;
    }
}
