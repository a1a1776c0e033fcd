package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.spark.fuzz.Snapshots;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.scheduler.JobFailed;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerJobEnd;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A batch begins while other work holds every slot of an executor that has run no task of ours yet. */
@Tag("slow")
@Timeout(300)
class BusyExecutorsTest {
    private static final String JOIN = "SELECT count(*) FROM t a JOIN t b ON a.id = b.id WHERE a.id % 100 = 7";
    private static final CountDownLatch SLOT_TAKEN = new CountDownLatch(1);
    private static final CountDownLatch GREETING_GIVEN_UP = new CountDownLatch(1);

    @Test
    void aGreetingThatIsGivenUpCancelsNoQuery() throws Exception {
        try (var spark = LocalSpark.start("local[1]", Map.of("spark.hypercube.eager", true))) {
            Snapshots.hold(spark.range(1000).toDF(), 2).createOrReplaceTempView("t");
            spark.sparkContext().addSparkListener(new SparkListener() {
                @Override
                public void onJobEnd(SparkListenerJobEnd end) {
                    if (end.jobResult() instanceof JobFailed) GREETING_GIVEN_UP.countDown();
                }
            });
            var otherWork = new JavaSparkContext(spark.sparkContext())
                    .parallelize(List.of(0), 1)
                    .foreachAsync(any -> {
                        SLOT_TAKEN.countDown();
                        GREETING_GIVEN_UP.await();
                    });
            SLOT_TAKEN.await();

            Hypercube.expect(spark.sql(JOIN));
            Outcome.of(spark, JOIN).assertAnswer(new Answer(List.of("10")));
            assertEquals(0, GREETING_GIVEN_UP.getCount());
            otherWork.get();
        }
    }
}
