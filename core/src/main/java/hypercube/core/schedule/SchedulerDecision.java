package hypercube.core.schedule;

/** What the {@link SchedulerStateMachine} has decided. */
sealed interface SchedulerDecision {
    /** Measure the cluster, and tell the result. */
    record Measure() implements SchedulerDecision {}

    /** @param pool the host's fair-scheduler pool for the query's tasks */
    record StartQuery(String query, String pool) implements SchedulerDecision {}

    record RefuseQuery(String query, String reason) implements SchedulerDecision {}

    /** The query has run far longer than others, and from now on gets only its share beside them. */
    record NameRunaway(String query) implements SchedulerDecision {}

    record StartRound(long round, int tasks) implements SchedulerDecision {}

    /** The round's forecast does not fit the disks, so it must count its tiles and ask again. */
    record CountTiles(long round) implements SchedulerDecision {}

    /** The round does not fit the disks, and no waiting will help. */
    record RefuseRound(long round, String reason) implements SchedulerDecision {}

    record AllowanceChanged(long round, SlotAllowance allowance) implements SchedulerDecision {}

    /** @param state of all that runs or waits, for the log */
    record Stalled(String state) implements SchedulerDecision {}
}
