package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.fuzz.Snapshots;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scratch files go when their query ends. Spark's cleaner is switched off, so no garbage collection can help. */
@Tag("slow")
@Timeout(300)
class ScratchTest {
    private static final String JOIN = "SELECT a.id FROM range(50000) a JOIN range(100000) b ON b.id = 2 * a.id";

    @TempDir
    static Path scratch;

    private static SparkSession owner;

    private final SparkSession spark = owner.newSession();

    @BeforeAll
    static void start() {
        owner = LocalSpark.start(
                "local[4]",
                Map.of(
                        "spark.local.dir", scratch.toString(),
                        "spark.cleaner.referenceTracking", false,
                        "spark.sql.autoBroadcastJoinThreshold", -1,
                        "spark.hypercube.workers", 4,
                        "spark.hypercube.cellMemory", 200_000));
    }

    @AfterAll
    static void stop() {
        owner.stop();
    }

    @AfterEach
    void nothingIsLeft() throws Exception {
        ScratchFiles.assertNoneIn(scratch);
        Eventually.holds(
                "no input is stored",
                () -> spark.sparkContext().getPersistentRDDs().isEmpty());
    }

    @Test
    void aDatasetThatIsRunAgainWritesAndDeletesItsTilesAgain() throws Exception {
        Dataset<Row> joined = spark.sql(JOIN);
        for (int run = 0; run < 3; run++) {
            assertEquals(50_000, joined.collectAsList().size());
            ScratchFiles.assertNoneIn(scratch);
        }
    }

    @Test
    void soDoesAnRdd() throws Exception {
        var joined = spark.sql(JOIN).javaRDD();
        assertEquals(50_000, joined.count());
        ScratchFiles.assertNoneIn(scratch);
        IntStream.range(0, 8).forEach(run -> assertEquals(50_000, joined.count()));
        IntStream.range(0, 8).parallel().forEach(run -> assertEquals(50_000, joined.count()));
    }

    /** Each failed run has moved rows, and none of those counts against the next run's estimate. */
    @Test
    void runsThatFailedDoNotUseUpTheSlackOfTheNext() throws Exception {
        var joined = spark.sql(JOIN).javaRDD();
        for (int run = 0; run < 8; run++) {
            assertThrows(Exception.class, () -> joined.foreach(row -> row.getString(0)));
            ScratchFiles.assertNoneIn(scratch);
        }
        assertEquals(50_000, joined.count());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void sparksOwnShufflesAndStoredInputsGoWithTheirScope(boolean inCube) throws Exception {
        spark.conf().set("spark.hypercube.enabled", inCube);
        Dataset<Row> grouped = spark.sql("""
                SELECT a.k % 10, sum(a.n) FROM (SELECT id % 50000 AS k, count(*) AS n FROM range(100000) GROUP BY 1) a
                JOIN range(100000) b ON b.id = a.k GROUP BY 1""");
        var expected = new Answer(
                IntStream.range(0, 10).mapToObj(group -> group + " | 10000").toList());
        try (var scope = Hypercube.scope(spark)) {
            assertEquals(expected.sorted(), Answer.of(grouped).sorted());
            assertFalse(ScratchFiles.in(scratch).isEmpty());
        }
        ScratchFiles.assertNoneIn(scratch);
        assertEquals(expected.sorted(), Answer.of(grouped).sorted());
    }

    /** Spark holds such rows in memory while there is room, so it is asked what it has. */
    @Test
    void soDoRowsThatCannotBeComputedAgain() throws Exception {
        try (var scope = Hypercube.scope(spark)) {
            Outcome.of(spark, """
                    WITH top AS (SELECT id FROM range(1000) ORDER BY id % 2 LIMIT 10)
                    SELECT count(*) FROM top a JOIN top b ON a.id = b.id
                    JOIN (SELECT row_number() OVER (ORDER BY id % 2) - 1 AS n FROM range(1000)) c ON c.n = b.id""").assertAnswer(new Answer(List.of("10")));
            assertTrue(hasStoredRows());
        }
        Eventually.holds("they are gone", () -> !hasStoredRows());
    }

    @Test
    void afterAFailureWhichTheScopeOutlives() throws InterruptedException {
        try (var scope = Hypercube.scope(spark)) {
            var failing = "SELECT id %% 1000, max(1 / (id - 49999)) FROM (%s) GROUP BY 1".formatted(JOIN);
            assertThrows(Exception.class, () -> spark.sql(failing).collectAsList());
            Thread.sleep(500);
            assertEquals(50_000, spark.sql(JOIN).collectAsList().size());
        }
    }

    @Test
    void afterARefusal() {
        var hadFiles = new AtomicBoolean();
        try (var watch = Hypercube.watch(spark, estimate -> {
            hadFiles.set(!ScratchFiles.in(scratch).isEmpty());
            throw new IllegalStateException("Too many rows");
        })) {
            assertThrows(Exception.class, () -> spark.sql(JOIN).collectAsList());
        }
        assertTrue(hadFiles.get());
    }

    @Test
    void afterExplain() {
        assertEquals(1, Hypercube.explain(spark.sql(JOIN)).blocks().size());
        spark.sql("EXPLAIN " + JOIN).collectAsList();
    }

    /** A covering query may serve the others yet, and holds no file for them. */
    @Test
    void soDoTheTilesOfSurvivorsWhileTheirBatchGoesOn() throws Exception {
        spark.conf().set("spark.hypercube.share", true);
        spark.conf().set("spark.hypercube.eager", true);
        Snapshots.hold(spark.range(20_000).toDF(), 4).createOrReplaceTempView("t");
        List<String> queries = Stream.of(10, 20, 30)
                .map("SELECT a.id FROM t a JOIN t b ON b.id = a.id WHERE a.id >= %d"::formatted)
                .toList();
        queries.forEach(sql -> Hypercube.expect(spark.sql(sql)));
        var hadFiles = new AtomicBoolean();
        try (var watch = Hypercube.watch(
                spark, estimate -> hadFiles.set(!ScratchFiles.in(scratch).isEmpty()))) {
            var first = new Outcome(Answer.of(spark.sql(queries.get(0))), watch.report());
            assertEquals(19_990, first.answer().rows().size());
            assertEquals(1, first.reducedBlocks());
            assertTrue(hadFiles.get());
            ScratchFiles.assertNoneIn(scratch);
        }
    }

    private boolean hasStoredRows() {
        var blocks = spark.sparkContext().env().blockManager();
        return blocks.getMatchingBlockIds(
                        block -> block.isRDD() && blocks.master().contains(block))
                .nonEmpty();
    }
}
