package hypercube.core.schedule;

import java.util.Collections;
import java.util.Comparator;
import java.util.Set;

/** Keeps any executor from holding more rows than the slack could replace. */
record ExposureLimit(JoinStageScheduler.ClusterView cluster, RetryBudget slack, ClusterMembership roster) {
    /** Cells of at most half the rows can always be dealt to this many executors so that none has more than half. */
    private static final int SAFE_EXECUTORS = 3;

    /** Executors may have come since the host counted its slots, and the estimate reckons with them. */
    static int fewestSeats(int executors) {
        return Math.max(1, Math.min(executors, SAFE_EXECUTORS));
    }

    /** What one executor may have to hold. With too few, nothing keeps one of them from taking every cell. */
    static long unavoidableExposure(FetchGroupQueue lots, int executors, int seats) {
        return lots.largestShare(executors < SAFE_EXECUTORS ? 1 : Math.min(executors, seats));
    }

    /** The last fresh seats are kept for executors that have nothing yet, or the rest would fall on too few. */
    boolean needsSeatElsewhere(TaskAttemptState worker) {
        Set<String> exposed = slack.ledger().exposed();
        int missing = SAFE_EXECUTORS - exposed.size();
        return missing > 0
                && !roster.hasLost()
                && worker.taken.isEmpty()
                && exposed.contains(worker.executor())
                && slack.seats().fresh() <= missing
                && cluster.executors().size() >= SAFE_EXECUTORS;
    }

    /** Whether this executor crawls, or the lot would make it too dear to lose, and another would do better. */
    boolean needsLotElsewhere(FetchGroup lot, TaskAttemptState worker) {
        String executor = worker.executor();
        if (slack.covers(executor, lot)) {
            return cluster.crawls(executor) && cluster.executors().stream().anyMatch(this::isFreshAndFit);
        }
        // Once a loss has used up the cover, there is none to keep, and speed comes first.
        return roster.doubts(executor) || (!roster.hasLost() || slack.coversAnyLoss()) && anotherIsCovered(lot);
    }

    private boolean anotherIsCovered(FetchGroup lot) {
        Set<String> executors = cluster.executors();
        return executors.size() >= SAFE_EXECUTORS
                && slack.covers(Collections.min(executors, Comparator.comparingLong(slack.ledger()::exposure)), lot);
    }

    private boolean isFreshAndFit(String executor) {
        return !slack.ledger().exposed().contains(executor) && !cluster.crawls(executor) && !roster.doubts(executor);
    }
}
