package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.report.QueryEstimate;
import hypercube.spark.fuzz.Snapshots;
import hypercube.spark.runtime.DriverRuntime;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.storage.RDDBlockId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import scala.jdk.javaapi.CollectionConverters;

/** What a query computes once is laid out as a table, and its readers are reduced against it. */
@Tag("slow")
@Timeout(300)
class ComputedTablesTest {
    /** Its sums are decimals that are too wide for a word. */
    private static final String PAIRS = """
            WITH pairs AS (
              SELECT src, dst, min(id) AS id, max(day) AS day, sum(CAST(id AS DECIMAL(14, 2))) AS total
              FROM hops GROUP BY src, dst)
            """;

    private static final String RING_OF_PAIRS = PAIRS + """
            SELECT a.id, b.total, c.day FROM pairs a
            JOIN pairs b ON b.src = a.dst AND b.total BETWEEN a.total AND a.total * 1.01
            JOIN pairs c ON c.src = b.dst AND c.dst = a.src AND c.day > b.day""";

    /** Its first hop is stored and laid out. */
    static final String RING_OF_THE_FIRST = """
            SELECT a.id, b.id AS next, c.day FROM (SELECT * FROM hops ORDER BY id LIMIT 3000) a
            JOIN hops b ON b.src = a.dst JOIN hops c ON c.src = b.dst AND c.dst = a.src AND c.day > b.day""";

    private static final String TRACE = """
            WITH
              one AS (SELECT payer, payee, min(day) AS day FROM hops WHERE id % 50 = 0 GROUP BY 1, 2),
              two AS (SELECT f.payer, h.payee, min(h.day) AS day
                FROM one f JOIN hops h ON h.payer = f.payee AND h.day > f.day GROUP BY 1, 2),
              three AS (SELECT f.payer, h.payee, min(h.day) AS day
                FROM two f JOIN hops h ON h.payer = f.payee AND h.day > f.day GROUP BY 1, 2)
            SELECT * FROM two UNION ALL SELECT * FROM three""";

    private final SparkSession spark = LocalSpark.session(Map.of("spark.hypercube.shards", 5));

    @BeforeEach
    void defineTables() {
        Hops.defineIn(spark);
    }

    @Test
    void theFirstRowsByAUniqueKeyAreComputedAgain() {
        assertOutlivesBothCopies(RING_OF_THE_FIRST);
    }

    @Test
    void itsRowsAreStoredTwiceAndThinTheirNeighbours() {
        var outcome = withTables(1, RING_OF_THE_FIRST);
        assertTrue(outcome.report().shuffledRows() < Hops.ROWS, outcome.report().estimate()::text);
        assertTrue(outcome.report().otherRows() >= 2 * 2999, "its two copies are reported");
    }

    @ParameterizedTest
    @ValueSource(strings = {RING_OF_PAIRS, TRACE})
    void groupsThatAJoinComparesAreLaidOutUnlessTheyAreFew(String sql) {
        withTables(0, sql);
        spark.conf().set("spark.hypercube.eager", true);
        withTables(sql.equals(TRACE) ? 2 : 1, sql);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(SELECT account FROM flags ORDER BY flag DESC LIMIT 100) s",
                "(SELECT a.src AS account, b.src FROM hops a JOIN hops b ON b.src = a.dst ORDER BY a.id LIMIT 50) s",
                "(VALUES (3), (3), (NULL), (7000), (-1)) s(account)",
                "range(0, 900, 9) s(account)"
            })
    void aSmallInputThatNoReductionSeesIntoIsLaidOut(String suspects) {
        var outcome = withTables(
                1,
                "SELECT a.id, b.id FROM " + suspects
                        + " JOIN hops a ON a.src = s.account JOIN hops b ON b.src = a.dst");
        var blocks = outcome.report().blocks();
        assertTrue(blocks.get(blocks.size() - 1).rows() <= 300, outcome.report().estimate()::text);
    }

    /** The stored branch has no copy by day or currency, so such copies of the other would only displace the ring's keys. */
    @Test
    void aUnionsBranchIsCopiedOnlyByKeysThatTheOtherBranchesHave() {
        Snapshots.hold(spark.sql("SELECT CAST(id AS INT) AS day FROM range(7)"), 1)
                .createOrReplaceTempView("days");
        Snapshots.hold(spark.sql("SELECT CAST(id AS INT) AS currency FROM range(2)"), 1)
                .createOrReplaceTempView("currencies");
        var outcome = withTables(1, """
            WITH early AS (SELECT id, src, dst, day, currency FROM hops ORDER BY id LIMIT 3000),
              known AS (
                SELECT h.* FROM (SELECT * FROM early UNION ALL SELECT id, src, dst, day, currency FROM hops WHERE id >= 3000) h
                JOIN days d ON d.day = h.day JOIN currencies c ON c.currency = h.currency)
            SELECT a.id, b.id AS next FROM known a JOIN known b ON b.src = a.dst AND b.id < a.id AND b.day > a.day
            JOIN known c ON c.src = b.dst""");
        assertTrue(outcome.report().shuffledRows() < Hops.ROWS, outcome.report().estimate()::text);
    }

    @Test
    void aListOfValuesIsReadAgainWhenBothCopiesAreLost() {
        assertOutlivesBothCopies("""
            SELECT a.id, b.id FROM (VALUES (3), (7000)) s(account)
            JOIN hops a ON a.src = s.account JOIN hops b ON b.src = a.dst""");
    }

    @ParameterizedTest
    @ValueSource(strings = {RING_OF_PAIRS, TRACE})
    void aStageThatMakesNoChoiceIsComputedAgain(String sql) {
        spark.conf().set("spark.hypercube.eager", true);
        assertOutlivesBothCopies(sql.replace("SELECT * FROM two UNION ALL ", ""));
    }

    @Test
    void soIsOneThatIsReadWithoutAJoin() {
        spark.conf().set("spark.hypercube.eager", true);
        assertOutlivesBothCopies(TRACE);
    }

    /** Its stored rows and the layout go once the query has been reduced, as they do when two executors are lost. */
    private void assertOutlivesBothCopies(String sql) {
        var calm = Outcome.inABatch(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));
        var expected = calm.answer();
        int tables = tablesIn(calm.report().estimate());
        assertTrue(tables > 0, calm.report().estimate()::text);
        var blocks = spark.sparkContext().env().blockManager();
        int firstRdd = spark.sparkContext().newRddId();
        var hasStruck = new AtomicBoolean();
        try (var watch = Hypercube.watch(spark, estimate -> {
            if (tablesIn(estimate) < tables || hasStruck.getAndSet(true)) return;
            var stored = blocks.getMatchingBlockIds(block -> block instanceof RDDBlockId id && id.rddId() > firstRdd);
            assertTrue(stored.nonEmpty(), "Nothing was stored");
            CollectionConverters.asJava(stored).forEach(block -> blocks.removeBlock(block, true));
            BatchLayouts.lose(spark);
        })) {
            var answer = assertDoesNotThrow(() -> Answer.of(spark.sql(sql)));
            assertTrue(hasStruck.get());
            assertEquals(expected.sorted(), answer.sorted());
        }
    }

    @Test
    void aBlockBesideItIsEstimatedOnceAndAsItIsReduced() {
        var outcome = withTables(1, RING_OF_THE_FIRST + " UNION ALL SELECT a.id, b.id, c.day " + Hops.RING);
        assertEquals(
                2, outcome.report().estimate().blocks().size(), outcome.report().estimate()::text);
        assertEquals(1, outcome.accuracy());
    }

    @Test
    void aReaderOfFewGroupsDoesNotPayForThemAll() {
        withTables(0, RING_OF_PAIRS + " WHERE a.src BETWEEN 3000 AND 3030");
    }

    /** No reader wants the group that raises the error, and the last sum is too large for a word. */
    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "sum(10 / (src - 9)); a.x <= b.x + 1 AND a.src > 20 AND b.src > 20",
                "sum(src - 9); a.x < b.x AND 10 / a.x > 0 AND a.src > 20",
                "sum(CAST(id AS DECIMAL(28, 2)) * 100000000000000); a.x < b.x"
            })
    void aGroupRaisesNoErrorThatTheQueryWouldNot(String value, String condition) {
        spark.conf().set("spark.hypercube.eager", true);
        var sql = """
                WITH g AS (SELECT src, dst, max(day) AS day, %s AS x FROM hops GROUP BY 1, 2)
                SELECT a.src, b.day FROM g a JOIN g b ON b.src = a.dst AND b.day > a.day WHERE %s""".formatted(value, condition);
        var outcome = Outcome.inABatch(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));
        assertFalse(outcome.answer().rows().isEmpty());
    }

    @Test
    void aColumnThatNoReaderWantsIsNotComputed() {
        withTables(0, RING_OF_PAIRS.replace("AS day,", "AS day, count(*) / count_if(day > 2) AS ratio,"));
    }

    @Test
    void butItRaisesThoseThatTheQueryWould() {
        var failure = assertThrows(
                Exception.class,
                () -> Outcome.inABatch(spark, RING_OF_PAIRS.replace("max(day)", "max(day / (id - 4))")));
        assertTrue(ExceptionUtils.getStackTrace(failure).contains("DIVIDE_BY_ZERO"), failure::toString);
    }

    @Test
    void theQueryKeepsItsOrderAndOneClock() {
        var sql = RING_OF_PAIRS.replace("max(day) AS day", "max(day) AS day, max(now()) AS at")
                + " WHERE a.at = now() ORDER BY a.id DESC LIMIT 20";
        assertEquals(Outcome.pairwise(spark, sql), withTables(0, sql).answer());
    }

    @Test
    void aQueryThatIsWrittenLeavesNothingBehind(@TempDir Path folder) throws Exception {
        Outcome.inABatch(spark, "SELECT count(*) FROM hops a JOIN hops b ON b.src = a.dst");
        var runtime = DriverRuntime.of(spark.sparkContext());
        var memory = runtime.memoryForCells();
        var blocks = spark.sparkContext().env().blockManager();
        var before = blocks.getMatchingBlockIds(id -> id.isRDD()).toSet();
        var out = folder.resolve("rings").toString();
        try (var scope = Hypercube.scope(spark);
                var watch = Hypercube.watch(spark, estimate -> {})) {
            spark.sql(RING_OF_THE_FIRST).write().partitionBy("day").parquet(out);
            assertEquals(1, tablesIn(watch.report().estimate()));
            assertNotEquals(memory, runtime.memoryForCells(), "the table's memory is accounted");
        }
        Eventually.holds("the table is dropped", () -> memory.equals(runtime.memoryForCells()));
        Eventually.holds(
                "its rows are deleted",
                () -> blocks.getMatchingBlockIds(id -> id.isRDD()).forall(before::contains));
        assertEquals(
                Outcome.pairwise(spark, RING_OF_THE_FIRST).sorted(),
                Answer.of(spark.read().parquet(out)).sorted());
    }

    @Test
    void aCancelledQueryDropsItsTable() throws Exception {
        Outcome.inABatch(spark, "SELECT count(*) FROM hops a JOIN hops b ON b.src = a.dst");
        var context = spark.sparkContext();
        var runtime = DriverRuntime.of(context);
        var memory = runtime.memoryForCells();
        context.setJobGroup("rings", "", true);
        try (var scope = Hypercube.scope(spark);
                var watch = Hypercube.watch(spark, estimate -> {
                    // The query's first estimate comes before the table's rows move.
                    if (estimate.blocks().isEmpty()) return;
                    assertNotEquals(memory, runtime.memoryForCells(), "the table is there");
                    context.cancelJobGroup("rings");
                })) {
            var failure = assertThrows(
                    Exception.class, () -> spark.sql(RING_OF_THE_FIRST).collect());
            assertTrue(ExceptionUtils.getStackTrace(failure).contains("cancelled"), failure::toString);
            assertFalse(ExceptionUtils.getStackTrace(failure).contains("the table is there"));
        } finally {
            context.clearJobGroup();
        }
        Eventually.holds("the table is dropped", () -> memory.equals(runtime.memoryForCells()));
    }

    static int tablesIn(QueryEstimate estimate) {
        return estimate.blocks().stream()
                .mapToInt(block -> StringUtils.countMatches(block.notes().toString(), "computed rows are laid out"))
                .sum();
    }

    private Outcome withTables(int tables, String sql) {
        var outcome = Outcome.inABatch(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));
        assertFalse(outcome.answer().rows().isEmpty());
        assertEquals(
                tables, tablesIn(outcome.report().estimate()), outcome.report().estimate()::text);
        return outcome;
    }
}
