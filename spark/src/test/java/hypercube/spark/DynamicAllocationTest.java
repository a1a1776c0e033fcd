package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.spark.runtime.wide.Lanes;
import hypercube.spark.runtime.wide.WideJobs;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.apache.commons.lang3.function.Failable;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Spark releases the executors that it takes for idle. */
@Tag("slow")
@Timeout(300)
class DynamicAllocationTest {
    private static final int EXECUTORS = 3;
    private static final String TOTALS = "SELECT src, sum(%s) FROM hops WHERE day < 6 GROUP BY src";

    @Test
    void anExecutorIsNotIdleWhileItComputesInLanes(@TempDir Path signals) throws Exception {
        SparkSession spark = LocalSpark.cluster(
                EXECUTORS,
                2,
                1024,
                Map.of(
                        "spark.dynamicAllocation.enabled",
                        true,
                        "spark.dynamicAllocation.minExecutors",
                        EXECUTORS,
                        "spark.hypercube.shards",
                        12,
                        "spark.hypercube.eager",
                        true,
                        "spark.hypercube.slices",
                        1,
                        "spark.hypercube.stayRows",
                        0));
        try (spark) {
            SparkContext context = spark.sparkContext();
            var executors = new ExecutorProcesses(spark);
            executors.awaitGreeted(EXECUTORS);
            Hops.defineIn(spark);
            Hypercube.expect(spark.sql("SELECT * " + Hops.RING));
            Answer expected = Outcome.of(spark, TOTALS.formatted("id")).answer();

            var gate = new Tripwire(signals, Lanes.class, Tripwire.Effect.WAIT).defineIn(spark);
            var query = CompletableFuture.supplyAsync(
                    () -> WideJobs.allowing(context, () -> Outcome.of(spark, TOTALS.formatted("tripwire(id)"))),
                    work -> new Thread(work).start());
            try {
                Eventually.holds("a lane has begun", () -> gate.wasReached() || query.isDone());
                assertEquals(List.of(), idle(context, executors));
            } finally {
                gate.release();
            }
            query.get().assertAnswer(expected);
            Eventually.holds(
                    "all are idle again",
                    () -> Failable.get(() -> idle(context, executors)).size() == EXECUTORS);
        }
    }

    private static List<String> idle(SparkContext context, ExecutorProcesses executors) throws TimeoutException {
        context.listenerBus().waitUntilEmpty(120_000);
        return executors.ids().stream()
                .filter(context.executorAllocationManager().get().executorMonitor()::isExecutorIdle)
                .toList();
    }
}
