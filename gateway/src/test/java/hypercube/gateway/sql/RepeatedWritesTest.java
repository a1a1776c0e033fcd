package hypercube.gateway.sql;

import static org.apache.spark.sql.RowFactory.create;
import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.concat_ws;
import static org.apache.spark.sql.functions.udf;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.GatewaySetting;
import hypercube.gateway.Json;
import hypercube.gateway.client.SessionFactory;
import hypercube.gateway.query.AvailableExecutors;
import hypercube.gateway.query.ServerContext;
import hypercube.store.input.FileListing;
import hypercube.testing.KnownIssue;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.lang3.function.FailableRunnable;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.spark.SparkConf;
import org.apache.spark.internal.io.FileCommitProtocol;
import org.apache.spark.sql.DataFrameWriter;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.SparkSqlParser;
import org.apache.spark.sql.execution.command.RunnableCommand;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A DataFrame's write to a path at which another write has crashed, is being cancelled, or begins. */
@Tag("slow")
class RepeatedWritesTest {
    private static final String PATIENCE = "hypercube.write.patience";

    private static SparkSession spark;
    private static volatile FailableRunnable<Exception> betweenTasks;

    @TempDir
    File out;

    /** With one core, a task begins only when the one before it has committed. */
    @BeforeAll
    static void start(@TempDir File store) {
        var conf = new SparkConf()
                .setMaster("local[1]")
                .set("spark.ui.enabled", "false")
                .set("spark.hadoop.fs.gated.impl", GatedFiles.class.getName())
                .set("spark.hadoop." + PATIENCE, "10m")
                .set(GatewaySetting.STORE.key(), store.toString());
        spark = SparkSession.builder().config(DriverSettings.addTo(conf)).create();
        ServerContext.open(spark.sparkContext(), new AvailableExecutors.Local(1), Optional.empty());
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @Test
    void anAppendPublishesNothingOfAWriteThatCrashed(@TempDir File crashed) {
        hundredRows(() -> FileUtils.copyDirectory(out, crashed)).parquet(out.toString());
        hundredRows(() -> {}).parquet(crashed.toString());
        assertEquals(100, spark.read().parquet(crashed.toString()).count());
        assertEquals(100, spark.read().parquet(crashed + "/*").count());
        assertTrue(new File(crashed, "_SUCCESS").exists());
    }

    /** One task writes both hours from 01:00 of the night that the clocks go back. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "timestamp_seconds(1792886400 + id DIV 50 * 3600)",
                "if(id < 50, NULL, '__HIVE_DEFAULT_PARTITION__')",
                "rint(if(id % 2 = 0, 0.1D, -0.1D))"
            })
    void partitionsThatShareAFolderKeepAllTheirRows(String value) {
        var london = spark.newSession();
        london.conf().set("spark.sql.session.timeZone", "Europe/London");
        String folder = out + "/new";
        for (int writes = 1; writes <= 2; writes++) {
            london.range(0, 100, 1, 1)
                    .selectExpr("id", value + " AS part")
                    .write()
                    .mode("append")
                    .partitionBy("part")
                    .parquet(folder);
            assertEquals(
                    100L * writes,
                    london.read()
                            .schema("id BIGINT, part STRING")
                            .parquet(folder)
                            .count());
        }
    }

    @Test
    void aWriteLosesNothingWhenAnotherIsCancelled() {
        String protocol = spark.sessionState().conf().fileCommitProtocolClass();
        hundredRows(() -> {
                    var job = Job.getInstance();
                    FileOutputFormat.setOutputPath(job, new Path(out.toString()));
                    var other = FileCommitProtocol.instantiate(protocol, "other", out.toString(), false);
                    other.setupJob(job);
                    other.abortJob(job);
                })
                .parquet(out.toString());
        assertEquals(100, spark.read().parquet(out.toString()).count());
    }

    @Test
    void aWriteWhoseFilesAnOverwriteHasDeletedPublishesNone() {
        var write = hundredRows(() -> FileUtils.cleanDirectory(out));
        assertThrows(FileNotFoundException.class, () -> write.parquet(out.toString()));
        assertEquals(List.of(), List.of(out.list()));
    }

    @Test
    void aWriteThatHasPublishedItsRowsSucceedsAlthoughItsMarkCannotBeWritten() {
        hundredRows(() -> FileUtils.forceMkdir(new File(out, "_SUCCESS"))).parquet(out.toString());
        assertEquals(100, spark.read().parquet(out.toString()).count());
    }

    @Test
    void ofTwoOverwritesAtOnceOnlyOneRemains(@TempDir File other) {
        hundredRows(() -> {}).parquet(other.toString());
        hundredRows(() -> FileUtils.copyDirectory(other, out)).mode("overwrite").parquet(out.toString());
        assertEquals(100, spark.read().parquet(out.toString()).count(), "Both results are there");
    }

    @ParameterizedTest
    @ValueSource(strings = {"error", "ignore", "overwrite"})
    void ofTwoWritesThatCreateAFolderAtOnceOnlyOneRemains(String mode, @TempDir File other) {
        var created = new File(out, "new");
        hundredRows(() -> {}).parquet(other.toString());
        var write = hundredRows(() -> FileUtils.copyDirectory(other, created)).mode(mode);
        assertGivesWay(() -> write.parquet(created.toString()));
        assertEquals(Set.of(other.list()), Set.of(created.list()));
        assertEquals(100, spark.read().parquet(created.toString()).count(), "Both results are there");
    }

    @Test
    void twoAppendsThatCreateAFolderAtOnceBothRemain() {
        var created = new File(out, "new");
        Runnable append = () -> hundredRows(() -> {}).parquet("gated:" + created);
        meet(GatedFiles.beforePublishing, append, append);
        assertEquals(200, spark.read().parquet(created.toString()).count());
    }

    @ParameterizedTest
    @ValueSource(strings = {"overwrite", "append"})
    void anOverwriteWaitsForAWriteThatIsPublishing(String mode) {
        meet(
                GatedFiles.beforePublishing,
                () -> hundredRows(() -> {}).mode(mode).parquet("gated:" + out),
                () -> spark.range(7).write().mode("overwrite").parquet("gated:" + out));
        assertEquals(7, spark.read().parquet(out.toString()).count());
    }

    @ParameterizedTest
    @ValueSource(strings = {"overwrite", "append"})
    void aWriteThatCrashedAsItPublishedHoldsUpNoLaterOne(String mode, @TempDir File crashed) {
        GatedFiles.beforePublishing.set(() -> FileUtils.copyDirectory(out, crashed));
        hundredRows(() -> {}).mode("overwrite").parquet("gated:" + out);
        assertEquals(1, crashed.list().length);
        hundredRows(() -> {}).mode(mode).option(PATIENCE, "1s").parquet(crashed.toString());
        assertEquals(100, spark.read().parquet(crashed.toString()).count());
    }

    /** The earlier overwrite has been stopped, so it will publish nothing. */
    @Test
    void anOverwriteDoesNotGiveWayToOneThatOnlyDeletes() {
        twoPartitions(0).mode("overwrite").parquet(out.toString());
        var write = hundredRows(
                () -> GatedFiles.afterListing.set(() -> FileUtils.deleteDirectory(new File(out, "part=0"))));
        write.mode("overwrite").parquet("gated:" + out);
        assertNull(GatedFiles.afterListing.get(), "The other has deleted");
        assertEquals(100, spark.read().parquet(out.toString()).count());
        assertEquals(0, out.listFiles(File::isDirectory).length);
    }

    @Test
    void anAppendWhileAnOverwriteDeletesKeepsAllItsRows() {
        twoPartitions(0).mode("overwrite").parquet("gated:" + out);
        meet(
                GatedFiles.afterDeleting,
                () -> twoPartitions(10).mode("overwrite").parquet("gated:" + out),
                () -> twoPartitions(20).mode("append").parquet("gated:" + out));
        var ids = spark.read().parquet(out.toString()).select("id").sort("id");
        assertEquals(List.of(10L, 11L, 20L, 21L), ids.as(Encoders.LONG()).collectAsList());
    }

    @Test
    void anOverwriteFollowsNoLink(@TempDir File elsewhere) throws IOException {
        hundredRows(() -> {}).parquet(elsewhere.toString());
        Files.createSymbolicLink(new File(out, "part=7").toPath(), elsewhere.toPath());
        twoPartitions(0).mode("overwrite").parquet(out.toString());
        assertEquals(2, spark.read().parquet(out.toString()).count());
        assertEquals(100, spark.read().parquet(elsewhere.toString()).count());
    }

    @Test
    void anOverwriteWritesThroughNoLink(@TempDir File elsewhere) throws IOException {
        hundredRows(() -> {}).parquet(elsewhere.toString());
        Files.createSymbolicLink(new File(out, "part=1").toPath(), elsewhere.toPath());
        var failure = assertThrows(
                IOException.class, () -> twoPartitions(0).mode("overwrite").parquet(out.toString()));
        assertTrue(failure.getMessage().contains("part=1 is a link"), failure::toString);
        assertEquals(List.of("part=1"), List.of(out.list()));
        assertEquals(100, spark.read().parquet(out.toString()).count());
    }

    @Test
    void anOverwriteOfAPartitionsPathTakesTurnsWithOneOfItsTable() {
        twoPartitions(0).mode("append").parquet(out.toString());
        Runnable table = () -> twoPartitions(10).mode("overwrite").parquet("gated:" + out);
        Runnable partition = () -> spark.range(20, 21).write().mode("overwrite").parquet("gated:" + out + "/part=0");
        var rows = (Supplier<List<Long>>) () -> spark.read()
                .parquet(out.toString())
                .select("id")
                .sort("id")
                .as(Encoders.LONG())
                .collectAsList();
        meet(GatedFiles.beforePublishing, table, partition);
        assertEquals(List.of(11L, 20L), rows.get());
        meet(GatedFiles.beforePublishing, partition, table);
        assertEquals(List.of(10L, 11L), rows.get());
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "/*", "/part=*/*.parquet"})
    void aListingThatOutlastsAnAppendIsRefused(String wildcard) {
        String path = "gated:" + out + wildcard;
        appendDuringTheNextListing();
        var refusal = assertThrows(CodedException.class, () -> spark.read().parquet(path));
        assertEquals(ErrorCode.TABLE_CHANGED, refusal.code());
        assertEquals(4, spark.read().parquet(path).count());
    }

    @Test
    void soIsThatOfALoad() {
        var hadoop = spark.sessionState().newHadoopConf();
        appendDuringTheNextListing();
        var refusal = assertThrows(CodedException.class, () -> FileListing.of("gated:" + out, hadoop));
        assertEquals(ErrorCode.TABLE_CHANGED, refusal.code());
        assertEquals(4, FileListing.of("gated:" + out, hadoop).files().size());
    }

    @Test
    void aLoadsWildcardDoesNotPassOverAMarker() throws IOException {
        var hadoop = spark.sessionState().newHadoopConf();
        twoPartitions(0).mode("append").parquet(out.toString());
        FileUtils.touch(new File(out, "part=1/part-unfinished-write-crashed.snappy.parquet"));
        var refusal = assertThrows(CodedException.class, () -> FileListing.of(out + "/*/part-0*", hadoop));
        assertTrue(refusal.getMessage().contains("part-unfinished-write-crashed"), refusal::getMessage);
        assertEquals(1, FileListing.of(out + "/part=0/part-0*", hadoop).files().size());
    }

    @Test
    @KnownIssue(name = "slow-listing-sees-part-of-append", failsWith = "A part of the append is read")
    void stockSparkReadsAllOfAnAppendOrNone() {
        var stock = spark.newSession();
        stock.conf().set("spark.hypercube.fixes", false);
        appendDuringTheNextListing();
        long rows = stock.read().parquet("gated:" + out).count();
        assertNull(GatedFiles.afterListing.get(), "The append met the listing");
        assertTrue(rows == 2 || rows == 4, "A part of the append is read");
    }

    @Test
    @KnownIssue(name = "stock-reader-skips-markers", failsWith = "A crashed write is read")
    void stockSparksWildcardReadsNoCrashedWrite(@TempDir File crashed) {
        twoPartitions(0).mode("append").parquet(out.toString());
        GatedFiles.afterDeleting.set(() -> FileUtils.copyDirectory(out, crashed));
        twoPartitions(10).mode("overwrite").parquet("gated:" + out);
        var stock = spark.newSession();
        stock.conf().set("spark.hypercube.fixes", false);
        assertEquals(2, stock.read().parquet(crashed + "/*/part-0*").count(), "A crashed write is read");
    }

    /** Only one has a wildcard, since Spark would match two on different threads, and either could meet the gate. */
    @ParameterizedTest
    @ValueSource(strings = {"parquet", ""})
    void soIsThatOfSeveralPaths(String firstSources) {
        String[] paths = {"gated:" + out + "/part=[12]/*.parquet", "gated:" + out + "/part=0"};
        spark.conf().set("spark.sql.sources.useV1SourceList", firstSources);
        try {
            appendDuringTheNextListing();
            var refusal = assertThrows(
                    CodedException.class,
                    () -> spark.read().option("basePath", "gated:" + out).parquet(paths));
            assertEquals(ErrorCode.TABLE_CHANGED, refusal.code());
            assertEquals(
                    4,
                    spark.read()
                            .option("basePath", "gated:" + out)
                            .parquet(paths)
                            .count());
        } finally {
            spark.conf().unset("spark.sql.sources.useV1SourceList");
        }
    }

    @Test
    void soIsThatOfAWildcardInSql() {
        String query = "FROM orc.`gated:%s/*`".formatted(out);
        twoPartitions(0).mode("append").orc(out.toString());
        GatedFiles.afterListing.set(() -> twoOtherRows().orc(out.toString()));
        assertEquals(
                ErrorCode.TABLE_CHANGED,
                assertThrows(CodedException.class, () -> spark.sql(query)).code());
        assertEquals(4, spark.sql(query).count());
    }

    @Test
    void soIsThatOfARefresh() {
        twoPartitions(20).mode("append").parquet(out.toString());
        spark.read().parquet("gated:" + out).createOrReplaceTempView("refreshed");
        appendDuringTheNextListing();
        var refusal = assertThrows(CodedException.class, () -> {
            spark.table("refreshed").queryExecution().analyzed().refresh();
            spark.table("refreshed").count();
        });
        assertEquals(ErrorCode.TABLE_CHANGED, refusal.code());
        assertEquals(6, spark.table("refreshed").count());
    }

    @Test
    void soAreThoseOfALoadsPathsTogether() {
        var hadoop = spark.sessionState().newHadoopConf();
        var paths = List.of("gated:" + out + "/part=0", "gated:" + out + "/part=1");
        twoPartitions(0).mode("append").parquet(out.toString());
        // The first path is listed twice.
        GatedFiles.afterListing.set(() -> GatedFiles.afterListing.set(
                () -> twoPartitions(10).mode("append").parquet(out.toString())));
        var refusal = assertThrows(CodedException.class, () -> FileListing.ofAll(paths, hadoop));
        assertTrue(refusal.getMessage().contains(String.join(", ", paths)), refusal::getMessage);
        assertEquals(2, FileListing.ofAll(paths, hadoop).get(0).files().size());
    }

    /** The write does not go through this catalog, as that of another program would not. */
    @Test
    void aCatalogsTableHasAllOfAWriteAlthoughOnePartitionWasListedBeforeIt() {
        twoPartitions(0).mode("append").parquet(out.toString());
        String table = catalogsTable("listed_early");
        assertEquals(1, spark.table(table).where("part = 0").count());
        twoPartitions(10).mode("append").parquet(out.toString());
        assertEquals(4, spark.table(table).count());
    }

    @Test
    void aNightPinsAllOfAWriteThatOvertakesItsListing(@TempDir File results) throws IOException {
        twoPartitions(0).mode("append").parquet(out.toString());
        String table = catalogsTable("pinned_late");
        inCatalog("ALTER TABLE %s ADD PARTITION (part = 2)".formatted(table));
        Files.delete(new File(out, "part=2").toPath());
        assertEquals(2, spark.table(table).count());
        GatedFiles.afterListing.set(() -> twoOtherRows().parquet(out.toString()));
        var night = Map.of("queries", Json.write(Map.of("q", "SELECT id FROM " + table)), "out", results + "/night");
        SessionFactory.call(spark, "CALL night(:queries, :out)", night);
        assertNull(GatedFiles.afterListing.get());
        assertEquals(4, spark.read().parquet(results + "/night/q").count());
    }

    private String catalogsTable(String name) {
        String table = "spark_catalog.default." + name;
        inCatalog("CREATE TABLE %s (id BIGINT, part INT) USING parquet PARTITIONED BY (part) LOCATION 'gated:%s'"
                .formatted(table, out));
        inCatalog("ALTER TABLE %s RECOVER PARTITIONS".formatted(table));
        return table;
    }

    /** A gateway refuses these as statements, since its catalog is only in memory. */
    private static void inCatalog(String sql) {
        var state = spark.sessionState();
        spark.withActive(() -> ((RunnableCommand)
                        state.analyzer().execute(assertDoesNotThrow(() -> new SparkSqlParser().parsePlan(sql))))
                .run(spark));
    }

    /** The append goes to a partition that is yet to be listed, and to a new one. */
    private void appendDuringTheNextListing() {
        twoPartitions(0).mode("append").parquet(out.toString());
        GatedFiles.afterListing.set(() -> twoOtherRows().parquet(out.toString()));
    }

    private static DataFrameWriter<Row> twoOtherRows() {
        return spark.range(10, 12)
                .withColumn("part", col("id").minus(9))
                .write()
                .mode("append")
                .partitionBy("part");
    }

    @Test
    void manyAppendsAtOnceAllRemain() {
        var writers = Executors.newFixedThreadPool(8);
        try {
            LongStream.range(0, 24)
                    .mapToObj(n -> CompletableFuture.runAsync(
                            () -> twoPartitions(2 * n).mode("append").parquet(out + "/new"), writers))
                    .toList()
                    .forEach(CompletableFuture::join);
        } finally {
            writers.shutdown();
        }
        var ids = spark.read().parquet(out + "/new").select("id").sort("id").as(Encoders.LONG());
        assertEquals(LongStream.range(0, 48).boxed().toList(), ids.collectAsList());
        assertEquals(List.of("new"), List.of(out.list()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"_logs/run-10:00.log", "_spark_metadata/.0.crc"})
    void anOverwriteDeletesLocalFilesThatHaveNoChecksumOrAreOne(String name) throws IOException {
        var odd = new File(out, name);
        FileUtils.touch(odd);
        twoPartitions(0).mode("overwrite").parquet(out.toString());
        assertTrue(Files.notExists(odd.getParentFile().toPath()));
        assertEquals(2, spark.read().parquet(out.toString()).count());
    }

    private static DataFrameWriter<Row> twoPartitions(long firstId) {
        return spark.range(firstId, firstId + 2)
                .withColumn("part", col("id").mod(2))
                .write()
                .partitionBy("part");
    }

    @Test
    void ofTwoOverwritesOfOnePartitionOnlyOneRemains() {
        Supplier<DataFrameWriter<Row>> write = () -> spark.range(100)
                .withColumn("part", col("id").mod(1))
                .write()
                .mode("overwrite")
                .option("partitionOverwriteMode", "dynamic")
                .partitionBy("part");
        meet(
                GatedFiles.beforePublishing,
                () -> write.get().parquet("gated:" + out),
                () -> write.get().parquet("gated:" + out));
        assertEquals(100, spark.read().parquet(out.toString()).count(), "Both results are there");
    }

    @Test
    void anOverwriteLeavesTheStagedFilesOfOneThatBeganLater() {
        var staged = new File(out, ".spark-staging-later/_files/rows");
        hundredRows(() -> FileUtils.touch(staged)).mode("overwrite").parquet(out.toString());
        assertTrue(staged.exists());
    }

    /** It has all its files, as if its tasks had run again since. */
    @Test
    void anOverwriteThatALaterOneHasStoppedDeletesNothing() {
        var published = new File(out, "rows");
        var write = hundredRows(() -> {
            FileUtils.deleteDirectory(new File(out.listFiles()[0], "_temporary"));
            FileUtils.touch(published);
        });
        assertThrows(FileNotFoundException.class, () -> write.mode("overwrite").parquet(out.toString()));
        assertTrue(published.exists());
    }

    @Test
    void aDynamicOverwriteReplacesOnlyItsOwnPartitions() {
        var first = List.of(create(1, "a b"), create(2, "c:%"), create(3, null));
        for (var rows : List.of(first, List.of(create(4, "c:%"), create(5, "d")))) {
            spark.createDataFrame(
                            rows,
                            new StructType().add("id", DataTypes.IntegerType).add("part", DataTypes.StringType))
                    .write()
                    .mode("overwrite")
                    .option("partitionOverwriteMode", "dynamic")
                    .partitionBy("part")
                    .parquet(out.toString());
        }
        var written = spark.read().parquet(out.toString()).orderBy("id").select(concat_ws(" ", col("id"), col("part")));
        assertEquals(
                List.of("1 a b", "3", "4 c:%", "5 d"),
                written.as(Encoders.STRING()).collectAsList());
    }

    /** Holds the first write at a gate until the second has wanted to publish too. Both must succeed. */
    private static void meet(AtomicReference<FailableRunnable<IOException>> gate, Runnable first, Runnable second) {
        var hasMet = new CompletableFuture<Void>();
        var later = new AtomicReference<CompletableFuture<Void>>();
        gate.set(() -> {
            GatedFiles.afterWithdrawing.set(() -> hasMet.complete(null));
            later.set(CompletableFuture.runAsync(second));
            CompletableFuture.anyOf(hasMet, later.get()).join();
            assertFalse(later.get().isDone(), "The second write did not wait for its turn");
        });
        first.run();
        later.get().join();
    }

    private static void assertGivesWay(Executable write) {
        var failure = assertThrows(IOException.class, write);
        assertTrue(failure.getMessage().contains("has published nothing"), failure::toString);
    }

    /** Local files, with steps that each run once: before a file is published, after the folder is listed, after a deletion in a partition, and after a write has given up its turn. */
    static final class GatedFiles extends RawLocalFileSystem {
        static final AtomicReference<FailableRunnable<IOException>> beforePublishing = new AtomicReference<>();
        static final AtomicReference<FailableRunnable<IOException>> afterListing = new AtomicReference<>();
        static final AtomicReference<FailableRunnable<IOException>> afterDeleting = new AtomicReference<>();
        static final AtomicReference<FailableRunnable<IOException>> afterWithdrawing = new AtomicReference<>();

        @Override
        public URI getUri() {
            return URI.create("gated:///");
        }

        @Override
        public boolean rename(Path from, Path to) throws IOException {
            boolean precedesTheTurn = from.getName().startsWith("part-unfinished-write-new-");
            if (!precedesTheTurn) {
                pass(beforePublishing);
            }
            return super.rename(from, to);
        }

        @Override
        public FileStatus[] listStatus(Path folder) throws IOException {
            FileStatus[] listed = super.listStatus(folder);
            if (!folder.toString().contains("staging")) {
                pass(afterListing);
            }
            // The local status would look its permissions up by a URI of the scheme file.
            return Stream.of(listed)
                    .map(entry -> new FileStatus(
                            entry.getLen(),
                            entry.isDirectory(),
                            1,
                            entry.getBlockSize(),
                            entry.getModificationTime(),
                            entry.getPath()))
                    .toArray(FileStatus[]::new);
        }

        @Override
        public boolean delete(Path target, boolean recursive) throws IOException {
            boolean deleted = super.delete(target, recursive);
            if (deleted && target.getName().equals("_claim")) {
                pass(afterWithdrawing);
            } else if (target.toString().contains("part=")) {
                pass(afterDeleting);
            }
            return deleted;
        }

        private static void pass(AtomicReference<FailableRunnable<IOException>> gate) throws IOException {
            var step = gate.getAndSet(null);
            if (step != null) {
                step.run();
            }
        }
    }

    private static DataFrameWriter<Row> hundredRows(FailableRunnable<Exception> afterFifty) {
        betweenTasks = afterFifty;
        UDF1<Long, Long> same = id -> {
            if (id == 50) {
                betweenTasks.run();
            }
            return id;
        };
        return spark.range(0, 100, 1, 2)
                .select(udf(same, DataTypes.LongType).apply(col("id")).as("id"))
                .write()
                .mode("append");
    }
}
