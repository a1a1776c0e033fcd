package hypercube.gateway.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.gateway.server.NewFolderFence;
import hypercube.spark.fixes.SparkFixesExtension;
import hypercube.spark.fixes.StagedWrites;
import hypercube.store.disk.StoreDisk;
import java.io.File;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.lang3.Validate;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.commons.lang3.function.FailableRunnable;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.apache.spark.sql.DataFrameWriter;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.datasources.SQLHadoopMapReduceCommitProtocol;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each form of a write to files crashes, fails or stalls before each of its steps in turn. The readers are Spark's own. */
@Tag("slow")
class InterruptedWritesTest {
    private static final List<Long> OLD = List.of(1L, 2L, 3L);
    private static final String BAD_ROWS = "SELECT if(id < 4, id, raise_error('bad')) AS id FROM range(0, 5, 1, 1)";

    private static SparkSession spark;
    private static MiniDFSCluster hdfs;
    private static File home;
    private static int tables;

    /** Each id of a table begins in the partition of that day. Day 2 lies outside the table's folder. */
    private enum Form {
        WHOLE_FOLDER(false, "INSERT OVERWRITE t FROM range(11, 13, 1, 2) SELECT id, 1", 11, 12),
        APPEND(false, "INSERT INTO t FROM range(11, 13, 1, 2) SELECT id, 1", 1, 2, 3, 11, 12),
        ALL_PARTITIONS(true, "INSERT OVERWRITE t VALUES (11, 1), (14, 4)", 11, 14),
        APPEND_TO_PARTITIONS(true, "INSERT INTO t VALUES (12, 2), (14, 4)", 1, 2, 3, 12, 14),
        STATIC_PARTITION(true, "INSERT OVERWRITE t PARTITION (day = 2) FROM range(11, 13, 1, 2)", 1, 3, 11, 12),
        DYNAMIC_PARTITIONS(true, "INSERT OVERWRITE t VALUES (11, 1), (12, 2)", 3, 11, 12);

        final boolean isPartitioned;
        final String sql;
        final List<Long> result;

        Form(boolean isPartitioned, String sql, long... result) {
            this.isPartitioned = isPartitioned;
            this.sql = sql;
            this.result = Arrays.stream(result).boxed().toList();
        }
    }

    @BeforeAll
    static void start(@TempDir File folder) throws IOException {
        home = folder;
        hdfs = new MiniDFSCluster.Builder(new HdfsConfiguration(), new File(folder, "hdfs")).build();
        FileSystem.closeAll();
        spark = SparkSession.builder()
                .master("local[1]")
                .config("spark.ui.enabled", false)
                .config("spark.sql.codegen.wholeStage", false)
                .config("spark.sql.warehouse.dir", folder + "/warehouse")
                .config("spark.sql.extensions", SparkFixesExtension.class.getName())
                .config("spark.sql.sources.commitProtocolClass", StagedWrites.class.getName())
                .config("spark.hadoop.hypercube.write.patience", "0s")
                .config("spark.hadoop.fs.local.impl", SteppedFiles.Local.class.getName())
                .config("spark.hadoop.fs.copying.impl", SteppedFiles.Copying.class.getName())
                .config("spark.hadoop.fs.hdfs.impl", SteppedFiles.Hdfs.class.getName())
                .getOrCreate();
        spark.sparkContext().setLogLevel("OFF");
    }

    @AfterAll
    static void stop() {
        spark.stop();
        hdfs.close();
    }

    static Stream<Arguments> writes() {
        return Stream.concat(
                Stream.of(Form.values()).map(form -> Arguments.of("local", form)),
                Stream.of(Arguments.of("copying", Form.WHOLE_FOLDER), Arguments.of("hdfs", Form.DYNAMIC_PARTITIONS)));
    }

    @ParameterizedTest
    @MethodSource("writes")
    void afterACrashAReaderGetsAWholeResultOrNoneAndTheNextWriteRepairsIt(String disk, Form form) throws IOException {
        int refusals = 0;
        for (int step = 1; ; step++) {
            Path folder = createTable(disk, form);
            var run = new Interruption(step, true, InterruptedWritesTest::breakDisk).of(() -> spark.sql(form.sql));
            var allowed = run.isConfirmed ? List.of(form.result) : List.of(OLD, form.result);
            var found = read(() -> spark.table("t"));
            found.ifPresent(ids -> assertTrue(allowed.contains(ids), run + " left " + ids));
            if (found.isEmpty()) {
                refusals++;
                assertFalse(run.isConfirmed, run::toString);
                assertFalse(exists(new Path(folder, "_SUCCESS")), run::toString);
            }
            spark.sql("INSERT INTO t SELECT 0, 0 WHERE false");
            var repaired = ids();
            assertTrue(allowed.contains(repaired), run + " was repaired to " + repaired);
            assertTrue(repaired.equals(OLD) || run.isConfirmed || run.toString().contains("saved"), run::toString);
            if (!run.hasStruck()) {
                break;
            }
        }
        assertTrue(refusals > 0, "No crash met a half-written folder");
    }

    @ParameterizedTest
    @MethodSource("writes")
    void aDeposedGatewaysWriteChangesNothing(String disk, Form form) throws IOException {
        Path fresh = createTable(disk, form).suffix("-new");
        StagedWrites.guardCommits(() -> () -> {
            throw new IllegalStateException("deposed");
        });
        try {
            assertThrows(Exception.class, () -> spark.sql(form.sql));
            assertThrows(Exception.class, () -> spark.range(1).write().parquet(fresh.toString()));
        } finally {
            StagedWrites.guardCommits(() -> () -> {});
        }
        assertEquals(OLD, ids());
        assertFalse(exists(new Path(fresh, "_SUCCESS")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"result", "day=1"})
    void aNewFolderAppearsBeforeATakeoverOrNever(String name) throws IOException {
        var store = StoreDisk.at(home + "/store", new HdfsConfiguration());
        var fence = new NewFolderFence(store, "gateways");
        var isDeposed = new AtomicBoolean();
        StagedWrites.noteDrafts(fence::note);
        StagedWrites.guardCommits(() -> () -> Validate.validState(!isDeposed.get(), "deposed"));
        try {
            for (int step = 1; ; step++) {
                var folder = new Path(freshPath("hdfs"), name);
                var wasThere = new AtomicBoolean();
                isDeposed.set(false);
                var run = new Interruption(step, false, () -> {
                            isDeposed.set(true);
                            fence.discardNotedDrafts();
                            wasThere.set(exists(folder));
                        })
                        .of(() -> spark.range(1, 4, 1, 2).write().csv(folder.toString()));
                if (!run.hasStruck()) {
                    break;
                }
                assertEquals(wasThere.get(), exists(folder), run::toString);
                assertEquals(wasThere.get(), run.isConfirmed, run::toString);
            }
        } finally {
            StagedWrites.noteDrafts(draft -> () -> {});
            StagedWrites.guardCommits(() -> () -> {});
        }
    }

    @ParameterizedTest
    @MethodSource("writes")
    void aWriteThatFailsChangesNothing(String disk, Form form) throws IOException {
        Path folder = createTable(disk, form);
        for (int step = 1; ; step++) {
            var run = new Interruption(step, false, InterruptedWritesTest::breakDisk).of(() -> spark.sql(form.sql));
            assertEquals(run.isConfirmed ? form.result : OLD, ids(), run::toString);
            assertTrue(exists(new Path(folder, "_SUCCESS")), run::toString);
            if (!run.hasStruck()) {
                break;
            } else if (run.isConfirmed) {
                folder = createTable(disk, form);
            }
        }
    }

    /** The other write replaces the same rows, or appends beside an append. */
    @ParameterizedTest
    @MethodSource("writes")
    void aWriteThatStallsWhileAnotherRunsSpoilsNeither(String disk, Form form) throws IOException {
        String other = form.sql.replace("(1", "(2").replace("13, 1, 2", "23, 1, 2");
        var others = form.result.stream().map(id -> id > 10 ? id + 10 : id).toList();
        var both = Stream.concat(form.result.stream(), others.stream())
                .distinct()
                .sorted()
                .toList();
        for (int step = 1; ; step++) {
            createTable(disk, form);
            var run = new Interruption(step, false, () -> spark.sql(other)).of(() -> spark.sql(form.sql));
            if (!run.hasStruck()) {
                break;
            }
            var ifConfirmed = form.sql.contains("OVERWRITE") ? List.of(form.result, others) : List.of(both);
            var ids = ids();
            assertTrue((run.isConfirmed ? ifConfirmed : List.of(others)).contains(ids), run + " left " + ids);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"parquet", "orc", "csv", "json", "text"})
    void aNewFolderIsWholeOrFailsItsReadersWhateverTheirWildcard(String format) throws IOException {
        var rows = spark.range(0, 2, 1, 2).selectExpr("string(id) AS value");
        String extension = format.equals("text") ? "txt" : format;
        for (int step = 1; ; step++) {
            Path folder = freshPath("local");
            var run = new Interruption(step, true, InterruptedWritesTest::breakDisk)
                    .of(() -> rows.write().format(format).save(folder.toString()));
            boolean hasRows = diskOf(folder).globStatus(new Path(folder, "part-0*")).length > 0;
            for (String wildcard : hasRows ? List.of("", "/part-*", "/*." + extension) : List.<String>of()) {
                read(() -> spark.read().schema(rows.schema()).format(format).load(folder + wildcard))
                        .ifPresent(ids -> assertEquals(List.of(0L, 1L), ids, run + " and " + wildcard));
            }
            if (!run.hasStruck()) {
                assertEquals(
                        2, spark.read().format(format).load(folder.toString()).count());
                break;
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"result", "day=1"})
    void aNewFolderIsNeverEmpty(String name) throws IOException {
        assertIsWholeOrUnreadable("hdfs", name);
    }

    @Test
    void norIsItOnAnObjectStore() throws IOException {
        assertIsWholeOrUnreadable("copying", "result");
    }

    @Test
    void theNextWriteRepairsANewFolderOnAnObjectStore() throws IOException {
        for (int step = 1; ; step++) {
            String folder = new Path(freshPath("copying"), "result").toString();
            var run = new Interruption(step, true, InterruptedWritesTest::breakDisk)
                    .of(() -> spark.range(1, 4, 1, 2).write().csv(folder));
            spark.range(4, 5).write().mode("append").csv(folder);
            var ids = read(() -> spark.read().schema("id BIGINT").csv(folder)).orElseThrow();
            assertTrue(
                    ids.equals(List.of(1L, 2L, 3L, 4L)) || !run.isConfirmed && ids.equals(List.of(4L)), run + "" + ids);
            if (!run.hasStruck()) {
                break;
            }
        }
    }

    private static void assertIsWholeOrUnreadable(String disk, String name) throws IOException {
        for (int step = 1; ; step++) {
            String folder = new Path(freshPath(disk), name).toString();
            var run = new Interruption(step, true, InterruptedWritesTest::breakDisk)
                    .of(() -> spark.range(1, 4, 1, 2).write().csv(folder));
            var found = read(() -> spark.read().schema("id BIGINT").csv(folder));
            found.ifPresent(ids -> assertEquals(OLD, ids, run + " left " + ids));
            assertTrue(found.isPresent() || !run.isConfirmed, run::toString);
            if (!run.hasStruck()) {
                assertTrue(exists(new Path(folder, "_SUCCESS")));
                break;
            }
        }
    }

    /** The other write goes to the same path, or to the table of which that is a partition. */
    @ParameterizedTest
    @CsvSource({"append, result, result", "overwrite, result, result", "append, day=1, day=1", "overwrite, day=1, ."})
    void aWriteThatStallsWhileAnotherMakesItsFolderSpoilsNeither(String mode, String name, String otherName)
            throws IOException {
        for (int step = 1; ; step++) {
            Path parent = freshPath("hdfs");
            String folder = new Path(parent, name).toString();
            var other = spark.sql("SELECT 11 AS id, 1 AS day").write().mode(mode);
            var run = new Interruption(
                            step,
                            false,
                            () -> (name.equals(otherName) ? other : other.partitionBy("day"))
                                    .csv(new Path(parent, otherName).toString()))
                    .of(() -> spark.range(1, 4, 1, 2).write().mode(mode).csv(folder));
            if (!run.hasStruck()) {
                break;
            }
            var ids = read(() -> spark.read().schema("id BIGINT").csv(folder)).orElseThrow();
            var others = List.of(11L);
            var ifConfirmed = mode.equals("append") ? List.of(List.of(1L, 2L, 3L, 11L)) : List.of(OLD, others);
            assertTrue((run.isConfirmed ? ifConfirmed : List.of(others)).contains(ids), run + " left " + ids);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"local", "copying", "hdfs"})
    void aCrashLeavesASingleFileOrWhatReplacesIt(String disk) throws IOException {
        for (int step = 1; ; step++) {
            var file = new Path(freshPath(disk), "rows.csv");
            try (var out = diskOf(file).create(file)) {
                out.writeBytes("1\n2\n3\n");
            }
            var run = new Interruption(step, true, InterruptedWritesTest::breakDisk)
                    .of(() ->
                            spark.range(11, 13, 1, 2).write().mode("overwrite").csv(file.toString()));
            var found = read(() -> spark.read().csv(file.toString()));
            if (found.isEmpty()) {
                spark.range(0).write().mode("append").csv(file.toString());
                found = read(() -> spark.read().csv(file.toString()));
            }
            var allowed = run.isConfirmed ? List.of(List.of(11L, 12L)) : List.of(OLD, List.of(11L, 12L));
            assertTrue(allowed.contains(found.orElse(List.of())), run + " left " + found);
            if (!run.hasStruck()) {
                assertTrue(run.isConfirmed);
                assertEquals(1, diskOf(file).listStatus(file.getParent()).length);
                break;
            }
        }
    }

    @Test
    void aTableOverThatFileIsNeverEmptyAndTheOverwriteCanBeRepeated() throws IOException {
        for (int step = 1; ; step++) {
            var file = new Path(freshPath("hdfs"), "rows.csv");
            try (var out = diskOf(file).create(file)) {
                out.writeBytes("1\n2\n3\n");
            }
            spark.sql("DROP TABLE IF EXISTS t");
            spark.sql("CREATE TABLE t (id BIGINT) USING csv LOCATION '%s'".formatted(file));
            Runnable write =
                    () -> spark.range(11, 13, 1, 2).write().mode("overwrite").csv(file.toString());
            var run = new Interruption(step, true, InterruptedWritesTest::breakDisk).of(write);
            readWithOurFixes(() -> spark.table("t"))
                    .ifPresent(ids -> assertTrue(List.of(OLD, List.of(11L, 12L)).contains(ids), run + " left " + ids));
            write.run();
            assertEquals(List.of(11L, 12L), ids(), run::toString);
            if (!run.hasStruck()) {
                break;
            }
        }
    }

    /** Each reader would pass over the markers. */
    @Test
    void aReaderThatSkipsFilesGetsAWholeResultOrNone() throws IOException {
        spark.sql("DROP TABLE IF EXISTS t");
        for (int step = 1; ; step++) {
            String folder = freshPath("local").toString();
            spark.range(1, 4, 1, 1).write().parquet(folder);
            var run = new Interruption(step, true, InterruptedWritesTest::breakDisk)
                    .of(() ->
                            spark.range(11, 13, 1, 2).write().mode("overwrite").parquet(folder));
            String[] names = Stream.of(diskOf(new Path(folder)).globStatus(new Path(folder, "part-0*")))
                    .map(file -> file.getPath().toString())
                    .toArray(String[]::new);
            List<Supplier<Dataset<Row>>> readers = List.of(
                    () -> spark.read().option("ignoreCorruptFiles", true).parquet(folder),
                    () -> spark.read().schema("id BIGINT").parquet(folder).where("_metadata.file_name LIKE 'part-0%'"),
                    () -> spark.read().parquet(folder + "/part-0*"),
                    () -> spark.read().option("pathGlobFilter", "part-0*").parquet(folder),
                    () -> spark.read().parquet(names));
            for (var reader : readers) {
                readWithOurFixes(reader)
                        .ifPresent(ids -> assertTrue(
                                List.of(OLD, List.of(11L, 12L)).contains(ids),
                                "%s left %s for reader %d".formatted(run, ids, readers.indexOf(reader))));
            }
            if (!run.hasStruck()) {
                break;
            }
        }
    }

    @Test
    void soDoesOneOfACatalogsPartitions() throws IOException {
        Form form = Form.DYNAMIC_PARTITIONS;
        spark.conf().set("spark.sql.files.ignoreCorruptFiles", true);
        try {
            for (int step = 1; ; step++) {
                createTable("local", form);
                var run = new Interruption(step, true, InterruptedWritesTest::breakDisk).of(() -> spark.sql(form.sql));
                readWithOurFixes(() -> spark.table("t"))
                        .ifPresent(ids -> assertTrue(List.of(OLD, form.result).contains(ids), run + " left " + ids));
                spark.sql("INSERT INTO t SELECT 0, 0 WHERE false");
                if (!run.hasStruck()) {
                    break;
                }
            }
        } finally {
            spark.conf().unset("spark.sql.files.ignoreCorruptFiles");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "other", "same"})
    void theNextSaveAsTableFindsTheTableThatACrashLeftAside(String path) throws Exception {
        int crashes = 0;
        for (int step = 1; ; step++) {
            String database = "crashed_" + ++tables;
            String table = database + ".kept";
            spark.sql("CREATE DATABASE %s LOCATION '%s'".formatted(database, freshPath("local")));
            String first = path.equals("same") ? freshPath("local").toString() : null;
            String second = path.equals("other") ? freshPath("local").toString() : first;
            overwriteOf(spark.range(1, 4, 1, 1).toDF(), first).saveAsTable(table);
            Runnable write =
                    () -> overwriteOf(spark.range(11, 13, 1, 1).toDF(), second).saveAsTable(table);
            var run = crashOfCatalog(step, write);
            if (!spark.catalog().tableExists(table)) {
                crashes++;
                var append = spark.range(0).write().mode("append");
                if (path.equals("same")) {
                    var refusal = assertThrows(Exception.class, () -> append.saveAsTable(table), run::toString);
                    assertTrue(refusal.getMessage().contains("Repeat that overwrite"), refusal::toString);
                } else {
                    append.saveAsTable(table);
                    assertEquals(Optional.of(OLD), read(() -> spark.table(table)), run::toString);
                }
                write.run();
                assertEquals(Optional.of(List.of(11L, 12L)), read(() -> spark.table(table)), run::toString);
                assertEquals(1, spark.catalog().listTables(database).count(), run::toString);
            }
            if (!run.hasStruck()) {
                break;
            }
        }
        assertTrue(crashes > 0, "No crash left the name without a table");
    }

    /** The catalog announces each change to its listeners before it makes it. */
    private static Interruption crashOfCatalog(int step, Runnable write) {
        var catalog = spark.sharedState().externalCatalog();
        var gate = new SteppedFiles.CatalogGate();
        catalog.addListener(gate);
        try {
            return new Interruption(step, true, InterruptedWritesTest::breakDisk).of(write);
        } finally {
            catalog.removeListener(gate);
        }
    }

    @Test
    void aFailedWriteLeavesNoFolderThatWouldPassForItsResult() throws IOException {
        Path folder = new Path(freshPath("local"), "result");
        assertThrows(Exception.class, () -> spark.sql(BAD_ROWS).write().csv(folder.toString()));
        assertEquals(0, diskOf(folder).listStatus(folder.getParent()).length);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void saveAsTableKeepsTheTableUntilTheNewOneIsWhole(boolean hasPath) {
        spark.sql("DROP TABLE IF EXISTS t");
        String path = hasPath ? freshPath("local").toString() : null;
        overwriteOf(spark.range(1, 4).toDF(), path).saveAsTable("t");
        assertEquals(3, spark.table("t").cache().count());
        var failure = assertThrows(
                Exception.class, () -> overwriteOf(spark.sql(BAD_ROWS), path).saveAsTable("t"));
        assertTrue(failure.getMessage().contains("USER_RAISED_EXCEPTION"), failure::toString);
        assertEquals(OLD, ids());

        spark.table("t").cache().count();
        overwriteOf(spark.range(5, 7).toDF(), path).saveAsTable("t");
        assertEquals(2, spark.table("t").count());
        overwriteOf(spark.sql("SELECT id, id AS day FROM range(11, 13)"), path)
                .format("json")
                .partitionBy("day")
                .saveAsTable("t");
        assertEquals(List.of(11L, 12L), ids());
        assertEquals(1, spark.catalog().listTables().count());
    }

    @Test
    void saveAsTableRefusesAPathThatWouldGoWithTheOldTable() {
        spark.sql("DROP TABLE IF EXISTS t");
        spark.range(1, 4).write().saveAsTable("t");
        var write = overwriteOf(spark.range(5).toDF(), home + "/warehouse/t");
        var failure = assertThrows(Exception.class, () -> write.saveAsTable("t"));
        assertTrue(failure.getMessage().contains("overlaps the folder"), failure::toString);
        assertEquals(OLD, ids());
    }

    /** Spark's own committer deletes the files of a path before it reads them. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM t WHERE id > 1",
                "SELECT * FROM range(9) WHERE id IN (SELECT id FROM t)",
                "SELECT * FROM parquet.`%s`"
            })
    void saveAsTableRefusesToReadTheTableWhosePathItOverwrites(String query) {
        spark.sql("DROP TABLE IF EXISTS t");
        String path = freshPath("local").toString();
        overwriteOf(spark.range(1, 4).toDF(), path).saveAsTable("t");
        var sparks = spark.newSession();
        sparks.conf().set("spark.sql.sources.commitProtocolClass", SQLHadoopMapReduceCommitProtocol.class.getName());
        var write = overwriteOf(sparks.sql(query.formatted(path)), path);
        var failure = assertThrows(Exception.class, () -> write.saveAsTable("t"));
        assertEquals(OLD, ids());
        assertTrue(failure.getMessage().contains("UNSUPPORTED_OVERWRITE"), failure::toString);
    }

    private static DataFrameWriter<Row> overwriteOf(Dataset<Row> rows, String path) {
        var write = rows.write().mode("overwrite");
        return path == null ? write : write.option("path", path);
    }

    private static Path createTable(String disk, Form form) throws IOException {
        Path folder = freshPath(disk);
        var outside = folder.suffix("-outside");
        for (long id : OLD) {
            var partition = !form.isPartitioned ? folder : id == 2 ? outside : new Path(folder, "day=" + id);
            try (var out = diskOf(folder).create(new Path(partition, id + ".csv"))) {
                out.writeBytes(id + (form.isPartitioned ? "\n" : ",0\n"));
            }
        }
        diskOf(folder).create(new Path(folder, "_SUCCESS")).close();
        spark.conf()
                .set(
                        "spark.sql.sources.partitionOverwriteMode",
                        form == Form.DYNAMIC_PARTITIONS ? "dynamic" : "static");
        spark.sql("DROP TABLE IF EXISTS t");
        spark.sql("CREATE TABLE t (id BIGINT, day INT) USING csv %s LOCATION '%s'"
                .formatted(form.isPartitioned ? "PARTITIONED BY (day)" : "", folder));
        if (form.isPartitioned) {
            spark.sql("ALTER TABLE t ADD PARTITION (day = 1) PARTITION (day = 2) LOCATION '%s' PARTITION (day = 3)"
                    .formatted(outside));
        }
        return folder;
    }

    private static Path freshPath(String disk) {
        return new Path((disk.equals("hdfs") ? hdfs.getURI() : disk + ":" + home) + "/table-" + ++tables);
    }

    private static FileSystem diskOf(Path path) throws IOException {
        return path.getFileSystem(spark.sparkContext().hadoopConfiguration());
    }

    private static boolean exists(Path path) throws IOException {
        return diskOf(path).exists(path);
    }

    private static void breakDisk() throws IOException {
        throw new IOException("The disk is broken");
    }

    private static List<Long> ids() {
        return read(() -> spark.table("t")).orElseThrow(() -> new AssertionError("The table fails its readers"));
    }

    /** Empty if the reader meets a marker, or no path. */
    private static Optional<List<Long>> read(Supplier<Dataset<Row>> rows) {
        spark.conf().set("spark.hypercube.fixes", false);
        try {
            return readWithOurFixes(rows);
        } finally {
            spark.conf().unset("spark.hypercube.fixes");
        }
    }

    private static Optional<List<Long>> readWithOurFixes(Supplier<Dataset<Row>> rows) {
        try {
            if (spark.catalog().tableExists("t")) {
                spark.catalog().refreshTable("t");
            }
            return Optional.of(rows.get().collectAsList().stream()
                    .map(row -> Long.valueOf(row.get(0).toString()))
                    .sorted()
                    .toList());
        } catch (Exception failure) {
            String words = ExceptionUtils.getStackTrace(failure);
            assertTrue(
                    words.contains("part-unfinished-write-")
                            || words.contains("PATH_NOT_FOUND")
                            || words.contains("/.replaced-"),
                    words);
            return Optional.empty();
        }
    }

    /** Something that happens before one step of a write, and for a crash also before all later ones. */
    private static final class Interruption {
        private final int step;
        private final boolean lasts;
        private final FailableRunnable<IOException> event;
        private final AtomicInteger steps = new AtomicInteger();
        private Throwable failure;
        boolean isConfirmed;

        Interruption(int step, boolean lasts, FailableRunnable<IOException> event) {
            this.step = step;
            this.lasts = lasts;
            this.event = event;
        }

        Interruption of(Runnable write) {
            SteppedFiles.BEFORE_STEP.set(() -> {
                if (steps.incrementAndGet() == step || lasts && steps.get() > step) {
                    event.run();
                }
            });
            try {
                write.run();
                isConfirmed = true;
            } catch (Exception | LinkageError failed) {
                failure = failed;
            } finally {
                SteppedFiles.BEFORE_STEP.remove();
            }
            assertTrue(isConfirmed || hasStruck(), this::toString);
            return this;
        }

        boolean hasStruck() {
            return steps.get() >= step;
        }

        @Override
        public String toString() {
            return "The write that met it at step %d and %s"
                    .formatted(step, isConfirmed ? "succeeded" : "threw " + failure);
        }
    }
}
