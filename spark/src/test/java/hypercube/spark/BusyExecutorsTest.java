package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.fuzz.Snapshots;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.scheduler.JobFailed;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerJobEnd;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Tag("slow")
@Timeout(300)
class BusyExecutorsTest {
    private static final CountDownLatch BUSY = new CountDownLatch(2);
    private static final CompletableFuture<Void> FREE = new CompletableFuture<>();

    /** Before a layout is designed, a job greets each new executor. It is cancelled if it finds no slot for a while. */
    @Test
    void aGreetingThatIsGivenUpDoesNotCancelItsQuery() throws Exception {
        try (var spark = LocalSpark.start("local[2]", Map.of("spark.hypercube.eager", true))) {
            Snapshots.hold(spark.range(20_000).toDF(), 2).createOrReplaceTempView("t");
            JavaSparkContext.fromSparkContext(spark.sparkContext())
                    .parallelize(List.of(1, 2), 2)
                    .foreachAsync(slot -> {
                        BUSY.countDown();
                        FREE.join();
                    });
            BUSY.await();
            spark.sparkContext().addSparkListener(new SparkListener() {
                @Override
                public void onJobEnd(SparkListenerJobEnd job) {
                    if (job.jobResult() instanceof JobFailed) FREE.completeOnTimeout(null, 1, TimeUnit.SECONDS);
                }
            });
            Outcome.inABatch(spark, "SELECT count(*) FROM t a JOIN t b ON a.id = b.id WHERE a.id % 100 = 7")
                    .assertAnswer(new Answer(List.of("200")));
            assertTrue(FREE.isDone());
        } finally {
            FREE.complete(null);
        }
    }
}
