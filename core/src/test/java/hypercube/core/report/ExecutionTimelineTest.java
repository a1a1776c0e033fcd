package hypercube.core.report;

import static hypercube.core.report.ExecutionState.AWAITING_LAYOUT;
import static hypercube.core.report.ExecutionState.DONE;
import static hypercube.core.report.ExecutionState.ESTIMATED;
import static hypercube.core.report.ExecutionState.JOINING;
import static hypercube.core.report.ExecutionState.PLANNING;
import static hypercube.core.report.ExecutionState.REDUCING;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ExecutionTimelineTest {
    @Test
    void noJoinBeginsWithoutItsEstimate() {
        for (var state : EnumSet.complementOf(EnumSet.of(ESTIMATED, JOINING, DONE))) {
            assertThrows(IllegalStateException.class, () -> new ExecutionTimeline(state, () -> 0).enter(JOINING));
        }
    }

    @Test
    void theTimesOfARepeatedStateAddUp() {
        var clock = new AtomicLong();
        var timeline = new ExecutionTimeline(AWAITING_LAYOUT, clock::get);
        for (var next : List.of(REDUCING, AWAITING_LAYOUT, REDUCING, DONE)) {
            clock.addAndGet(next == REDUCING ? 5_000_000 : 1_000_000);
            timeline.enter(next);
        }
        assertEquals(Map.of(AWAITING_LAYOUT, 10L, REDUCING, 2L), timeline.millisSpent());
    }

    @Test
    void anExecutionThatHasEndedStaysSo() {
        var timeline = new ExecutionTimeline(PLANNING, () -> 0);
        timeline.enter(DONE);
        timeline.enter(ESTIMATED);
        assertEquals(DONE, timeline.state());
        assertEquals(PLANNING, timeline.lastActive());
    }
}
