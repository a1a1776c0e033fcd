package hypercube.core.schedule.slices;

import hypercube.core.tile.WordHash;
import java.util.Comparator;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Keeps any executor from holding more rows than the {@link RetryBudget} could fetch again if that executor were lost.
 * The rows that an executor has fetched are called its exposure.
 */
record ExposureLimit(JoinStageScheduler.ClusterView cluster, RetryBudget budget, TrustedExecutors membership) {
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
     * The last unstarted partitions go to executors that have no work yet, since too few executors would otherwise hold
     * all the rows. Returns one, if this attempt's partition must.
     */
    Optional<String> unusedExecutor(TaskAttemptState state) {
        Set<String> exposed = budget.accounting().exposed();
        int missing = SAFE_EXECUTORS - exposed.size();
        boolean isNeeded = missing > 0
                && !membership.hasLost()
                && state.taken.isEmpty()
                && exposed.contains(state.executor())
                && budget.partitions().unstarted() <= missing
                && cluster.executors().size() >= SAFE_EXECUTORS;
        return isNeeded ? best(state, other -> !exposed.contains(other)) : Optional.empty();
    }

    /** An executor that should take the group, if the attempt's own is slow or would become too costly to lose. */
    Optional<String> saferExecutor(FetchGroup group, TaskAttemptState state) {
        String executor = state.executor();
        if (budget.covers(executor, group)) {
            return cluster.isSlow(executor) && othersSuffice() ? best(state, this::isFreshAndFit) : Optional.empty();
        }
        // Once a loss has used up so much of the budget that it cannot cover another, speed comes first.
        boolean seeksCover =
                cluster.executors().size() >= SAFE_EXECUTORS && (!membership.hasLost() || budget.coversAnyLoss());
        Optional<String> covered = seeksCover ? best(state, other -> budget.covers(other, group)) : Optional.empty();
        return covered.isEmpty() && membership.distrusts(executor)
                ? best(state, other -> !membership.distrusts(other))
                : covered;
    }

    /** The least exposed of those that suit, and not a slow one if it can be helped. Ties fall at random. */
    private Optional<String> best(TaskAttemptState state, Predicate<String> suits) {
        return cluster.executors().stream()
                .filter(suits)
                .min(Comparator.comparing(cluster::isSlow)
                        .thenComparingLong(budget.accounting()::exposure)
                        .thenComparingLong(
                                executor -> WordHash.route(state.attempt.task() << 32 ^ executor.hashCode())));
    }

    /** If a slow executor must take a group after all, it had better begin at once, and with all its tasks. */
    private boolean othersSuffice() {
        long beginnings = Math.min(
                budget.groups().unattended().size(), budget.partitions().unstarted());
        return cluster.executors().stream().filter(this::isFreshAndFit).count() >= beginnings;
    }

    private boolean isFreshAndFit(String executor) {
        return !budget.accounting().exposed().contains(executor)
                && !cluster.isSlow(executor)
                && !membership.distrusts(executor);
    }
}
