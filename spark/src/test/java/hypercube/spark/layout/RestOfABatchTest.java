package hypercube.spark.layout;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import scala.concurrent.duration.FiniteDuration;

class RestOfABatchTest {
    private final Batch batch = new Batch(true);

    @BeforeEach
    void expectMore() {
        batch.expectMore(true);
    }

    @Test
    void aRestThatIsNearIsAwaited() throws Exception {
        batch.expectRestIn(hours(1));
        var query = waitingQuery();
        batch.expectMore(false);
        assertTrue(query.get());
        assertFalse(batch.awaitRest(hours(2)), "Nothing more is to come");
    }

    @Test
    void aRestThatIsFarOrNotForecastIsNot() {
        assertFalse(batch.awaitRest(hours(2)));
        batch.expectRestIn(hours(3));
        assertFalse(batch.awaitRest(hours(4)), "The first call has set the limit");
    }

    @Test
    void aLaterForecastEndsTheWait() throws Exception {
        batch.expectRestIn(hours(1));
        var query = waitingQuery();
        batch.expectRestIn(hours(3));
        assertFalse(query.get());
    }

    @Test
    void aForecastThatHasPassedHoldsNobodyBeyondTheLimit() {
        batch.expectRestIn(hours(-1));
        assertFalse(batch.awaitRest(hours(0)));
    }

    private FutureTask<Boolean> waitingQuery() {
        var query = new FutureTask<>(() -> batch.awaitRest(hours(2)));
        var thread = new Thread(query);
        thread.start();
        while (thread.getState() != Thread.State.TIMED_WAITING && !query.isDone()) {
            Thread.yield();
        }
        assertFalse(query.isDone());
        return query;
    }

    private static FiniteDuration hours(long count) {
        return new FiniteDuration(count, HOURS);
    }
}
