package hypercube.core.round;

import java.util.Collection;
import java.util.Optional;
import java.util.Set;

/** Chooses an attempt's next slice, and charges the ledger for what that fetches. It may also have the attempt go elsewhere. */
final class Dealer {
    /** A wave of cells is the last if it has work for at most one attempt in this many. */
    private static final int LAST_WAVE = 6;

    private final Placement.Cluster cluster;
    private final Slack slack;
    private final Ledger ledger;
    private final Lots lots;
    private final Seats seats;
    private final Pace pace;
    private final Events events;
    private final Spread spread;
    private final Homes homes;

    Dealer(Placement.Cluster cluster, Slack slack, Pace pace, Events events) {
        this.cluster = cluster;
        this.slack = slack;
        this.ledger = slack.ledger();
        this.lots = slack.lots();
        this.seats = slack.seats();
        this.pace = pace;
        this.events = events;
        this.spread = new Spread(cluster, slack, slack.roster());
        this.homes = new Homes(cluster, slack, slack.roster());
    }

    /** For the owner of an open seat: a slice whose tiles are here, else one that nobody attends, else help, else the end. */
    Answer deal(Worker worker, Set<Integer> held) {
        // Its own lot comes first, since the executor drops a lot that everybody has left.
        Lot own = worker.lastLot();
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
    Answer repeat(Worker worker, Seat seat, Set<Integer> held) {
        boolean askedAgain = seat.sealer.execution() != worker.attempt.execution();
        if (worker.taken.size() == seat.sealed.size()) {
            seat.sealer = askedAgain ? seat.sealer : worker.attempt;
            seats.dismiss(worker);
            return new Answer.Done();
        }
        Taken next = seat.sealed.get(worker.taken.size());
        Lot lot = next.lot();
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
    void cut(Lot lot, long extraRows) {
        Collection<Worker> workers = seats.workers().values();
        int takers = (int) workers.stream().map(Worker::executor).distinct().count();
        int pieces = lots.cut(lot, extraRows, takers, workers.size() / takers);
        if (pieces > 1) {
            events.note("Cell %d is cut into %d parts".formatted(lot.cell, pieces));
        }
    }

    /** A few cells more than there are executors, as after an early loss, would otherwise double the join's time. */
    private void cutLastWave(Worker worker) {
        int left = lots.unattended().size();
        if (left > 0
                && left * LAST_WAVE <= seats.workers().size()
                && !worker.taken.isEmpty()
                && cluster.hasSlotsToSpare()) {
            Lot lot = lots.unattended().iterator().next();
            if (!lot.fetched) {
                cut(lot, Math.min(slack.beyondCover(), slack.spare()));
            }
        }
    }

    private Answer attend(Worker worker, Set<Integer> held) {
        Optional<Lot> free = lots.unattended().stream()
                .filter(lot -> !homes.isElsewhere(lot, worker))
                .findFirst();
        Lot lot = free.orElse(lots.unattended().iterator().next());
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

    private Answer helpOrEnd(Worker worker, Set<Integer> held) {
        Optional<Lot> behind = pace.relieve(worker.executor()).or(() -> pace.neediest(worker.executor()));
        if (behind.isEmpty()) {
            return cluster.hasSlotsToSpare() && seats.othersAreWorking(worker) ? pace.waitAWhile() : seats.seal(worker);
        }
        events.note("Executor %s helps with cell %d, which is far behind the others"
                .formatted(worker.executor(), behind.get().cell));
        return take(worker, behind.get(), held);
    }

    private Answer take(Worker worker, Lot lot, Set<Integer> held) {
        boolean keep = lot.fetched && homes.isHeir(worker) || cluster.outlivesAnExecutor() && slack.isWorthKeeping(lot);
        Answer answer = grant(worker, new Taken(lot, lot.waiting.peek()), held, keep);
        if (answer instanceof Answer.Work) {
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

    private Answer grant(Worker worker, Taken next, Set<Integer> held, boolean keep) {
        Lot lot = next.lot();
        boolean fetches = !held.contains(lot.id);
        if (fetches && lot.rows() > ledger.left()) {
            return new Answer.Exhausted(("So much work was lost that redoing it would shuffle more than 1.5 times the"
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
        return new Answer.Work(next.slice(), lot.id, fetches ? lot.manifest : null, keep);
    }
}
