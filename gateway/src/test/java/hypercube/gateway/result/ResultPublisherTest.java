package hypercube.gateway.result;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.access.ResultPathGuard;
import hypercube.gateway.access.User;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.apache.hadoop.fs.Path;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.classic.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class ResultPublisherTest {
    private static SparkContext spark;

    /** A gateway takes its Hadoop settings from Spark's. */
    @BeforeAll
    static void start() {
        spark = new SparkContext("local[1]", "results", new SparkConf().set("spark.ui.enabled", "false"));
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @Test
    void aNameWithAColonIsDraftedBesideItsResult(@TempDir java.nio.file.Path folder) throws IOException {
        try (var publisher = new ResultPublisher(new Path("file://" + folder + "/at 10:30"))) {
            String scratch = publisher.scratch().toUri().getPath();
            assertTrue(scratch.startsWith(folder + "/.at 10:30.drafts/"), scratch);
        }
    }

    /** The publisher stops at the third part, which is missing. */
    @Test
    void aCsvResultInAnObjectStoreFailsItsReadersUntilItIsWhole(@TempDir java.nio.file.Path folder) throws IOException {
        var draft = Files.createDirectory(folder.resolve("draft"));
        var parts = List.of("part-0.csv", "part-1.csv", "part-2.csv");
        for (String name : List.of(parts.get(0), parts.get(1), ResultPublisher.REPORT)) {
            Files.writeString(draft.resolve(name), "1\n");
        }
        String result = "file://" + Files.createDirectory(folder.resolve("result"));
        var commit = new ObjectStoreCommit(new Path(result));
        var rows = SparkSession.builder().sparkContext(spark).getOrCreate().read();
        assertThrows(IOException.class, () -> commit.publish(new Path("file://" + draft), parts));
        assertThrows(Exception.class, () -> rows.csv(result).count());

        Files.writeString(draft.resolve(parts.get(2)), "1\n");
        commit.recover();
        assertEquals(3, rows.csv(result).count());
    }

    @Test
    void onHdfsItIsRefusedAsABadOption() {
        var guard = new ResultPathGuard(new Path("hdfs://store/results"));
        var refusal = assertThrows(
                CodedException.class, () -> guard.resolve(User.operator("ann"), "hdfs://store:8020/out/at 10:30"));
        assertEquals(ErrorCode.BAD_OPTION, refusal.code());
    }
}
