package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertFalse;

import hypercube.spark.fuzz.Snapshots;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.commons.lang3.ThreadUtils;
import org.apache.spark.sql.execution.SubqueryExec$;
import org.apache.spark.sql.execution.exchange.BroadcastExchangeExec$;
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec$;
import org.apache.spark.sql.hypercube.SparkSchedulerState;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import scala.concurrent.ExecutionContext;
import scala.concurrent.impl.ExecutionContextImpl;

/**
 * A query ends although other queries hold all but one thread of one of Spark's bounded pools. Otherwise enough queries
 * like it would hold every thread, each waiting for one more.
 */
@Tag("slow")
@Timeout(300)
class ThreadPoolsTest {
    /** Spark polls for nothing here, so a pool that is still for this long while no job runs stays so. */
    private static final int STILL_POLLS = 50;

    enum Pool {
        SUBQUERIES(
                SubqueryExec$.MODULE$::executionContext,
                "SELECT count(*) FROM t WHERE id > (SELECT avg(id) FROM t WHERE src > (SELECT avg(dst) FROM t))"),
        BROADCASTS(BroadcastExchangeExec$.MODULE$::executionContext, """
            SELECT count(*) FROM t WHERE id NOT IN (
              SELECT a.id FROM (SELECT * FROM t WHERE src NOT IN (SELECT dst FROM t WHERE id < 9)) a JOIN t b ON a.dst = b.id)"""),
        EXCHANGES(
                ShuffleExchangeExec$.MODULE$::executionContext,
                "SELECT count(*) FROM (SELECT src, count(*) FROM t GROUP BY src) a JOIN t b ON a.src = b.dst");

        private final Supplier<ExecutionContext> context;
        private final String nestedQuery;

        Pool(Supplier<ExecutionContext> context, String nestedQuery) {
            this.context = context;
            this.nestedQuery = nestedQuery;
        }
    }

    @ParameterizedTest
    @EnumSource
    void noThreadWaitsForWorkThatNeedsItsOwnPool(Pool pool) throws Exception {
        var spark = LocalSpark.session();
        Snapshots.define(
                spark, "t", "SELECT id, nullif(id * 7 % 100, -1) AS src, id * 13 % 100 AS dst FROM range(500)");
        // This also has Spark make the pool, by the session's settings.
        var expected = Outcome.of(spark, pool.nestedQuery).answer();
        var threads = (ThreadPoolExecutor) ((ExecutionContextImpl) pool.context.get()).executor();

        var others = new CompletableFuture<Void>();
        var query = new FutureTask<>(() -> Outcome.of(spark, pool.nestedQuery));
        boolean isStuck;
        try {
            IntStream.range(1, threads.getMaximumPoolSize()).forEach(other -> threads.execute(others::join));
            new Thread(query).start();
            isStuck = getsStuck(query, threads, new SparkSchedulerState(spark.sparkContext()));
        } finally {
            others.complete(null);
        }

        query.get().assertAnswer(expected);
        assertFalse(isStuck, "A thread waits for its own pool");
    }

    private static boolean getsStuck(FutureTask<?> query, ThreadPoolExecutor threads, SparkSchedulerState scheduler)
            throws InterruptedException {
        for (int still = 0; !query.isDone(); Thread.sleep(20)) {
            boolean isStill = !threads.getQueue().isEmpty() && scheduler.runningTasks() == 0 && !anyPoolThreadRuns();
            still = isStill ? still + 1 : 0;
            if (still == STILL_POLLS) return true;
        }
        return false;
    }

    private static boolean anyPoolThreadRuns() {
        return ThreadUtils.getAllThreads().stream()
                .filter(thread -> thread.getName().matches("(subquery|broadcast-exchange|shuffle-exchange)-\\d+"))
                .anyMatch(thread -> thread.getState() == Thread.State.RUNNABLE);
    }
}
