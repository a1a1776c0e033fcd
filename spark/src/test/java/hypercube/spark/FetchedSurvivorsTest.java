package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.report.QueryReport;
import hypercube.spark.exec.grid.JoinRdd;
import hypercube.spark.layout.reduction.SingleCellJoinRdd;
import hypercube.spark.layout.reduction.SurvivorRdd;
import hypercube.spark.query.QueryStatsRegistry;
import hypercube.spark.runtime.DriverRequest;
import hypercube.spark.runtime.TaskPlace;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.SparkEnv;
import org.apache.spark.SparkException;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.execution.SQLExecution;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import scala.Option;

/** Survivors that tasks fetch outside any block are held to the query's estimate too, whatever is lost. */
@Tag("slow")
@Timeout(300)
class FetchedSurvivorsTest {
    private static final int EXECUTORS = 3;
    private static final String LOOKUP =
            "SELECT a.id, f.flag FROM hops a LEFT JOIN flags f ON f.account = a.src WHERE a.id < 3000";
    private static final String PAIRS = "SELECT a.id, b.id FROM hops a JOIN hops b ON b.src = a.dst";

    private static SparkSession cluster;

    private final SparkSession spark = cluster.newSession();
    private final ExecutorProcesses executors = new ExecutorProcesses(cluster);

    @BeforeAll
    static void startExecutors() throws IOException {
        cluster = LocalSpark.cluster(
                EXECUTORS, 2, 1024, Map.of("spark.hypercube.shards", 6, "spark.deploy.maxExecutorRetries", -1));
    }

    @AfterAll
    static void stopExecutors() {
        cluster.stop();
    }

    @BeforeEach
    void awaitExecutors() throws Exception {
        executors.awaitGreeted(EXECUTORS);
        Hops.defineIn(spark);
    }

    /** An executor that is cut off has the task's output discarded, time and again. Then one that made it is lost. */
    @Test
    void lookedUpRowsOutliveOneLossHoweverOftenTheirOutputIsDiscarded() {
        int expected = Outcome.pairwise(spark, LOOKUP).rows().size();
        var report = run(LOOKUP, rows -> {
            String maker = executorOf(rows);
            for (int discarded = 0; discarded < 5; discarded++) assertEquals(expected, rows.count());
            kill(maker);
            for (int discarded = 0; discarded < 3; discarded++) assertEquals(expected, rows.count());
        });
        assertKept(report);
    }

    /** Whether a third fetch is affordable depends on how many of the rows lay with the first two readers. */
    @Test
    void lookedUpRowsKeepToTheEstimateAfterTwoLosses() {
        int expected = Outcome.pairwise(spark, LOOKUP).rows().size();
        var report = run(LOOKUP, rows -> {
            kill(executorOf(rows));
            kill(executorOf(rows));
            try {
                for (int discarded = 0; discarded < 3; discarded++) assertEquals(expected, rows.count());
            } catch (Exception failure) {
                assertExhaustion(failure);
            }
        });
        assertKept(report);
    }

    @Test
    void aTaskThatKeepsFailingFetchesThemOnlyWhileTheEstimatePaysForIt() {
        var report = run(LOOKUP, rows -> {
            var failure = assertThrows(
                    SparkException.class,
                    () -> rows.toJavaRDD().foreach(row -> {
                        throw new IllegalStateException("Try again");
                    }));
            assertTrue(failure.getMessage().contains("Try again"), failure::toString);
        });
        assertKept(report);
    }

    /**
     * The first executor is lost. While the second waits for the layout, Spark starts the cell's task once more, as it does if
     * another task of that stage has missed a shuffle.
     */
    @Test
    void aTaskThatIsStartedBesideTheCellsLastFetchIsSentToWaitForIt() {
        run(PAIRS, rows -> {
            var ledger = RepeatedLossesTest.find(SingleCellJoinRdd.class, rows).ledger();
            var report = QueryStatsRegistry.current(spark).get().report();
            long cellRows = report.blocks().get(0).cellRows().get(0);
            var living = executors.ids().stream().sorted().toList();
            var answers = Stream.of("lost", living.get(0), living.get(1))
                    .map(executor -> new DriverRequest.ChargeSurvivors(new TaskPlace(executor, -1), 0, cellRows, 0))
                    .map(ledger::answer)
                    .toList();
            assertEquals(List.of(true, true, false), answers);
        });
    }

    /** One task reads every shard, as those do that map lost splits again. The cells keep the rows that they still need. */
    @Test
    void aGridsSurvivorsAreFetchedOnlyWhileTheEstimatePaysForThem() {
        int expected = Outcome.pairwise(spark, PAIRS).rows().size();
        useAGrid();
        var report = run(PAIRS, rows -> {
            RepeatedLossesTest.find(JoinRdd.class, rows);
            RDD<?> survivors = RepeatedLossesTest.find(SurvivorRdd.class, rows);
            var inOneTask = survivors.toJavaRDD().coalesce(1);
            inOneTask.count();
            assertExhaustion(assertThrows(SparkException.class, () -> {
                for (int lost = 0; lost < 20; lost++) inOneTask.count();
            }));
            assertEquals(expected, rows.count());
        });
        assertKept(report);
    }

    @Test
    void aGridOverSurvivorsOutlivesOneLoss() {
        var expected = Outcome.pairwise(spark, PAIRS);
        useAGrid();
        Hypercube.expect(spark.sql(PAIRS));
        var first = FirstEstimate.of(spark, PAIRS, () -> kill(Collections.min(executors.ids())));
        first.outcome().assertAnswer(expected);
        first.assertKept();
    }

    private void useAGrid() {
        spark.conf().set("spark.hypercube.eager", true);
        spark.conf().set("spark.hypercube.workers", 6);
        spark.conf().set("spark.hypercube.cellMemory", 100_000);
    }

    /** Each job over the rows is a part of the same query, as when Spark makes a lost output again. */
    private QueryReport run(String sql, Consumer<RDD<InternalRow>> jobs) {
        Hypercube.expect(spark.sql(sql));
        try (var query = Hypercube.scope(spark);
                var watch = Hypercube.watch(spark, estimate -> {})) {
            var execution = spark.sql(sql).queryExecution();
            SQLExecution.withNewExecutionId(execution, Option.empty(), () -> {
                jobs.accept(execution.toRdd());
                return null;
            });
            return watch.report();
        }
    }

    private void kill(String executor) {
        assertTrue(executors.kill(executor), "The fault struck");
        assertDoesNotThrow(
                () -> Eventually.holds("it is gone", () -> !executors.ids().contains(executor)));
    }

    /** Computes the only partition, and says where. */
    private static String executorOf(RDD<InternalRow> rows) {
        return rows.toJavaRDD()
                .mapPartitions(all -> {
                    all.forEachRemaining(row -> {});
                    return List.of(SparkEnv.get().executorId()).iterator();
                })
                .first();
    }

    private static void assertExhaustion(Exception failure) {
        assertTrue(ExceptionUtils.getStackTrace(failure).contains("RetryBudgetExhausted"), failure::toString);
    }

    private static void assertKept(QueryReport report) {
        assertTrue(report.otherRows() > 0, "Survivors were fetched");
        new FirstEstimate(report.estimate().rows(), 0, new Outcome(null, report)).assertKept();
    }
}
