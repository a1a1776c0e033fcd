package hypercube.core.schedule;

import java.util.Set;

/**
 * Keeps any executor from holding more rows than the {@link RetryBudget} could fetch again if that executor were lost.
 * The rows that an executor has fetched are called its exposure.
 */
record ExposureLimit(JoinStageScheduler.ClusterView cluster, RetryBudget budget, ClusterMembership membership) {
    /** Cells of at most half the rows can always be assigned to this many executors so that none has more than half. */
    private static final int SAFE_EXECUTORS = 3;

    /**
     * The fewest output partitions that spread the work safely. Executors may have arrived since the host counted its
     * slots, and the estimate counts on using them.
     */
    static int fewestPartitions(int executors) {
        return Math.max(1, Math.min(executors, SAFE_EXECUTORS));
    }

    /** The most rows that one executor may have to hold. With too few executors, one of them may take every cell. */
    static long unavoidableExposure(FetchGroupQueue groups, int executors, int partitions) {
        return groups.largestShare(executors < SAFE_EXECUTORS ? 1 : Math.min(executors, partitions));
    }

    /**
     * The last unstarted partitions are kept for executors that have no work yet. Otherwise too few executors would
     * hold all the rows.
     */
    boolean needsPartitionElsewhere(TaskAttemptState state) {
        Set<String> exposed = budget.accounting().exposed();
        int missing = SAFE_EXECUTORS - exposed.size();
        return missing > 0
                && !membership.hasLost()
                && state.taken.isEmpty()
                && exposed.contains(state.executor())
                && budget.partitions().unstarted() <= missing
                && cluster.executors().size() >= SAFE_EXECUTORS;
    }

    /** Whether another executor should take the group, because this one is slow or would become too costly to lose. */
    boolean needsGroupElsewhere(FetchGroup group, TaskAttemptState state) {
        String executor = state.executor();
        if (!mayFetch(executor)) {
            return true;
        }
        if (cluster.isSlow(executor) && cluster.executors().stream().anyMatch(this::canStandIn)) {
            return true;
        }
        if (budget.covers(executor, group)) {
            return false;
        }
        // Once a loss has used up so much of the budget that it cannot cover another, speed comes first.
        return (!membership.hasLost() || budget.coversAnyLoss()) && anotherIsCovered(group);
    }

    private boolean anotherIsCovered(FetchGroup group) {
        Set<String> executors = cluster.executors();
        return executors.size() >= SAFE_EXECUTORS
                && executors.stream().anyMatch(other -> mayFetch(other) && budget.covers(other, group));
    }

    /**
     * A task that has begun cannot move, and the last one to end must take all that is left. So an executor that may be
     * the lost machine come back begins only if it could be lost with all of that.
     */
    private boolean mayFetch(String executor) {
        return !membership.distrusts(executor) || budget.coversTheRest(executor);
    }

    /** Whether it may take a slow executor's group. One that has rows already may only if no cover is left to keep. */
    private boolean canStandIn(String executor) {
        return !cluster.isSlow(executor)
                && !membership.distrusts(executor)
                && (!budget.accounting().exposed().contains(executor)
                        || membership.hasLost() && !budget.coversAnyLoss());
    }
}
