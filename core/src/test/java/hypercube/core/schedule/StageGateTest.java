package hypercube.core.schedule;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class StageGateTest {
    private final StageGate gate = withRoomFor1000(Duration.ofHours(1));

    @Test
    void largeStagesPassOnlyWhileTheyFitTogether() {
        assertTrue(gate.tryEnter("first", 600));
        assertFalse(gate.tryEnter("second", 600));
        gate.correct("first", -300);
        assertTrue(gate.tryEnter("second", 600));
    }

    @Test
    void aStageThatIsTooLargePassesAloneAndItsQueryNeverWaitsAgain() {
        assertTrue(gate.tryEnter("huge", 5000));
        assertTrue(gate.tryEnter("huge", 5000));
        assertTrue(gate.tryEnter("other", 10));
        assertFalse(gate.tryEnter("other", 11));
    }

    @Test
    void nobodyOvertakesAStageThatWaitsForAQueryToEnd() throws Exception {
        assertTrue(gate.tryEnter("first", 600));
        var second = new FutureTask<>(() -> {
            gate.enter("second", 600);
            return true;
        });
        var thread = new Thread(second);
        thread.start();
        while (thread.getState() != Thread.State.TIMED_WAITING) Thread.yield();
        assertFalse(gate.tryEnter("third", 100));
        gate.leave("first");
        assertTrue(second.get());
        assertTrue(gate.tryEnter("third", 100));
    }

    @Test
    void aCancelledQueryLeavesTheQueue() {
        assertTrue(gate.tryEnter("first", 600));
        Thread.currentThread().interrupt();
        assertThrows(InterruptedException.class, () -> gate.enter("second", 600));
        assertTrue(gate.tryEnter("third", 400));
    }

    @Test
    void noWaitLastsForEver() throws Exception {
        var impatient = withRoomFor1000(Duration.ZERO);
        assertTrue(impatient.tryEnter("first", 600));
        impatient.enter("second", 600);
        impatient.leave("first");
        assertFalse(impatient.tryEnter("third", 600));
    }

    /** Two executors share one disk. */
    private static StageGate withRoomFor1000(Duration longestWait) {
        var executors = List.of(
                new ClusterReading.OfExecutor("0", 0, 0, "disk", 2000),
                new ClusterReading.OfExecutor("1", 0, 0, "disk", 2000));
        var gate = new StageGate(longestWait);
        gate.measured(new ClusterReading(executors, 2, 2, 0, Map.of(), 0));
        return gate;
    }
}
