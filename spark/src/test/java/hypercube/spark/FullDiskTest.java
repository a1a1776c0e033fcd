package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.util.concurrent.Uninterruptibles;
import hypercube.spark.fuzz.Snapshots;
import hypercube.testing.KnownIssue;
import java.io.IOException;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.api.java.function.ForeachFunction;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A join that would not fit the disk waits or is refused. A disk that fills all the same fails the query with its true
 * reason, and the next query has the space back. Needs the right to mount.
 */
@Tag("slow")
@Timeout(300)
@EnabledOnOs(OS.LINUX)
class FullDiskTest {
    private static final int DISK_MIB = 64;
    private static final String BALLAST = "ballast";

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

    @AfterEach
    void theNextQueryHasTheSpaceBack() throws Exception {
        Files.deleteIfExists(disk.resolve(BALLAST));
        outcome(small.newSession(), QUERY.formatted(400_000))
                .assertAnswer(new Answer(List.of("400000")))
                .assertOneRound();
        ScratchFiles.assertNoneIn(disk);
    }

    @ParameterizedTest(name = "for its {0}")
    @CsvSource({"tiles, 4000000, 1000000000", "spooled cells, 1500000, 1000000"})
    void aJoinThatCannotFitIsRefusedBeforeItWrites(String files, int rows, long cellMemory) {
        var query = CompletableFuture.runAsync(() -> outcome(session(cellMemory), QUERY.formatted(rows)));
        while (!query.isDone()) assertEquals(List.of(), ScratchFiles.in(disk));
        var failure = assertThrows(Exception.class, query::join).getCause();
        assertTrue(failure.getMessage().startsWith("[DISK_FULL] The join needs"), failure::toString);
    }

    /** A disk that is full for a moment fails whichever other query writes to it. */
    @Test
    @KnownIssue(name = "spills-fill-disks", failsWith = "It has filled the disk")
    void soIsASortThatCannotFit() {
        var sorted =
                "SELECT xxhash64(id) AS k, xxhash64(id, 1), xxhash64(id, 2) FROM range(0, 4000000, 1, 8) ORDER BY k";
        var failure = assertThrows(Exception.class, () -> {
            var spark = small.newSession();
            try (var scope = Hypercube.scope(spark)) {
                spark.sql(sorted).foreach((ForeachFunction<Row>) row -> {});
            }
        });
        assertFalse(
                ExceptionUtils.getStackTrace(failure).contains("No space left on device"), "It has filled the disk");
    }

    /** Each fits alone, and no two do together. */
    @Test
    void joinsThatDoNotFitTogetherTakeTurns() {
        var allMayHaveMapped = new CountDownLatch(3);
        Supplier<Answer> query = () -> {
            var spark = session(1_000_000_000);
            try (var scope = Hypercube.scope(spark);
                    var watch = Hypercube.watch(spark, estimate -> {
                        allMayHaveMapped.countDown();
                        Uninterruptibles.awaitUninterruptibly(allMayHaveMapped, 3, TimeUnit.SECONDS);
                    })) {
                return Answer.of(spark.sql(QUERY.formatted(1_200_000)));
            }
        };
        Stream.generate(() -> CompletableFuture.supplyAsync(query, work -> new Thread(work).start()))
                .limit(3)
                .toList()
                .forEach(
                        answer -> assertEquals(List.of("1200000"), answer.join().rows()));
    }

    /** The second join could only wait for the first one's files, which stay until their common query ends. */
    @Test
    void aQueryDoesNotWaitForItself() {
        var twice = "(%s) UNION ALL (%s)".formatted(QUERY.formatted(1_200_000), QUERY.formatted(1_200_001));
        var failure = assertThrows(Exception.class, () -> outcome(session(1_000_000_000), twice));
        assertTrue(ExceptionUtils.getStackTrace(failure).contains("[DISK_FULL]"), failure::toString);
    }

    /** Another program takes the space once the join has been admitted: before its tiles, or before its cells. */
    @ParameterizedTest(name = "while {0}")
    @CsvSource({"shuffling, 400000, 1000000000", "spilling, 400000, 2000000"})
    void failsClearlyIfTheDiskFillsUnderIt(String phase, int rows, long cellMemory) throws Exception {
        var spark = session(cellMemory);
        Dataset<Row> joined = spark.sql(QUERY.formatted(rows).replaceFirst("count_if", ""));
        if (phase.equals("shuffling")) {
            // A second run needs no new admission, and begins by writing its tiles again.
            joined.foreach((ForeachFunction<Row>) row -> {});
            ScratchFiles.assertNoneIn(disk);
            fill();
        }
        try (var watch = Hypercube.watch(spark, estimate -> fill())) {
            var failure = assertThrows(Exception.class, () -> joined.foreach((ForeachFunction<Row>) row -> {}));
            assertTrue(failure.getMessage().contains("No space left on device"), failure::toString);
        }
    }

    /** Another program has the disk whenever the layout is built, though not when it is designed or the query runs. */
    @Test
    void aLayoutThatFindsTheDiskFullIsDoneWithout() throws Exception {
        var spark = small.newSession();
        spark.conf().set("spark.hypercube.layoutMemory", 1);
        Runnable otherProgram = (Runnable & Serializable) () -> {
            if (Thread.currentThread().getName().equals("hypercube-layout")) fill();
            else disk.resolve(BALLAST).toFile().delete();
        };
        Snapshots.hold(Hops.rows(spark), 1, otherProgram).createOrReplaceTempView("hops");
        var sql = "SELECT a.id " + Hops.RING;
        try (var scope = Hypercube.scope(spark)) {
            var outcome = Outcome.inABatch(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));
            var plan = outcome.report().estimate().text();
            assertTrue(plan.contains("No space left on device"), plan);
        }
    }

    /** The layout's own tables fit its memory, and the query's does not. */
    @Test
    void soIsATemporaryTable() throws Exception {
        var spark = small.newSession();
        spark.conf().set("spark.hypercube.layoutMemory", 2 << 20);
        Hops.defineIn(spark);
        var sql = "SELECT a.id, r.id " + Hops.RING + " LEFT JOIN range(400000) r ON r.id = a.src";
        Hypercube.expect(spark.sql(sql));
        var expected = outcome(spark, sql).answer();
        Eventually.holds(
                "the first run's table is gone", () -> ScratchFiles.in(disk).isEmpty());
        fill();
        try {
            var plan = outcome(spark, sql)
                    .assertAnswer(expected)
                    .report()
                    .estimate()
                    .text();
            assertTrue(plan.contains("computed rows are read whole") && plan.contains("No space left on device"), plan);
        } finally {
            Files.delete(disk.resolve(BALLAST));
        }
    }

    private static Outcome outcome(SparkSession spark, String sql) {
        try (var scope = Hypercube.scope(spark)) {
            return Outcome.of(spark, sql);
        }
    }

    private static SparkSession session(long cellMemory) {
        var spark = small.newSession();
        spark.conf().set("spark.hypercube.workers", 1);
        spark.conf().set("spark.hypercube.cellMemory", cellMemory);
        return spark;
    }

    private static void fill() {
        var full =
                assertThrows(IOException.class, () -> Files.write(disk.resolve(BALLAST), new byte[DISK_MIB + 1 << 20]));
        assertTrue(full.getMessage().contains("No space left on device"), full::toString);
    }

    private static boolean succeeds(String... command) throws IOException, InterruptedException {
        return new ProcessBuilder(command).start().waitFor() == 0;
    }
}
