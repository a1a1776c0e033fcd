package hypercube.core.schedule;

import java.util.Locale;

/** The scheduler's record of one round of a join. */
final class ScheduledRound {
    /** A round that would keep the whole cluster busy for less than this holds nobody up. */
    private static final double BRIEF_NANOS = 100e6;

    enum State {
        PLANNING,
        WAITING,
        MAPPING,
        MAPPED,
        JOINING,
        FINISHED
    }

    final long id;
    final String query;
    State state = State.PLANNING;
    long sinceMillis;
    RoundDemand demand;
    int openTasks;

    ScheduledRound(long id, String query) {
        this.id = id;
        this.query = query;
    }

    void enter(State next, long nowMillis) {
        state = next;
        sinceMillis = nowMillis;
    }

    boolean hasGrant() {
        return state == State.MAPPING || state == State.MAPPED || state == State.JOINING;
    }

    /** Whether it queues for slots. An interactive query's round need not, since it gets the next free slots anyway. */
    boolean takesTurns(int cores) {
        return demand.isInBatch() && demand.workNanos() / cores > BRIEF_NANOS;
    }

    /** What its cells take. It shrinks as the round ends, so its last cells keep nobody waiting. */
    long memoryBytes() {
        return demand.cellBytes() * Math.min(demand.cells(), openTasks);
    }

    @Override
    public String toString() {
        return "round %d of %s is %s, with %d open tasks"
                .formatted(id, query, state.name().toLowerCase(Locale.ROOT), openTasks);
    }
}
