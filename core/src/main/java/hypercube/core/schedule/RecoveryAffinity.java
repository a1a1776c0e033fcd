package hypercube.core.schedule;

import static java.util.stream.Collectors.toSet;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Where work must be redone when the slack is too small for it to go anywhere: on a <i>keeper</i>, which still has the
 * tiles, or else on the <i>heir</i>, the one executor that redoes all that was lost, so that no lot is fetched twice.
 */
final class RecoveryAffinity {
    private final JoinStageScheduler.ClusterView cluster;
    private final RetryBudget slack;
    private final ClusterMembership roster;
    private String heir;

    RecoveryAffinity(JoinStageScheduler.ClusterView cluster, RetryBudget slack, ClusterMembership roster) {
        this.cluster = cluster;
        this.slack = slack;
        this.roster = roster;
    }

    boolean isHeir(TaskAttemptState worker) {
        return worker.executor().equals(heir);
    }

    boolean isHere(FetchGroup lot, TaskAttemptState worker) {
        return of(lot, worker).filter(worker.executor()::equals).isPresent();
    }

    /** Whether the lot's waiting slices are bound to another executor. */
    boolean isElsewhere(FetchGroup lot, TaskAttemptState worker) {
        return differs(of(lot, worker), worker);
    }

    /** Whether the sealed seat must be repeated on another executor. */
    boolean isElsewhere(OutputPartition seat, TaskAttemptState worker, Set<Integer> held) {
        List<FetchGroup> lots =
                seat.lots().sorted(Comparator.comparingLong(lot -> -lot.rows())).toList();
        long rows = lots.stream()
                .filter(lot -> !held.contains(lot.id))
                .mapToLong(FetchGroup::rows)
                .sum();
        boolean orphaned = !cluster.executors().contains(seat.sealer.executor());
        long affordable = slack.forHelpFrom(worker.executor()) - slack.seats().orphanedRows();
        if (rows == 0 || orphaned && rows <= affordable) {
            return false;
        }
        Optional<String> home = lots.stream()
                .flatMap(lot -> keeper(lot, worker).stream())
                .findFirst()
                .or(() -> orphaned ? heir(worker) : Optional.empty());
        return home.isPresent() ? differs(home, worker) : roster.doubts(worker.executor());
    }

    /** A seat that has begun cannot move, so the last fresh ones are kept for the executors that lots are bound to. */
    boolean needSeatOf(TaskAttemptState worker) {
        if (!worker.taken.isEmpty()) {
            return false;
        }
        Set<String> wanted = slack.lots().unattended().stream()
                .flatMap(lot -> of(lot, worker).stream())
                .collect(toSet());
        return !wanted.isEmpty()
                && !wanted.contains(worker.executor())
                && slack.seats().fresh() <= wanted.size();
    }

    /** A living executor that has the lot, and the worker's own if it is one. */
    private Optional<String> keeper(FetchGroup lot, TaskAttemptState worker) {
        return lot.keepers.contains(worker.executor())
                ? Optional.of(worker.executor())
                : lot.keepers.stream()
                        .filter(other -> cluster.executors().contains(other))
                        .findFirst();
    }

    private Optional<String> of(FetchGroup lot, TaskAttemptState worker) {
        if (!lot.fetched) {
            return Optional.empty();
        }
        Optional<String> keeper = keeper(lot, worker);
        return keeper.isEmpty()
                ? heir(worker)
                : keeper.filter(any -> !slack.coversAnyLoss() || !slack.covers(worker.executor(), lot));
    }

    /** Empty while none is needed. The first to ask becomes it, unless it may be the lost machine come back. */
    private Optional<String> heir(TaskAttemptState worker) {
        if (slack.afterOrphans() >= 0) {
            return Optional.empty();
        }
        if (heir == null || !cluster.executors().contains(heir)) {
            heir = roster.insteadOf(worker.executor());
        }
        return Optional.of(heir);
    }

    private static boolean differs(Optional<String> home, TaskAttemptState worker) {
        return home.filter(executor -> !executor.equals(worker.executor())).isPresent();
    }
}
