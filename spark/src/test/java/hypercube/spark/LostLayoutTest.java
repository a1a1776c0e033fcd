package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.join.LocalJoin;
import hypercube.core.layout.LayoutBuilder;
import hypercube.core.reduce.SemiJoinReducer;
import hypercube.core.report.QueryEstimate;
import hypercube.spark.fuzz.Snapshots;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.apache.spark.executor.Executor;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An executor dies in each phase of a reduced join, which is reduced all the same and keeps to its estimate. */
@Tag("slow")
@Timeout(300)
class LostLayoutTest {
    private static final int EXECUTORS = 3;

    /** The anti join keeps more rows if its right side loses some, where the ring would keep fewer. */
    private static final String RINGS = "SELECT a.id, b.id, c.payee " + Hops.RING
            + " WHERE NOT EXISTS (SELECT 1 FROM flags f WHERE f.account = a.src AND f.flag <> b.id)";

    private static SparkSession cluster;

    @TempDir
    Path signals;

    private final SparkSession spark = cluster.newSession();
    private final ExecutorProcesses executors = new ExecutorProcesses(cluster);
    private Answer expected;
    private Set<String> before;

    @BeforeAll
    static void startExecutors() throws IOException {
        cluster = LocalSpark.cluster(EXECUTORS, 2, 1024, Map.of("spark.hypercube.shards", 7));
    }

    @AfterAll
    static void stopExecutors() {
        cluster.stop();
    }

    @BeforeEach
    void awaitExecutors() throws Exception {
        executors.awaitGreeted(EXECUTORS);
        Hops.defineIn(spark);
        expected = Outcome.pairwise(spark, RINGS);
        before = executors.ids();
    }

    @Test
    void whileTheLayoutIsBuilt() throws Exception {
        var scan = new Tripwire(signals, LayoutBuilder.class, Tripwire.Effect.CRASH);
        Snapshots.hold(Hops.rows(spark), Hops.SPLITS, scan).createOrReplaceTempView("hops");
        survives(RINGS, estimate -> assertTrue(scan.wasReached()));
    }

    @Test
    void aBuildingThatBreaksOffIsCounted() throws Exception {
        var scan = new Tripwire(signals, LayoutBuilder.class, Tripwire.Effect.CRASH);
        Snapshots.hold(Hops.rows(spark), Hops.SPLITS, scan).createOrReplaceTempView("hops");
        var report = survives(RINGS, estimate -> assertTrue(scan.wasReached())).report();
        long ofOneBuilding = report.reduction().layout().orElseThrow().rows() / 2;
        assertTrue(report.layoutRows() > ofOneBuilding, "Only the whole building was counted");
        assertEquals(2 * ofOneBuilding, report.layoutRows(), "One loss costs one building");
    }

    @Test
    void inAPass() throws Exception {
        var pass = new Tripwire(signals, SemiJoinReducer.class, Tripwire.Effect.CRASH).defineIn(spark);
        survives(RINGS + " AND tripwire(b.id) >= 0", estimate -> assertTrue(pass.wasReached()));
    }

    /** A grid has read the survivors by the time of its estimate, and loses their tiles instead. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void betweenTheEstimateAndTheFetch(boolean inOneCell) throws Exception {
        chooseWay(inOneCell);
        var isKilled = new AtomicBoolean();
        var outcome = survives(RINGS, estimate -> {
            if (!isKilled.getAndSet(true)) assertTrue(executors.kill(Collections.min(before)));
        });
        assertEquals(inOneCell ? 1 : 0, outcome.singleCells());
        var events = outcome.report().blocks().get(0).events().toString();
        assertTrue(!inOneCell || events.contains("reduced again"), events);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void inTheRound(boolean inOneCell) throws Exception {
        chooseWay(inOneCell);
        var join = new Tripwire(signals, LocalJoin.class, Tripwire.Effect.CRASH).defineIn(spark);
        var outcome = survives(
                RINGS.replace(" WHERE NOT", " AND tripwire(xxhash64(a.id, b.id)) <> 0 WHERE NOT"),
                estimate -> assertFalse(join.wasReached()));
        assertTrue(join.wasReached());
        assertEquals(inOneCell ? 1 : 0, outcome.singleCells());
    }

    /** The rows of its LIMIT are read again from their second copies. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void underAQueryThatHasLaidOutATableOfItsOwn(boolean inAPass) throws Exception {
        var pass = new Tripwire(signals, SemiJoinReducer.class, Tripwire.Effect.CRASH).defineIn(spark);
        var sql = ComputedTablesTest.RING_OF_THE_FIRST + (inAPass ? " AND tripwire(b.src) >= 0" : "");
        expected = Outcome.pairwise(spark, ComputedTablesTest.RING_OF_THE_FIRST);
        chooseWay(true);
        var isKilled = new AtomicBoolean(inAPass);
        var outcome = survives(sql, estimate -> {
            // The query's first estimate comes before its table is laid out, and the block's after the passes.
            if (estimate.blocks().isEmpty()) return;
            assertEquals(inAPass, pass.wasReached());
            if (!isKilled.getAndSet(true)) assertTrue(executors.kill(Collections.min(before)));
        });
        assertEquals(1, ComputedTablesTest.tablesIn(outcome.report().estimate()));
        var events = outcome.report().blocks().get(0).events().toString();
        assertTrue(inAPass || events.contains("reduced again"), events);
    }

    /**
     * The second reduction must keep just the same rows, by the same fact, further key and seek. A rate for each account is
     * looked up in the shards, and passed to the twins.
     */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"currency | true", "currency | a.src IN (3, 5, 8, 13, 21)", "src | true"})
    void underAQueryThatFactsHaveThinned(String rateKey, String seek) throws Exception {
        var payments = spark.sql("""
                SELECT id, id % 500 AS src, CAST(pmod(hash(id), 500) AS BIGINT) AS dst, 'C' || id % 7 AS currency,
                  pmod(hash(id, 1), 1000) AS amount FROM range(30000)""");
        Snapshots.hold(payments, 4).createOrReplaceTempView("payments");
        var rates = rateKey.equals("src")
                ? "SELECT id AS src, id % 6 + 1 AS rate FROM range(490)"
                : "SELECT 'C' || id AS currency, id + 1 AS rate FROM range(6)";
        Snapshots.hold(spark.sql(rates), 1).createOrReplaceTempView("rates");
        Hypercube.expect(spark.sql("SELECT a.id FROM payments a JOIN payments b ON b.src = a.dst"));
        var sql = """
                WITH hop AS (SELECT p.*, amount * rate AS usd FROM payments p JOIN rates USING (%s))
                SELECT a.id, b.id FROM hop a JOIN hop b
                ON b.src = a.dst AND b.currency = a.currency AND b.usd BETWEEN a.usd * 0.98 AND a.usd WHERE %s""".formatted(rateKey, seek);
        expected = Outcome.pairwise(spark, sql);
        chooseWay(true);
        var isKilled = new AtomicBoolean();
        var outcome = survives(sql, estimate -> {
            if (!isKilled.getAndSet(true)) assertTrue(executors.kill(Collections.min(before)));
        });
        var plan = outcome.report().estimate().text();
        assertTrue(plan.contains("kept as facts"), plan);
        var events = outcome.report().blocks().get(0).events().toString();
        assertTrue(events.contains("reduced again"), events + plan);
    }

    @Test
    void betweenTwoQueries() throws Exception {
        Outcome.inABatch(spark, RINGS).assertAnswer(expected);
        assertTrue(executors.kill(Collections.min(before)));
        assertTrue(survives(RINGS, estimate -> {}).report().layoutRows() > 0);
    }

    @Test
    void whileTheLargestInputStaysInPlace() throws Exception {
        spark.conf().set("spark.hypercube.stayRows", 1000);
        String sql = BroadcastJoinsTest.TABLES + BroadcastJoinsTest.STAR;
        var answer = Outcome.pairwise(spark, sql);
        var join = new Tripwire(signals, Executor.class, Tripwire.Effect.CRASH).defineIn(spark);
        var outcome =
                Outcome.of(spark, sql + " WHERE tripwire(s.id + town) >= 0").assertAnswer(answer);
        assertTrue(join.wasReached());
        assertTrue(BroadcastJoinsTest.stays(outcome));
        assertEquals(64 * (1 + EXECUTORS), outcome.report().estimate().blockRows());
        assertTrue(outcome.accuracy() <= 1.5, outcome.report().shuffledRows() + " rows");
    }

    /** The heavy keys' rows come from every executor, and the others are read where they lie. */
    @Test
    void whileGroupsAreAddedUpInPlace() throws Exception {
        GroupsInPlaceTest.SETTINGS.forEach((name, value) -> spark.conf().set(name, value.toString()));
        GroupsInPlaceTest.defineIn(spark);
        String sql = "SELECT payer, date(at), sum(amount), max(hash(payee)) FROM " + GroupsInPlaceTest.BOTH
                + " GROUP BY 1, 2 HAVING count(DISTINCT payee) >= 2";
        var answer = Outcome.pairwise(spark, sql);
        Outcome.of(spark, sql).assertAnswer(answer);
        var group = new Tripwire(signals, Executor.class, Tripwire.Effect.CRASH).defineIn(spark);
        var outcome = Outcome.of(spark, sql.replace("hash(payee)", "tripwire(CAST(hash(payee) AS BIGINT))"));
        assertTrue(group.wasReached());
        assertTrue(outcome.assertAnswer(answer).report().layoutRows() > 0);
    }

    /** No executor is lost here. Each account pays twice, but the payees' partitions bring in single payments. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anErrorFromAPartOfAGroupCostsNeitherTheReserveNorTheEstimate(boolean inOneCell) {
        chooseWay(inOneCell);
        Snapshots.hold(spark.sql("SELECT id, id DIV 2 AS src, id % 401 AS dst FROM range(2000)"), 2)
                .createOrReplaceTempView("pay");
        var sql = """
                SELECT * FROM pay a JOIN (
                    SELECT *, 1 / (count(*) OVER (PARTITION BY src) - 1) AS share
                    FROM (SELECT *, count(*) OVER (PARTITION BY dst) AS receipts FROM pay) WHERE receipts > 0) b
                ON b.src = a.dst WHERE a.id = 7""";
        var outcome = Outcome.inABatch(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));
        var plan = outcome.report().estimate().text();
        assertEquals(2000, outcome.report().estimate().scans().get(1).rows(), plan);
        assertEquals(1, outcome.report().estimate().blocks().size(), plan);
        assertTrue(outcome.accuracy() <= 1.1, outcome.report().shuffledRows() + " rows after " + plan);
    }

    private void chooseWay(boolean inOneCell) {
        spark.conf().set("spark.hypercube.eager", true);
        spark.conf().set("spark.hypercube.workers", inOneCell ? 0 : 12);
    }

    private Outcome survives(String sql, Consumer<QueryEstimate> onEstimate) throws Exception {
        Hypercube.expect(spark.sql(sql));
        Outcome outcome;
        try (var watch = Hypercube.watch(spark, onEstimate)) {
            outcome = new Outcome(Answer.of(spark.sql(sql)), watch.report());
        }
        Eventually.holds("an executor has died", () -> !executors.ids().containsAll(before));
        var plan = outcome.report().estimate().text();
        outcome.assertAnswer(expected);
        assertEquals(1, outcome.reducedBlocks(), plan);
        assertTrue(outcome.accuracy() <= 1.5, outcome.report().shuffledRows() + " rows after " + plan);
        return outcome;
    }
}
