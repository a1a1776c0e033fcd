package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.testing.KnownIssue;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.commons.io.FileUtils;
import org.apache.spark.SparkEnv;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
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

    /** Spark chooses where each attempt runs, so one good outcome could be luck. */
    @Test
    @KnownIssue(name = "cut-link-holds-query", failsWith = NO_TAKEOVER)
    void itsCellIsJoinedByTheOthersEveryTime(@TempDir Path folder) throws Exception {
        for (int run = 0; run < 4; run++) {
            assertTheOthersJoinItsCell(
                    Files.createTempDirectory(folder, "signals").toFile());
        }
    }

    private static void assertTheOthersJoinItsCell(File signals) throws Exception {
        try (var spark = LocalSpark.cluster(EXECUTORS, 1, 1024, Map.of("spark.hypercube.workers", EXECUTORS))) {
            new ExecutorProcesses(spark).awaitGreeted(EXECUTORS);
            var context = JavaSparkContext.fromSparkContext(spark.sparkContext());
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
