package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.fuzz.Snapshots;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerTaskStart;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.classic.Dataset;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch's joins are reduced over a layout on three executors, and give what Spark's own joins give. */
@Tag("slow")
@Timeout(300)
class ReducedJoinTest {
    private static final String RINGS = "SELECT a.id, b.id, c.payee " + Hops.RING;

    private static SparkSession cluster;

    private final SparkSession spark = cluster.newSession();

    @BeforeAll
    static void startExecutors() throws IOException {
        cluster = LocalSpark.cluster(3, 2, 1024, Map.of("spark.hypercube.shards", 7));
    }

    @AfterAll
    static void stopExecutors() {
        cluster.stop();
    }

    @BeforeEach
    void defineTables() {
        Hops.defineIn(spark);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT a.day, count(DISTINCT b.id), max(c.payee) $ GROUP BY 1",
                "SELECT a.id, rank() OVER (PARTITION BY b.day ORDER BY c.id) $"
            })
    void fewSurvivorsAreJoinedByOneTaskWithTheRestOfTheQuery(String query) throws Exception {
        var sql = query.replace("$", Hops.RING);
        assertEquals(1, reduced(sql).singleCells());
        var again = spark.sql(sql);
        assertEquals(
                1,
                tasksOf(again::collectAsList),
                () -> again.queryExecution().executedPlan().toString());
        var plan = again.queryExecution().executedPlan().toString();
        assertFalse(plan.replaceAll("(?s)== Initial Plan.*", "").contains("Exchange"), plan);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT a.id $ WHERE EXISTS (SELECT 1 FROM flags f WHERE f.account = a.src AND f.flag > a.day)",
                "SELECT a.id $ WHERE b.dst IN (SELECT account FROM flags)",
                "SELECT a.id $ WHERE NOT EXISTS (SELECT 1 FROM flags f WHERE f.account = a.src AND f.flag > 100)",
                "SELECT a.id $ WHERE NOT EXISTS (SELECT 1 FROM flags f WHERE f.account = a.src AND f.flag > b.id + c.day)",
                "SELECT a.id, f.flag $ LEFT JOIN flags f ON f.account = a.src AND f.flag % 3 > 0",
                "SELECT a.id $ LEFT JOIN flags f ON f.account = b.src WHERE f.flag IS NULL",
                "SELECT a.id $ WHERE c.day = 1 OR EXISTS (SELECT 1 FROM flags f WHERE f.account = a.src)",
                "SELECT a.id, f.flag $ LEFT JOIN flags f ON f.account = a.src ANTI JOIN hops h ON h.src = c.src AND h.day = 3"
            })
    void sparksOwnJoinsReadTheSurvivorsAroundASingleCell(String query) {
        assertEquals(1, reduced(query.replace("$", Hops.RING)).singleCells());
    }

    /** One null on the right leaves no row, although it has the key of no survivor. */
    @ParameterizedTest
    @ValueSource(strings = {"TRUE", "flag <> 2 AND flag <> 2002", "flag < 0"})
    void notInKeepsItsMeaningWithNulls(String filter) {
        var sql = """
                SELECT a.id, b.id FROM hops a JOIN hops b ON b.src = a.dst
                WHERE a.id %% 50 = 0 AND a.src NOT IN (SELECT account FROM flags WHERE %s)""".formatted(filter);
        var answer = Outcome.inABatch(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));
        assertEquals(filter.equals("TRUE"), answer.answer().rows().isEmpty());
        assertTrue(answer.reducedBlocks() == 1 || filter.equals("TRUE"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Q.payer = P.payee",
                "Q.src = P.dst AND Q.currency = P.currency",
                "Q.payer = P.payee AND Q.currency = P.currency",
                "Q.src <=> P.dst",
                "Q.payer <=> P.payee",
                "Q.src <=> P.dst AND Q.payer <=> P.payee"
            })
    void keysMayBeStringsOrSeveralColumnsOrNull(String hop) {
        var sql = "SELECT a.id, b.id, c.id FROM hops a, hops b, hops c WHERE a.id %% 50 = 0 AND %s AND %s AND %s"
                .formatted(
                        hop.replace("P.", "a.").replace("Q.", "b."),
                        hop.replace("P.", "b.").replace("Q.", "c."),
                        hop.replace("P.", "c.").replace("Q.", "a."));
        var outcome = reduced(sql);
        assertEquals(hop.contains("<=>"), outcome.answer().rows().contains("300 | 301 | 302"));
        assertTrue(outcome.report().shuffledRows() < Hops.ROWS / 10);
    }

    @ParameterizedTest
    @ValueSource(strings = {"slices", "cellMemory"})
    void manySurvivorsGoThroughAGrid(String setting) {
        spark.conf().set("spark.hypercube." + setting, setting.equals("slices") ? 2 : 5000);
        var outcome = reduced(RINGS);
        assertEquals(0, outcome.singleCells());
        assertTrue(outcome.report().shuffledRows() < Hops.ROWS / 10);
        reduced("SELECT a.id, f.flag " + Hops.RING + " LEFT JOIN flags f ON f.account = a.src");
    }

    /** The row on which the filter divides by zero is in a ring. */
    @Test
    void aFilterThatRaisesFailsItsOwnQueryAndNoOther() {
        var raising = RINGS + " WHERE 10 / (a.id - 150) > 0";
        Hypercube.expect(spark.sql(RINGS));
        var failure = assertThrows(Exception.class, () -> Outcome.inABatch(spark, raising));
        assertTrue(ExceptionUtils.getStackTrace(failure).contains("DIVIDE_BY_ZERO"), failure::toString);
        reduced(RINGS);
    }

    @Test
    void aGuardedFilterRaisesNothing() {
        reduced(RINGS + " WHERE b.day <> 0 AND 10 / b.day > 2");
    }

    @Test
    void aLayoutThatDoesNotFitDoesWithoutItsLeastUsedCopy() {
        var sql = "SELECT count(*) FROM hops a JOIN hops b ON b.src = a.dst JOIN flags f ON f.account = a.src";
        spark.conf().set("spark.hypercube.eager", true);
        var whole = Outcome.inABatch(spark, sql);
        Hops.defineIn(spark);
        long bytes = whole.report().reduction().layout().orElseThrow().memoryBytes();
        spark.conf().set("spark.hypercube.layoutMemory", 1);
        spark.conf().set("spark.hypercube.layoutScratch", bytes / 3 * 9 / 10);
        var trimmed = Outcome.inABatch(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));
        assertEquals(whole.report().layoutRows() - Hops.ROWS, trimmed.report().layoutRows());
    }

    @Test
    void theChecksumsOfALayoutCountAgainstItsScratchSpace() {
        var sql = "SELECT count(*) FROM hops a JOIN hops b ON b.src = a.dst JOIN flags f ON f.account = a.src";
        spark.conf().set("spark.hypercube.eager", true);
        var whole = Outcome.inABatch(spark, sql);
        Hops.defineIn(spark);
        long bytes = whole.report().reduction().layout().orElseThrow().memoryBytes();
        spark.conf().set("spark.hypercube.layoutMemory", 1);
        spark.conf().set("spark.hypercube.layoutScratch", bytes / 3 * 12 / 10);
        var trimmed = Outcome.inABatch(spark, sql).report().reduction().layout();
        assertTrue(trimmed.orElseThrow().memoryBytes() < bytes);
    }

    @Test
    void aTableThatIsTooLargeForALayoutStillGetsItsAnswers() {
        spark.conf().set("spark.hypercube.layoutScratch", 1L << 30);
        // The sample is of the first of the rows, whose memos suggest gigabytes.
        var rows =
                spark.sql("SELECT id, if(id < 2, repeat(CAST(id AS STRING), 2000000), '') AS memo FROM range(100000)");
        Snapshots.hold(rows, 1).createOrReplaceTempView("wide");
        var outcome =
                Outcome.inABatch(spark, "SELECT sum(length(a.memo || b.memo)) FROM wide a JOIN wide b USING (id)");
        outcome.assertAnswer(new Answer(List.of("8000000")));
        assertEquals(0, outcome.report().layoutRows());
        var plan = outcome.report().estimate().text();
        assertTrue(plan.contains("can be spared"), plan);
    }

    @Test
    void aLoneQueryUsesALayoutButNeverWaitsForOne() {
        var analyst = cluster.newSession();
        Dataset.ofRows(
                        (org.apache.spark.sql.classic.SparkSession) analyst,
                        spark.table("hops").queryExecution().analyzed())
                .createOrReplaceTempView("hops");
        var lone = RINGS + " WHERE c.day > 2";
        var before = Outcome.of(analyst, lone);
        assertEquals(0, before.reducedBlocks());
        assertEquals(0, before.report().layoutRows());
        assertEquals(2 * Hops.ROWS, reduced(RINGS).report().layoutRows());
        var after = Outcome.of(analyst, lone).assertAnswer(before.answer());
        assertEquals(1, after.singleCells());
        assertEquals(0, after.report().layoutRows());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void aDatasetMayBeRunAgainAndCached(int slices) {
        spark.conf().set("spark.hypercube.slices", slices);
        var expected = Outcome.pairwise(spark, RINGS);
        var rings = spark.sql(RINGS);
        Hypercube.expect(rings);
        assertEquals(1, Outcome.of(spark, () -> rings).assertAnswer(expected).reducedBlocks());
        for (int run = 0; run < 3; run++) {
            try (var scope = Hypercube.scope(spark)) {
                assertEquals(expected.sorted(), Answer.of(rings).sorted());
                assertEquals(expected.rows().size(), rings.javaRDD().count());
            }
        }
        var cached = spark.sql(RINGS).cache();
        try {
            for (int run = 0; run < 3; run++) {
                Outcome.of(spark, () -> cached.where("TRUE")).assertAnswer(expected);
                cached.sparkSession()
                        .sparkContext()
                        .getPersistentRDDs()
                        .values()
                        .foreach(rdd -> {
                            spark.sparkContext().env().blockManager().master().removeRdd(rdd.id(), true);
                            return null;
                        });
            }
        } finally {
            cached.unpersist();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSingleCellMayBeCheckpointed(boolean eagerly, @TempDir Path folder) {
        spark.sparkContext().setCheckpointDir(folder.toString());
        Hypercube.expect(spark.sql(RINGS));
        var outcome = Outcome.of(spark, () -> spark.sql(RINGS).checkpoint(eagerly));
        assertEquals(1, outcome.assertAnswer(Outcome.pairwise(spark, RINGS)).singleCells());
    }

    @Test
    void aDatasetOutlivesItsLayout() {
        var expected = Outcome.pairwise(spark, RINGS);
        var rings = spark.sql(RINGS);
        Hypercube.expect(rings);
        assertEquals(1, Outcome.of(spark, () -> rings).singleCells());
        for (int version = 0; version < 3; version++) {
            Hops.defineIn(spark);
            assertTrue(reduced(RINGS).report().layoutRows() > 0);
        }
        assertEquals(expected.sorted(), Answer.of(rings).sorted());
    }

    @Test
    void withoutReductionTheBatchRunsThePureCube() {
        spark.conf().set("spark.hypercube.reduce", false);
        var outcome = Outcome.inABatch(spark, RINGS).assertAnswer(Outcome.pairwise(spark, RINGS));
        assertEquals(0, outcome.reducedBlocks());
        assertEquals(0, outcome.report().layoutRows());
    }

    private Outcome reduced(String sql) {
        var outcome = Outcome.inABatch(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));
        var plan = outcome.report().estimate().text();
        assertFalse(outcome.answer().rows().isEmpty());
        assertEquals(1, outcome.reducedBlocks(), plan);
        assertEquals(1, outcome.rounds(), plan);
        assertTrue(outcome.accuracy() <= 1.1, plan);
        return outcome;
    }

    private int tasksOf(Runnable action) throws Exception {
        var tasks = new AtomicInteger();
        var counter = new SparkListener() {
            @Override
            public void onTaskStart(SparkListenerTaskStart start) {
                tasks.incrementAndGet();
            }
        };
        var bus = spark.sparkContext().listenerBus();
        bus.waitUntilEmpty();
        spark.sparkContext().addSparkListener(counter);
        try {
            action.run();
            bus.waitUntilEmpty();
            return tasks.get();
        } finally {
            spark.sparkContext().removeSparkListener(counter);
        }
    }
}
