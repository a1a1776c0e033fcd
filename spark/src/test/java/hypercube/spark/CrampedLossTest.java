package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import hypercube.spark.fuzz.Snapshots;
import hypercube.spark.layout.StandingLayout;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.sql.classic.Dataset;
import org.apache.spark.sql.classic.SparkSession;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Three executors have the disk for a whole layout, and two have not. Needs the right to mount. */
@Tag("slow")
@Timeout(300)
@EnabledOnOs(OS.LINUX)
class CrampedLossTest {
    private static final String HOPS = "SELECT a.id, %s FROM t a JOIN t b ON b.src = a.dst WHERE a.id < 30";
    private static final String HUNT = HOPS.formatted("b.id");
    private static final String REPORT = HOPS.formatted("b.memo");

    @TempDir
    Path disk;

    private SparkSession spark;
    private ExecutorProcesses executors;
    private Answer expected;

    /** The layout takes about 28 MB, of which the memos have 26. The setting gives each executor its own part of the disk. */
    @BeforeEach
    void startOnASmallDisk() throws Exception {
        assumeTrue(succeeds("mount", "-t", "tmpfs", "-o", "size=52m", "tmpfs", disk.toString()));
        spark = (SparkSession) LocalSpark.cluster(
                3,
                2,
                1024,
                Map.of(
                        "spark.local.dir",
                        disk.toString(),
                        "spark.hypercube.shards",
                        12,
                        "spark.hypercube.eager",
                        true,
                        "spark.hypercube.layoutMemory",
                        1,
                        "spark.hypercube.layoutScratch",
                        14 << 20));
        executors = new ExecutorProcesses(spark);
        executors.awaitGreeted(3);
        var rows = spark.sql(
                "SELECT id, id * 3 % 9001 AS src, id * 7 % 9001 AS dst, sha2('' || id, 512) AS memo FROM range(100000)");
        Snapshots.hold(rows, 6).createOrReplaceTempView("t");
        expected = Outcome.pairwise(spark, HUNT);
    }

    @AfterEach
    void stop() throws Exception {
        if (spark == null) return;
        spark.stop();
        assertTrue(succeeds("umount", "--lazy", disk.toString()));
    }

    @Test
    void aNightHasItsWholeLayoutUntilALossAndThenGoesOnWithASmallerOne() throws Exception {
        Runnable leave = StandingLayout.attend(spark);
        expectQueries();
        assertEquals(1, Outcome.of(spark, REPORT).reducedBlocks());
        assertEquals(Optional.empty(), Hypercube.layoutShortfall(spark));

        var analyst = spark.newSession();
        Dataset.ofRows(analyst, spark.table("t").queryExecution().analyzed()).createOrReplaceTempView("t");
        assertEquals(0, Outcome.of(analyst, HUNT).assertAnswer(expected).reducedBlocks(), "Nobody would run it again");

        var failure = ExceptionUtils.getStackTrace(assertThrows(Exception.class, this::huntThroughALoss));
        assertTrue(failure.contains("WORKERS_LOST") && failure.contains("no room"), failure);
        assertEquals(1, Outcome.of(spark, HUNT).assertAnswer(expected).reducedBlocks());
        var told = Hypercube.layoutShortfall(spark).orElseThrow();
        assertTrue(told.contains("the column memo"), told);

        executors.keep(3);
        executors.awaitGreeted(3);
        assertEquals(1, Outcome.of(spark, REPORT).reducedBlocks(), "It has grown with the cluster");
        leave.run();
    }

    @Test
    void aBatchThatIsNoNightKeepsRoomForTheLoss() {
        expectQueries();
        var report = huntThroughALoss().assertAnswer(expected).report();
        var events = report.blocks().get(0).events().toString();
        assertTrue(events.contains("reduced again"), events);
    }

    private void expectQueries() {
        Hypercube.expect(spark.sql(HUNT));
        Hypercube.expect(spark.sql(REPORT));
    }

    private Outcome huntThroughALoss() {
        try (var watch = Hypercube.watch(spark, estimate -> executors.keep(2))) {
            return new Outcome(Answer.of(spark.sql(HUNT)), watch.report());
        }
    }

    private static boolean succeeds(String... command) throws Exception {
        return new ProcessBuilder(command).inheritIO().start().waitFor() == 0;
    }
}
