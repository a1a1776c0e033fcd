package hypercube.core.schedule.slices;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Decides where work must be redone when the retry budget is too small to let it go anywhere. It goes to a
 * <i>holder</i>, an executor that still has the tiles. Failing that it goes to the <i>recovery executor</i>, which
 * alone redoes all that was lost, so that no group is fetched again more than once.
 */
final class RecoveryAffinity {
    private final JoinStageScheduler.ClusterView cluster;
    private final RetryBudget budget;
    private final TrustedExecutors membership;
    private String recoveryExecutor;

    RecoveryAffinity(JoinStageScheduler.ClusterView cluster, RetryBudget budget, TrustedExecutors membership) {
        this.cluster = cluster;
        this.budget = budget;
        this.membership = membership;
    }

    boolean isRecoveryExecutor(TaskAttemptState state) {
        return state.executor().equals(recoveryExecutor);
    }

    /** The executor on which the group's waiting slices must be joined, or empty if the attempt's is as good as any. */
    Optional<String> executorFor(FetchGroup group, TaskAttemptState state) {
        if (!group.fetched) {
            return Optional.empty();
        }
        Optional<String> holder = holder(group, state);
        return holder.isEmpty()
                ? recoveryExecutor(state)
                : holder.filter(executor -> executor.equals(state.executor())
                        || group.joinedRemotely
                        || !budget.coversAnyLoss()
                        || !budget.covers(state.executor(), group));
    }

    /** The executor on which the committed partition must be repeated, or empty if the attempt's will do. */
    Optional<String> executorFor(OutputPartition partition, TaskAttemptState state, Set<Integer> held) {
        List<FetchGroup> groups = partition
                .groups()
                .sorted(Comparator.comparingLong(group -> -group.rows()))
                .toList();
        long rows = groups.stream()
                .filter(group -> !held.contains(group.id))
                .mapToLong(FetchGroup::rows)
                .sum();
        boolean orphaned = !cluster.executors().contains(partition.committer.executor());
        long affordable =
                budget.forHelpFrom(state.executor()) - budget.partitions().orphanedRows();
        if (rows == 0 || orphaned && rows <= affordable) {
            return Optional.empty();
        }
        return groups.stream()
                .flatMap(group -> holder(group, state).stream())
                .findFirst()
                .or(() -> orphaned ? recoveryExecutor(state) : Optional.empty())
                .or(() -> Optional.of(membership.insteadOf(state.executor())))
                .filter(executor -> !executor.equals(state.executor()));
    }

    /**
     * Some lost work may be redone on only one executor, and an attempt cannot move once it has produced rows. So an
     * attempt that has not begun goes to an executor that has such work and no attempt to do it. Returns one, unless the
     * attempt's own executor is one.
     */
    Optional<String> executorInNeed(TaskAttemptState state) {
        List<String> inNeed = budget.groups().unattended().stream()
                .flatMap(group -> executorFor(group, state).stream())
                .distinct()
                .filter(executor -> !budget.partitions().isSettledOn(executor))
                .toList();
        return inNeed.contains(state.executor())
                ? Optional.empty()
                : inNeed.stream().findFirst();
    }

    /** A living executor that holds the group. The attempt's own is preferred. */
    private Optional<String> holder(FetchGroup group, TaskAttemptState state) {
        return group.holders.contains(state.executor())
                ? Optional.of(state.executor())
                : group.holders.stream()
                        .filter(other -> cluster.executors().contains(other))
                        .findFirst();
    }

    /**
     * The recovery executor, or empty while none is needed. The first executor to ask becomes it, unless that may be
     * the lost machine come back.
     */
    private Optional<String> recoveryExecutor(TaskAttemptState state) {
        if (budget.afterOrphans() >= 0) {
            return Optional.empty();
        }
        if (recoveryExecutor == null || !cluster.executors().contains(recoveryExecutor)) {
            recoveryExecutor = membership.insteadOf(state.executor());
        }
        return Optional.of(recoveryExecutor);
    }
}
