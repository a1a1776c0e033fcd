package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.join.LocalJoin;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.lang3.function.Failable;
import org.apache.spark.TaskKilled;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import scala.collection.immutable.Map$;
import scala.jdk.javaapi.CollectionConverters;

/** The two cases in which the driver has Spark kill a task and start it again. Here one failure would end the job. */
@Tag("slow")
@Timeout(300)
class RescheduledTasksTest {
    private final AtomicInteger killed = new AtomicInteger();

    @Test
    void aTaskWhosePartitionAnotherHasFinishedMeanwhile(@TempDir Path signals) throws Exception {
        var spark = LocalSpark.session(Map.of("spark.hypercube.workers", 1));
        var join = new Tripwire(signals, LocalJoin.class, Tripwire.Effect.WAIT).defineIn(spark);
        var rows = spark.sql(
                        "SELECT * FROM range(100) a JOIN range(200) b ON a.id = b.id % 100 AND tripwire(a.id + b.id) >= 0")
                .javaRDD();
        var listener = countKills(spark);
        var first = CompletableFuture.supplyAsync(rows::count, work -> new Thread(work).start());
        Eventually.holds("the first task joins", join::wasReached);
        var second = CompletableFuture.supplyAsync(rows::count, work -> new Thread(work).start());
        Eventually.holds(
                "the second waits",
                () -> Thread.getAllStackTraces().values().stream()
                        .anyMatch(stack -> stack.length > 1
                                && stack[0].getMethodName().startsWith("sleep")
                                && stack[1].getMethodName().equals("nextRun")));
        join.release();
        assertEquals(List.of(200L, 200L), List.of(first.get(), second.get()));
        Eventually.holds("it was killed", () -> killed.get() > 0);
        spark.sparkContext().removeSparkListener(listener);
    }

    /** The estimate is for the driver's copy and one executor's, which leaves room for one more. */
    @Test
    void aTaskOnAnExecutorThatCameTooLateForACopyOfTheSmallInputs() throws Exception {
        var spark =
                LocalSpark.cluster(4, 2, 512, Map.of("spark.hypercube.stayRows", 1000, "spark.task.maxFailures", 1));
        try {
            var executors = new ExecutorProcesses(spark);
            Eventually.holds("all have come", () -> executors.ids().size() == 4);
            String sql = BroadcastJoinsTest.TABLES.replace("range(20000)", "range(0, 20000, 1, 24)")
                    + BroadcastJoinsTest.STAR;
            var expected = Outcome.pairwise(spark, sql);
            var spare = executors.ids().stream().skip(1).toList();
            spark.sparkContext()
                    .killExecutors(CollectionConverters.asScala(spare).toSeq());
            Eventually.holds("one is left", () -> executors.ids().size() == 1);
            countKills(spark);
            Runnable grow = () -> {
                spark.sparkContext().requestTotalExecutors(4, 0, Map$.MODULE$.empty());
                Failable.run(() -> Eventually.holds(
                        "three have come", () -> executors.ids().size() == 4));
            };
            try (var watch = Hypercube.watch(spark, estimate -> grow.run())) {
                var outcome = new Outcome(Answer.of(spark.sql(sql)), watch.report()).assertAnswer(expected);
                assertTrue(BroadcastJoinsTest.stays(outcome));
                assertEquals(1.5, outcome.accuracy());
            }
            Eventually.holds("a task was killed", () -> killed.get() > 0);
        } finally {
            spark.stop();
        }
    }

    private SparkListener countKills(SparkSession spark) {
        var listener = new SparkListener() {
            @Override
            public void onTaskEnd(SparkListenerTaskEnd end) {
                if (end.reason() instanceof TaskKilled) killed.incrementAndGet();
            }
        };
        spark.sparkContext().addSparkListener(listener);
        return listener;
    }
}
