package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.fuzz.Snapshots;
import hypercube.spark.runtime.scope.PlanningLimit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Matching the text takes years, and nothing in it looks at an interrupt. */
@Tag("slow")
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EndlessPlanningTest {
    private static final String TEXT = "'" + "a".repeat(60) + "!'";
    private static final String MATCHES = " RLIKE '^(.*a){30}$'";

    @Test
    void planningEndsAtTheLimit() {
        var query = LocalSpark.session().sql("SELECT " + TEXT + MATCHES);
        assertEquals(
                Optional.empty(), PlanningLimit.within(Duration.ofMillis(100), query.queryExecution()::optimizedPlan));
    }

    @Test
    void planningEndsWhenItsQueryIsGivenUp() {
        var query = LocalSpark.session().sql("SELECT " + TEXT + MATCHES);
        var planning = new FutureTask<>(() -> {
            try (var limit = PlanningLimit.watch(Duration.ofDays(1), () -> true, () -> {})) {
                return query.queryExecution().optimizedPlan();
            }
        });
        new Thread(planning).start();
        assertInstanceOf(
                ThreadDeath.class,
                assertThrows(ExecutionException.class, planning::get).getCause());
    }

    @Test
    void aFailureInOneLimitEndsNoOther() {
        var query = LocalSpark.session().sql("SELECT " + TEXT + MATCHES);
        var hasFailed = new AtomicBoolean();
        Runnable failing = () -> {
            hasFailed.set(true);
            throw new UnsupportedOperationException();
        };
        assertThrows(ThreadDeath.class, () -> {
            try (var limit = PlanningLimit.watch(Duration.ZERO, () -> false, failing)) {
                query.queryExecution().optimizedPlan();
            }
        });
        assertTrue(hasFailed.get());
        planningEndsAtTheLimit();
    }

    @Test
    void anOwnerKeepsNoMoreThreadsPlanningThanItHasTurns() throws Exception {
        var isOver = new AtomicBoolean();
        var refused = new LinkedBlockingQueue<String>();
        var threads = new ArrayList<Thread>();
        for (String owner : List.of("ann", "bob", "ann", "ann", "bob")) {
            var query = LocalSpark.session().sql("SELECT " + TEXT + MATCHES);
            var turns = new PlanningLimit.Turns(owner, 2, Duration.ofMillis(50), () -> refused.add(owner));
            threads.add(new Thread(() -> {
                try (var limit = PlanningLimit.watch(Duration.ofDays(1), isOver::get, () -> {})
                        .takingTurns(turns)) {
                    query.queryExecution().optimizedPlan();
                }
            }));
        }
        try {
            threads.forEach(Thread::start);
            Eventually.holds(
                    "one thread is stopped",
                    () -> threads.stream().filter(Thread::isAlive).count() <= 4);
        } finally {
            isOver.set(true);
        }
        for (Thread thread : threads) {
            thread.join();
        }
        assertEquals(List.of("ann"), List.copyOf(refused));
    }

    /** Covering queries are chosen by what every query's filters leave of a sample. */
    @Test
    void anEndlessFilterHoldsUpNoOtherQueryOfItsBatch() {
        var spark = LocalSpark.session(Map.of("spark.hypercube.eager", true));
        Snapshots.hold(spark.sql("SELECT id, concat(%s, id) AS memo FROM range(100)".formatted(TEXT)), 2)
                .createOrReplaceTempView("t");
        String join = "SELECT count(*) FROM t a JOIN t b ON a.id = b.id WHERE ";
        Hypercube.expect(spark.sql(join + "a.memo" + MATCHES));
        Hypercube.expect(spark.sql(join + "a.id < 7"));
        Outcome.of(spark, join + "a.id < 7").assertAnswer(new Answer(List.of("7")));
    }
}
