package hypercube.gateway.query;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.schedule.MembershipEvent.Joined;
import hypercube.core.schedule.MembershipEvent.Lost;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class AvailableExecutorsTest {
    private final AvailableExecutors executors = new AvailableExecutors(3, () -> 1);

    @Test
    void queriesWaitForEveryMachineOrUntilNoMoreArrive() throws Exception {
        var first = executors.gathered();
        executors.accept(new Joined("1", "a", 4));
        executors.accept(new Joined("2", "b", 4));
        assertFalse(first.isDone());
        assertEquals(12, executors.cores());
        first.get(1, TimeUnit.MINUTES);
        assertEquals(8, executors.cores());

        executors.accept(new Lost("1"));
        assertTrue(executors.gathered().isDone());
        assertEquals(Duration.ZERO, executors.shortage());
        executors.accept(new Lost("2"));
        assertFalse(executors.gathered().isDone());
    }
}
