package hypercube.core.schedule;

import java.util.Map;

/** What the {@link SchedulerStateMachine} has decided. */
sealed interface SchedulerDecision {
    /** Measure the cluster, and tell the result. */
    record Measure() implements SchedulerDecision {}

    record StartQuery(String query) implements SchedulerDecision {}

    record RefuseQuery(String query, String reason) implements SchedulerDecision {}

    /** These queries, and no others, get only so many cores, beside those that nobody else uses. */
    record HoldToShares(Map<String, Double> coresByQuery) implements SchedulerDecision {}

    /** The query has been held to its share for so long that its report should say so. */
    record NameRunaway(String query) implements SchedulerDecision {}

    record StartRound(long round) implements SchedulerDecision {}

    /** The round's forecast does not fit the disks, so it must count its tiles and ask again. */
    record CountTiles(long round) implements SchedulerDecision {}

    /** The round does not fit the disks, and no waiting will help. */
    record RefuseRound(long round, String reason) implements SchedulerDecision {}

    /** @param state of all that runs or waits, for the log */
    record Stalled(String state) implements SchedulerDecision {}
}
