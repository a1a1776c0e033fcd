package hypercube.core.schedule;

import static java.util.stream.Collectors.toSet;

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
    private final ClusterMembership membership;
    private String recoveryExecutor;

    RecoveryAffinity(JoinStageScheduler.ClusterView cluster, RetryBudget budget, ClusterMembership membership) {
        this.cluster = cluster;
        this.budget = budget;
        this.membership = membership;
    }

    boolean isRecoveryExecutor(TaskAttemptState state) {
        return state.executor().equals(recoveryExecutor);
    }

    boolean isHere(FetchGroup group, TaskAttemptState state) {
        return of(group, state).filter(state.executor()::equals).isPresent();
    }

    /** Whether the group's waiting slices are bound to another executor. */
    boolean isElsewhere(FetchGroup group, TaskAttemptState state) {
        return differs(of(group, state), state);
    }

    /** Whether the committed partition must be repeated on another executor. */
    boolean isElsewhere(OutputPartition partition, TaskAttemptState state, Set<Integer> held) {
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
            return false;
        }
        String committer = partition.committer.executor();
        if (!orphaned && groups.stream().allMatch(group -> group.holders.contains(committer))) {
            return !committer.equals(state.executor());
        }
        Optional<String> required = groups.stream()
                .flatMap(group -> holder(group, state).stream())
                .findFirst()
                .or(() -> orphaned ? recoveryExecutor(state) : Optional.empty());
        return required.isPresent() ? differs(required, state) : membership.distrusts(state.executor());
    }

    /**
     * A task cannot change executor once it has produced rows, and some lost work may be redone on only one executor.
     * So enough unstarted partitions are kept for those executors. Returns whether this attempt's partition is one.
     */
    boolean mustKeepPartitionOf(TaskAttemptState state) {
        if (!state.taken.isEmpty()) {
            return false;
        }
        Set<String> wanted = budget.groups().unattended().stream()
                .flatMap(group -> of(group, state).stream())
                .collect(toSet());
        return !wanted.isEmpty()
                && !wanted.contains(state.executor())
                && budget.partitions().unstarted() <= wanted.size();
    }

    /** A living executor that holds the group. The attempt's own is preferred. */
    private Optional<String> holder(FetchGroup group, TaskAttemptState state) {
        return group.holders.contains(state.executor())
                ? Optional.of(state.executor())
                : group.holders.stream()
                        .filter(other -> cluster.executors().contains(other))
                        .findFirst();
    }

    private Optional<String> of(FetchGroup group, TaskAttemptState state) {
        if (!group.fetched) {
            return Optional.empty();
        }
        Optional<String> holder = holder(group, state);
        return holder.isEmpty()
                ? recoveryExecutor(state)
                : holder.filter(any -> !budget.coversAnyLoss() || !budget.covers(state.executor(), group));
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

    private static boolean differs(Optional<String> required, TaskAttemptState state) {
        return required.filter(executor -> !executor.equals(state.executor())).isPresent();
    }
}
