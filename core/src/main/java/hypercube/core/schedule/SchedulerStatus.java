package hypercube.core.schedule;

/**
 * The scheduler at a glance.
 *
 * @param rounds those that are being planned, wait or run
 * @param isStalled whether work has been in hand for minutes, and none of it has got further
 */
public record SchedulerStatus(int runningQueries, int waitingQueries, int rounds, boolean isStalled) {
    boolean isIdle() {
        return runningQueries + waitingQueries + rounds == 0;
    }
}
