package hypercube.core.report;

import java.util.EnumMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** The state of one reduction or join, and how long it has spent in each. Any thread may use it. */
public final class ExecutionTimeline {
    private final LongSupplier nanoClock;
    private final Map<ExecutionState, Long> spentNanos = new EnumMap<>(ExecutionState.class);
    private ExecutionState state;
    private ExecutionState lastActive;
    private long sinceNanos;

    public ExecutionTimeline(ExecutionState first, LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        state = first;
        lastActive = first;
        sinceNanos = nanoClock.getAsLong();
    }

    /**
     * Does nothing once the execution is done, since a query may be ended while one of its threads is still at work.
     *
     * @throws IllegalStateException if the present state does not lead to that one
     */
    public synchronized void enter(ExecutionState next) {
        if (state == next || state == ExecutionState.DONE) {
            return;
        } else if (!state.leadsTo(next)) {
            throw new IllegalStateException("An execution cannot go from %s to %s".formatted(state, next));
        }
        long now = nanoClock.getAsLong();
        spentNanos.merge(state, now - sinceNanos, Long::sum);
        sinceNanos = now;
        lastActive = next == ExecutionState.DONE ? state : next;
        state = next;
    }

    public synchronized ExecutionState state() {
        return state;
    }

    /** The present state, or the one in which the execution ended. */
    public synchronized ExecutionState lastActive() {
        return lastActive;
    }

    /** For the states that it has left, in their order. */
    public synchronized Map<ExecutionState, Long> millisSpent() {
        var millis = new EnumMap<ExecutionState, Long>(ExecutionState.class);
        spentNanos.forEach((left, nanos) -> millis.put(left, nanos / 1_000_000));
        return millis;
    }

    public synchronized long millisInPresentState() {
        return (nanoClock.getAsLong() - sinceNanos) / 1_000_000;
    }
}
