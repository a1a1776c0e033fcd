package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerTaskStart;
import org.apache.spark.sql.hypercube.SparkSchedulerState;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import scala.collection.immutable.Set$;

/** Each of two fair pools has one executor's slot, and only has tasks that want the other's. */
@Tag("slow")
@Timeout(300)
class DecliningPoolsTest {
    private static final int JOBS = 25;

    @Test
    void theyChangePlaces(@TempDir Path signals) throws Exception {
        try (var cluster = LocalSpark.cluster(2, 1, 1024, Map.of("spark.scheduler.mode", "FAIR"))) {
            var context = JavaSparkContext.fromSparkContext(cluster.sparkContext());
            var scheduler = new SparkSchedulerState(cluster.sparkContext());
            Eventually.holds("both have come", () -> scheduler.executors().size() == 2);
            Map<Integer, String> firstExecutors = new ConcurrentHashMap<>();
            String folder = signals.toString();
            cluster.sparkContext().addSparkListener(new SparkListener() {
                @Override
                public void onTaskStart(SparkListenerTaskStart start) {
                    firstExecutors.putIfAbsent(start.stageId(), start.taskInfo().executorId());
                    if (start.stageId() >= 2) {
                        scheduler.holdBack(start.taskInfo().taskId(), Set$.MODULE$.empty());
                        gate(folder, start.taskInfo().taskId()).release();
                    }
                }
            });

            for (int pool = 0; pool < 2; pool++) {
                int stage = pool;
                context.setLocalProperty("spark.scheduler.pool", "pool " + pool);
                context.parallelize(List.of(0), 1)
                        .foreachAsync(any -> gate(folder, -1).run());
                Eventually.holds("the pool has a slot", () -> firstExecutors.containsKey(stage));
            }
            List<Future<?>> jobs = new ArrayList<>();
            for (int job = 0; job < 2 * JOBS; job++) {
                String unwanted = firstExecutors.get(job % 2);
                context.setLocalProperty("spark.scheduler.pool", "pool " + job % 2);
                jobs.add(context.parallelize(List.of(0), 1).foreachAsync(any -> {
                    gate(folder, TaskContext.get().taskAttemptId()).run();
                    if (SparkEnv.get().executorId().equals(unwanted)) SparkSchedulerState.decline(TaskContext.get());
                }));
            }
            Eventually.holds("all wait", () -> context.statusTracker().getActiveStageIds().length == 2 + 2 * JOBS);
            gate(folder, -1).release();
            for (Future<?> job : jobs) {
                job.get(60, TimeUnit.SECONDS);
            }
            assertEquals(2 + 2 * JOBS, firstExecutors.size());
        }
    }

    /** A task waits at its own until it has been held back, as a join's task does for the driver's answer. */
    private static Tripwire gate(String folder, long task) {
        Path own = Path.of(folder, "task " + task);
        own.toFile().mkdirs();
        return new Tripwire(own, DecliningPoolsTest.class, Tripwire.Effect.WAIT);
    }
}
