package hypercube.core.schedule;

import java.util.Map;

/** What the {@link SchedulerStateMachine} is told. An event about a query or round that has ended is ignored. */
sealed interface SchedulerEvent {
    /** The answer to {@link SchedulerDecision.Measure}. */
    record Measured(ClusterReading reading) implements SchedulerEvent {}

    /** Two queries may run at once for each of the cluster's cores, within these bounds. */
    record QueriesLimited(int least, int most) implements SchedulerEvent {}

    /** While it is paused, the scheduler starts no query. */
    record Paused(boolean isPaused) implements SchedulerEvent {}

    record QuerySubmitted(String query, QueryDemand demand) implements SchedulerEvent {}

    /** One of the query's reductions has ended, or else another has begun. */
    record QueryReduced(String query, boolean hasEnded) implements SchedulerEvent {}

    /** The query has finished, failed or been cancelled, whether or not it had started. */
    record QueryEnded(String query) implements SchedulerEvent {}

    /** @param query need not have been submitted: on a plain Spark, queries start without asking */
    record RoundOpened(long round, String query) implements SchedulerEvent {}

    /** A round that asks again gives up what it had. */
    record RoundRequested(long round, RoundDemand demand) implements SchedulerEvent {}

    /** The tiles are on the disks, and the cells may yet put {@code unwritten} there. Both are bytes by executor. */
    record RoundMapped(long round, Map<String, Long> written, Map<String, Long> unwritten) implements SchedulerEvent {}

    /** The join is being read, and its readers are still expected to finish so many tasks. */
    record RoundAdvanced(long round, int openTasks) implements SchedulerEvent {}

    /** The round has joined all, and holds only its files. */
    record RoundFinished(long round) implements SchedulerEvent {}

    /** The round has ended in whichever way, and its files are deleted. */
    record RoundClosed(long round) implements SchedulerEvent {}
}
