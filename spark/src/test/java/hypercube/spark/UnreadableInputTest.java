package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.testing.KnownIssue;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.commons.io.FileUtils;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.hdfs.BlockMissingException;
import org.apache.spark.SparkEnv;
import org.apache.spark.SparkException;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.hypercube.SparkSchedulerState;
import org.apache.spark.sql.hypercube.UnreachableStorePlugin;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.util.SerializableConfiguration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A join's map outputs are lost, and the first executor that would make one again can no longer read the input. */
@Tag("slow")
@Timeout(300)
class UnreadableInputTest {
    private static final int EXECUTORS = 3;
    private static final long SPLIT_ROWS = 10_000;
    private static final String NO_TAKEOVER = "The others did not take over";
    private static final String NO_BLOCKS = ".no-blocks";

    /** Spark chooses where each attempt runs, so one good outcome could be luck. */
    @Test
    void itsCellIsJoinedByTheOthersEveryTime(@TempDir Path folder) throws Exception {
        try (var spark = LocalSpark.cluster(EXECUTORS, 1, 1024, settings(folder))) {
            assertOtherFailuresCostNoExecutor(spark, folder);
            for (int run = 0; run < 4; run++) {
                FileUtils.cleanDirectory(folder.toFile());
                assertTheOthersJoinItsCell(spark, folder.toFile());
            }
        }
    }

    @Test
    @KnownIssue(name = "worker-without-datanodes-gets-work", failsWith = "The cut-off executor still gets work")
    void anExecutorThatReachesOnlyTheNameNodeGetsNoMoreWork(@TempDir Path folder) throws Exception {
        try (var spark = LocalSpark.cluster(2, 1, 1024, settings(folder))) {
            new ExecutorProcesses(spark).awaitGreeted(2);
            var oneTaskEach =
                    JavaSparkContext.fromSparkContext(spark.sparkContext()).parallelize(List.of(0, 1), 2);
            var executors = oneTaskEach.map(any -> SparkEnv.get().executorId());
            String cutOff = executors.collect().get(0);
            Files.createFile(folder.resolve(cutOff + NO_BLOCKS));
            URI file = URI.create("linked://" + Files.write(folder.resolve("rows"), new byte[1]));
            var hadoop = new SerializableConfiguration(spark.sparkContext().hadoopConfiguration());
            // Spark chooses where a task runs, so one job may miss that executor by chance.
            Eventually.holds("the fault struck", () -> {
                try {
                    oneTaskEach.foreach(any -> FileSystem.get(file, hadoop.value())
                            .open(new org.apache.hadoop.fs.Path(file))
                            .close());
                } catch (Exception everyAttemptRanThere) {
                    assertInstanceOf(BlockMissingException.class, everyAttemptRanThere.getCause());
                }
                return Files.exists(folder.resolve("struck"));
            });
            assertThrows(
                    AssertionError.class,
                    () -> Eventually.holds(
                            "it gets work", () -> executors.collect().contains(cutOff)),
                    "The cut-off executor still gets work");
        }
    }

    private static Map<String, Object> settings(Path store) {
        return Map.ofEntries(
                Map.entry("spark.hypercube.workers", EXECUTORS),
                Map.entry("spark.plugins", UnreachableStorePlugin.class.getName()),
                Map.entry("spark.hadoop.fs.linked.impl", LinkedStore.class.getName()),
                Map.entry("spark.hypercube.store", "linked://" + store));
    }

    private static void assertOtherFailuresCostNoExecutor(SparkSession spark, Path signals) throws Exception {
        new ExecutorProcesses(spark).awaitGreeted(EXECUTORS);
        var context = JavaSparkContext.fromSparkContext(spark.sparkContext());
        var scheduler = new SparkSchedulerState(spark.sparkContext());
        var original = scheduler.executors();

        failToRead(context);
        assertEquals(original, scheduler.executors(), "A damaged file has cost an executor");
        Files.createFile(signals.resolve("down"));
        failToRead(context);
        assertEquals(original, scheduler.executors(), "An outage of the store has cost an executor");
    }

    private static void assertTheOthersJoinItsCell(SparkSession spark, File signals) throws Exception {
        new ExecutorProcesses(spark).awaitGreeted(EXECUTORS);
        var context = JavaSparkContext.fromSparkContext(spark.sparkContext());
        var scheduler = new SparkSchedulerState(spark.sparkContext());
        var rows = context.parallelize(List.of(0, 1, 2), 3).flatMap(split -> {
            openInput(signals);
            return LongStream.range(split * SPLIT_ROWS, (split + 1) * SPLIT_ROWS)
                    .mapToObj(RowFactory::create)
                    .iterator();
        });
        spark.createDataFrame(rows, StructType.fromDDL("id BIGINT")).createOrReplaceTempView("t");
        UDF1<Long, Boolean> isJoinedThere = any -> cutOffMark(signals).exists();
        spark.udf().register("is_joined_there", isJoinedThere, DataTypes.BooleanType);
        var sql = "SELECT count_if(NOT is_joined_there(a.id + b.id)) FROM t a JOIN t b ON b.id = a.id + 1";

        Runnable fault = () -> {
            context.getPersistentRDDs().values().forEach(scanned -> scanned.unpersist(true));
            assertDoesNotThrow(() -> loseMapOutputs(signals));
        };
        var first = assertDoesNotThrow(() -> FirstEstimate.of(spark, sql, fault), NO_TAKEOVER);

        assertTrue(new File(signals, "struck").exists(), () -> "The fault did not strike: " + first);
        assertEquals(new Answer(List.of("29999")), first.outcome().answer(), NO_TAKEOVER);
        assertDoesNotThrow(() -> first.assertKept(), NO_TAKEOVER + " within the estimate");

        assertEquals(EXECUTORS - 1, scheduler.executors().size());
        FileUtils.listFiles(signals, new String[] {"cut"}, false).forEach(File::delete);
        Eventually.holds(
                "it is replaced once its link is back",
                () -> scheduler.executors().size() == EXECUTORS);
    }

    private static void failToRead(JavaSparkContext context) {
        assertThrows(
                SparkException.class,
                () -> context.parallelize(List.of(0), 1).foreach(any -> {
                    throw new IOException("The file cannot be read");
                }));
    }

    /** The folder of the signals, as a store that the executor with the mark cannot reach. */
    public static final class LinkedStore extends RawLocalFileSystem {
        @Override
        public URI getUri() {
            return URI.create("linked:///");
        }

        @Override
        public FileStatus getFileStatus(org.apache.hadoop.fs.Path store) throws IOException {
            var signals = pathToFile(store);
            if (cutOffMark(signals).exists() || new File(signals, "down").exists()) {
                throw new IOException("The NameNode does not answer");
            }
            return super.getFileStatus(store);
        }

        @Override
        public FSDataInputStream open(org.apache.hadoop.fs.Path file, int bufferBytes) throws IOException {
            File signals = pathToFile(file).getParentFile();
            if (new File(signals, SparkEnv.get().executorId() + NO_BLOCKS).exists()) {
                FileUtils.touch(new File(signals, "struck"));
                throw new BlockMissingException(file.toUri().getPath(), "No DataNode answers", 0);
            }
            return super.open(file, bufferBytes);
        }
    }

    /** Also tells the driver where this executor has its map outputs. */
    private static void openInput(File signals) throws IOException {
        if (!new File(signals, "lost").exists()) {
            var folders = SparkEnv.get().blockManager().diskBlockManager().localDirsString();
            Files.write(Path.of(signals.getPath(), SparkEnv.get().executorId() + ".folders"), List.of(folders));
        } else if (new File(signals, "struck").createNewFile()) {
            Files.createFile(cutOffMark(signals).toPath());
        }
        if (cutOffMark(signals).exists()) throw new IOException("The NameNode does not answer");
    }

    private static File cutOffMark(File signals) {
        return new File(signals, SparkEnv.get().executorId() + ".cut");
    }

    private static void loseMapOutputs(File signals) throws IOException {
        for (File list : FileUtils.listFiles(signals, new String[] {"folders"}, false)) {
            for (String folder : Files.readAllLines(list.toPath())) {
                FileUtils.listFiles(new File(folder), new String[] {"data"}, true)
                        .forEach(File::delete);
            }
        }
        Files.createFile(new File(signals, "lost").toPath());
    }
}
