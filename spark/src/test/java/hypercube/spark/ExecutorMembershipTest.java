package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.schedule.MembershipEvent;
import hypercube.core.schedule.MembershipEvent.Joined;
import hypercube.core.schedule.MembershipEvent.Lost;
import hypercube.core.schedule.MembershipEvent.Slow;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerJobStart;
import org.apache.spark.sql.hypercube.SparkSchedulerState;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
@Timeout(300)
class ExecutorMembershipTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSubscriberHearsOfThePresentMembersAndThenOfEachChange(boolean listenersAreStuck) throws Exception {
        var events = new LinkedBlockingQueue<MembershipEvent>();
        var unstuck = new CompletableFuture<Void>();
        try (var spark = LocalSpark.cluster(2, 2, 1024, Map.of())) {
            var executors = new ExecutorProcesses(spark);
            Eventually.holds("both have come", () -> executors.ids().size() == 2);
            var membership = Hypercube.membership(spark.sparkContext());
            if (listenersAreStuck) {
                var stuck = new CompletableFuture<Void>();
                new SparkSchedulerState(spark.sparkContext()).listenApart(new SparkListener() {
                    @Override
                    public void onJobStart(SparkListenerJobStart start) {
                        stuck.complete(null);
                        unstuck.join();
                    }
                });
                spark.range(10).count();
                stuck.get();
            }
            try {
                membership.reportSlow("0").get();
                membership.subscribe(events::add);
                var first = (Joined) events.take();
                assertEquals(2, first.cores());
                assertFalse(first.host().isEmpty());
                assertEquals(
                        Set.of("0", "1"), Set.of(first.executor(), events.take().executor()));
                assertEquals(new Slow("0"), events.take());

                assertTrue(executors.kill("0"));
                assertEquals(
                        Set.of(new Lost("0"), new Joined("2", first.host(), 2)), Set.of(events.take(), events.take()));
                assertFalse(membership.executors().contains("0"));
                assertFalse(membership.isSlow("0"));
            } finally {
                unstuck.complete(null);
            }
        }
        assertEquals(Set.of(new Lost("1"), new Lost("2")), Set.of(events.take(), events.take()));
    }
}
