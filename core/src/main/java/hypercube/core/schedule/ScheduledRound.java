package hypercube.core.schedule;

import java.util.Locale;

/** The scheduler's record of one round of a join. */
final class ScheduledRound {
    /** A round whose tasks are forecast to take less than this gives their slots back before anybody has waited long. */
    private static final double BRIEF_TASK_NANOS = 250e6;

    enum State {
        PLANNING,
        WAITING,
        RUNNING,
        FINISHED
    }

    final long id;
    final String query;
    final boolean isInBatch;
    State state = State.PLANNING;
    RoundDemand demand;
    long requestedMillis;
    int openTasks;
    SlotAllowance allowance;

    ScheduledRound(long id, String query, boolean isInBatch) {
        this.isInBatch = isInBatch;
        this.id = id;
        this.query = query;
    }

    boolean isLong() {
        return demand.workNanos() / demand.tasks() > BRIEF_TASK_NANOS;
    }

    /** Whether it queues for slots. An interactive query's round need not, since its pool gets the next free slots anyway. */
    boolean takesTurns() {
        return isInBatch && isLong();
    }

    /** What its cells take while it has so many tasks. It shrinks as the round ends, so its last cells keep nobody waiting. */
    long memoryBytes(int tasks) {
        return demand.cellBytes() * Math.min(demand.cells(), tasks);
    }

    @Override
    public String toString() {
        return "round %d of %s is %s, with %d open tasks"
                .formatted(id, query, state.name().toLowerCase(Locale.ROOT), openTasks);
    }
}
