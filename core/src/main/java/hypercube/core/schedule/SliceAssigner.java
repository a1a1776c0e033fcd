package hypercube.core.schedule;

import java.util.Collection;
import java.util.Optional;
import java.util.Set;

/** Chooses an attempt's next slice, and charges the ledger for what that fetches. It may also have the attempt go elsewhere. */
final class SliceAssigner {
    /** A wave of cells is the last if it has work for at most one attempt in this many. */
    private static final int LAST_WAVE = 6;

    private final JoinStageScheduler.ClusterView cluster;
    private final RetryBudget slack;
    private final ShuffleAccounting ledger;
    private final FetchGroupQueue lots;
    private final OutputPartitionTracker seats;
    private final SpeculationPolicy pace;
    private final JoinEventLog events;
    private final ExposureLimit spread;
    private final RecoveryAffinity homes;

    SliceAssigner(
            JoinStageScheduler.ClusterView cluster, RetryBudget slack, SpeculationPolicy pace, JoinEventLog events) {
        this.cluster = cluster;
        this.slack = slack;
        this.ledger = slack.ledger();
        this.lots = slack.lots();
        this.seats = slack.seats();
        this.pace = pace;
        this.events = events;
        this.spread = new ExposureLimit(cluster, slack, slack.roster());
        this.homes = new RecoveryAffinity(cluster, slack, slack.roster());
    }

    /** For the owner of an open seat: a slice whose tiles are here, else one that nobody attends, else help, else the end. */
    SchedulerReply deal(TaskAttemptState worker, Set<Integer> held) {
        // Its own lot comes first, since the executor drops a lot that everybody has left.
        FetchGroup own = worker.lastLot();
        if (own != null && held.contains(own.id) && !own.waiting.isEmpty()) {
            return take(worker, own, held);
        }
        if (homes.needSeatOf(worker) && seats.mayDecline(worker)) {
            return seats.decline(worker);
        }
        cutLastWave(worker);
        boolean unattended = !lots.unattended().isEmpty();
        for (int id : held) {
            if (!lots.get(id).waiting.isEmpty()) {
                boolean declines = unattended
                        && lots.get(id).workers > 0
                        && spread.needsSeatElsewhere(worker)
                        && seats.mayDecline(worker);
                return declines ? seats.decline(worker) : take(worker, lots.get(id), held);
            }
        }
        return unattended ? attend(worker, held) : helpOrEnd(worker, held);
    }

    /** For an attempt at a sealed seat: the next of the same slices. */
    SchedulerReply repeat(TaskAttemptState worker, OutputPartition seat, Set<Integer> held) {
        boolean askedAgain = seat.sealer.execution() != worker.attempt.execution();
        if (worker.taken.size() == seat.sealed.size()) {
            seat.sealer = askedAgain ? seat.sealer : worker.attempt;
            seats.dismiss(worker);
            return new SchedulerReply.Done();
        }
        AssignedSlice next = seat.sealed.get(worker.taken.size());
        FetchGroup lot = next.lot();
        if (!askedAgain
                && worker.taken.isEmpty()
                && homes.isElsewhere(seat, worker, held)
                && seats.mayDecline(worker)) {
            return seats.decline(worker);
        }
        if (!held.contains(lot.id)) {
            if (askedAgain) {
                ledger.allow(lot.manifest);
            } else {
                events.note("Executor %s joins part of cell %d again, since its output was lost"
                        .formatted(worker.executor(), lot.cell));
            }
        }
        return grant(worker, next, held, !askedAgain);
    }

    /** Has several executors each take a part of the lot and fetch only that, if it adds no more than these rows. */
    void cut(FetchGroup lot, long extraRows) {
        Collection<TaskAttemptState> workers = seats.workers().values();
        int takers = (int)
                workers.stream().map(TaskAttemptState::executor).distinct().count();
        int pieces = lots.cut(lot, extraRows, takers, workers.size() / takers);
        if (pieces > 1) {
            events.note("Cell %d is cut into %d parts".formatted(lot.cell, pieces));
        }
    }

    /** A few cells more than there are executors, as after an early loss, would otherwise double the join's time. */
    private void cutLastWave(TaskAttemptState worker) {
        int left = lots.unattended().size();
        if (left > 0
                && left * LAST_WAVE <= seats.workers().size()
                && !worker.taken.isEmpty()
                && cluster.hasSlotsToSpare()) {
            FetchGroup lot = lots.unattended().iterator().next();
            if (!lot.fetched) {
                cut(lot, Math.min(slack.beyondCover(), slack.spare()));
            }
        }
    }

    private SchedulerReply attend(TaskAttemptState worker, Set<Integer> held) {
        Optional<FetchGroup> free = lots.unattended().stream()
                .filter(lot -> !homes.isElsewhere(lot, worker))
                .findFirst();
        FetchGroup lot = free.orElse(lots.unattended().iterator().next());
        boolean bound = homes.isHere(lot, worker);
        if (free.isEmpty() || !bound && (spread.needsLotElsewhere(lot, worker) || spread.needsSeatElsewhere(worker))) {
            if (seats.mayDecline(worker)) {
                return seats.decline(worker);
            }
            if (!worker.taken.isEmpty() && seats.unsealed() > 1) {
                return seats.seal(worker);
            }
        }
        return take(worker, lot, held);
    }

    private SchedulerReply helpOrEnd(TaskAttemptState worker, Set<Integer> held) {
        Optional<FetchGroup> behind = pace.relieve(worker.executor()).or(() -> pace.neediest(worker.executor()));
        if (behind.isEmpty()) {
            return cluster.hasSlotsToSpare() && seats.othersAreWorking(worker) ? pace.waitAWhile() : seats.seal(worker);
        }
        events.note("Executor %s helps with cell %d, which is far behind the others"
                .formatted(worker.executor(), behind.get().cell));
        return take(worker, behind.get(), held);
    }

    private SchedulerReply take(TaskAttemptState worker, FetchGroup lot, Set<Integer> held) {
        boolean keep = lot.fetched && homes.isHeir(worker) || cluster.outlivesAnExecutor() && slack.isWorthKeeping(lot);
        SchedulerReply answer = grant(worker, new AssignedSlice(lot, lot.waiting.peek()), held, keep);
        if (answer instanceof SchedulerReply.Work) {
            lot.waiting.remove();
            lot.workers++;
            lot.dealtMillis = cluster.millis();
            if (lot.first == null || !seats.workers().containsKey(lot.first.attempt)) {
                lot.first = worker;
                lot.startedMillis = lot.dealtMillis;
            }
            worker.lot = lot;
            lots.review(lot);
        }
        return answer;
    }

    private SchedulerReply grant(TaskAttemptState worker, AssignedSlice next, Set<Integer> held, boolean keep) {
        FetchGroup lot = next.lot();
        boolean fetches = !held.contains(lot.id);
        if (fetches && lot.rows() > ledger.left()) {
            return new SchedulerReply.Exhausted(
                    ("So much work was lost that redoing it would shuffle more than 1.5 times the"
                                    + " estimate of %,d rows; %,d are shuffled so far. Run the query again.")
                            .formatted(ledger.estimate(), ledger.rows()));
        }
        if (fetches) {
            ledger.charge(worker.executor(), lot.rows(), lot.manifest.bytes());
        }
        if (keep) {
            lot.keepers.add(worker.executor());
        } else {
            lot.keepers.remove(worker.executor());
        }
        lot.fetched = true;
        worker.arrivingRows = fetches ? lot.rows() : 0;
        seats.employ(worker, next);
        return new SchedulerReply.Work(next.slice(), lot.id, fetches ? lot.manifest : null, keep);
    }
}
