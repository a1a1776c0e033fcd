package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertFalse;

import java.nio.file.Path;
import java.util.Map;
import org.apache.spark.util.Utils$;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** After a failed fetch, Spark forgets a living executor's block manager until that executor's next heartbeat. */
@Tag("slow")
class SuspectedExecutorTest {
    /** The worker runs in this JVM, which remembers the folder of any earlier Spark. */
    @BeforeEach
    @AfterEach
    void forgetScratchFolder() {
        Utils$.MODULE$.clearLocalRootDirs();
    }

    @Test
    void itsShuffleFilesStillGoWithTheirQuery(@TempDir Path scratch) throws Exception {
        Map<String, Object> settings = Map.of(
                "spark.local.dir", scratch.toString(),
                "spark.executor.heartbeatInterval", "1000h",
                "spark.network.timeout", "2000h");
        try (var spark = LocalSpark.cluster(1, 1, 768, settings)) {
            try (var scope = Hypercube.scope(spark)) {
                spark.range(1000).repartition(2).collectAsList();
                assertFalse(ScratchFiles.in(scratch).isEmpty());
                spark.sparkContext().env().blockManager().master().removeExecutor("0");
            }
            Eventually.holds(
                    "the query's files are gone", () -> ScratchFiles.in(scratch).isEmpty());
        }
    }
}
