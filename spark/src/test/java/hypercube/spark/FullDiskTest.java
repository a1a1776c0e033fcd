package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A full disk fails the query with its true reason, and the next query has the space back. Needs the right to mount. */
@Tag("slow")
@Timeout(300)
@EnabledOnOs(OS.LINUX)
class FullDiskTest {
    private static final int DISK_MIB = 64;

    // 32 bytes a row, which no packing makes smaller.
    private static final String QUERY = """
            WITH t AS (SELECT id, xxhash64(id) AS k, xxhash64(id, 1) AS x, xxhash64(id, 2) AS y, xxhash64(id, 3) AS z
                       FROM range(0, %d, 1, 32))
            SELECT count_if(a.x ^ b.y ^ a.z = b.x ^ a.y ^ b.z) FROM t a JOIN t b ON a.k = b.k""";

    @TempDir
    static Path disk;

    private static SparkSession small;

    @BeforeAll
    static void mountSmallDisk() throws Exception {
        assumeTrue(succeeds("mount", "-t", "tmpfs", "-o", "size=" + DISK_MIB + "m", "tmpfs", disk.toString()));
        small = LocalSpark.start("local[4]", Map.of("spark.local.dir", disk.toString()));
    }

    @AfterAll
    static void unmount() throws Exception {
        if (small == null) return;
        small.stop();
        assertTrue(succeeds("umount", "--lazy", disk.toString()));
    }

    @ParameterizedTest(name = "while {0}")
    @CsvSource({"shuffling, 4000000, 1000000000", "spilling, 1500000, 1000000"})
    void failsClearlyAndRecovers(String phase, int rows, long cellMemory) {
        var spark = small.newSession();
        spark.conf().set("spark.hypercube.workers", 1);
        spark.conf().set("spark.hypercube.cellMemory", cellMemory);
        var failure = assertThrows(Exception.class, () -> Outcome.of(spark, QUERY.formatted(rows)));
        assertTrue(failure.getMessage().contains("No space left on device"), failure::toString);

        Outcome.of(small.newSession(), QUERY.formatted(400_000))
                .assertAnswer(new Answer(List.of("400000")))
                .assertOneRound();
    }

    private static boolean succeeds(String... command) throws IOException, InterruptedException {
        return new ProcessBuilder(command).start().waitFor() == 0;
    }
}
