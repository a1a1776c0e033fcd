package hypercube.core.round;

import static java.util.stream.Collectors.toSet;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Where work must be redone when the slack is too small for it to go anywhere: on a <i>keeper</i>, which still has the
 * tiles, or else on the <i>heir</i>, the one executor that redoes all that was lost, so that no lot is fetched twice.
 */
final class Homes {
    private final Placement.Cluster cluster;
    private final Slack slack;
    private final Roster roster;
    private String heir;

    Homes(Placement.Cluster cluster, Slack slack, Roster roster) {
        this.cluster = cluster;
        this.slack = slack;
        this.roster = roster;
    }

    boolean isHeir(Worker worker) {
        return worker.executor().equals(heir);
    }

    boolean isHere(Lot lot, Worker worker) {
        return of(lot, worker).filter(worker.executor()::equals).isPresent();
    }

    /** Whether the lot's waiting slices are bound to another executor. */
    boolean isElsewhere(Lot lot, Worker worker) {
        return differs(of(lot, worker), worker);
    }

    /** Whether the sealed seat must be repeated on another executor. */
    boolean isElsewhere(Seat seat, Worker worker, Set<Integer> held) {
        List<Lot> lots =
                seat.lots().sorted(Comparator.comparingLong(lot -> -lot.rows())).toList();
        long rows = lots.stream()
                .filter(lot -> !held.contains(lot.id))
                .mapToLong(Lot::rows)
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
    boolean needSeatOf(Worker worker) {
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
    private Optional<String> keeper(Lot lot, Worker worker) {
        return lot.keepers.contains(worker.executor())
                ? Optional.of(worker.executor())
                : lot.keepers.stream()
                        .filter(other -> cluster.executors().contains(other))
                        .findFirst();
    }

    private Optional<String> of(Lot lot, Worker worker) {
        if (!lot.fetched) {
            return Optional.empty();
        }
        Optional<String> keeper = keeper(lot, worker);
        return keeper.isEmpty()
                ? heir(worker)
                : keeper.filter(any -> !slack.coversAnyLoss() || !slack.covers(worker.executor(), lot));
    }

    /** Empty while none is needed. The first to ask becomes it, unless it may be the lost machine come back. */
    private Optional<String> heir(Worker worker) {
        if (slack.afterOrphans() >= 0) {
            return Optional.empty();
        }
        if (heir == null || !cluster.executors().contains(heir)) {
            heir = roster.insteadOf(worker.executor());
        }
        return Optional.of(heir);
    }

    private static boolean differs(Optional<String> home, Worker worker) {
        return home.filter(executor -> !executor.equals(worker.executor())).isPresent();
    }
}
