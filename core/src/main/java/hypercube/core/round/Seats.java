package hypercube.core.round;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A round's seats, the attempts that sit in them, and how long those may refuse to work where they have landed. */
final class Seats {
    /** Waiting for the right executor costs time, and giving in may cost the query. Only a deadlock is worse. */
    private static final long PATIENCE_MILLIS = 600_000;

    private final Placement.Cluster cluster;
    private final Seat[] seats;
    private final Map<Attempt, Worker> workers = new HashMap<>();
    /** Tasks that have been given work, and would lose it by declining. */
    private final Set<Long> employed = new HashSet<>();

    private int unsealed;

    Seats(int count, Placement.Cluster cluster) {
        this.cluster = cluster;
        this.unsealed = count;
        this.seats = new Seat[count];
        Arrays.setAll(seats, seat -> new Seat());
    }

    int size() {
        return seats.length;
    }

    int unsealed() {
        return unsealed;
    }

    long fresh() {
        return Arrays.stream(seats).filter(Seat::isFresh).count();
    }

    Seat of(Attempt attempt) {
        return seats[attempt.seat()];
    }

    Map<Attempt, Worker> workers() {
        return workers;
    }

    boolean othersAreWorking(Worker worker) {
        return workers.values().stream()
                .anyMatch(other -> other.lot != null && other.attempt.task() != worker.attempt.task());
    }

    /** The attempts that the host no longer counts as running. */
    List<Worker> dead() {
        Set<Long> ended =
                cluster.ended(workers.keySet().stream().map(Attempt::task).toList());
        return workers.values().stream()
                .filter(worker -> ended.contains(worker.attempt.task()))
                .toList();
    }

    /** What it would cost if each seat that was sealed on a lost executor fetched its lots for itself. */
    long orphanedRows() {
        Set<String> executors = cluster.executors();
        return Arrays.stream(seats)
                .filter(seat -> seat.sealed != null && !executors.contains(seat.sealer.executor()))
                .mapToLong(seat -> seat.sealedRows)
                .sum();
    }

    /** Of the lots whose fetch may not have ended. */
    long arrivingRows() {
        return workers.values().stream()
                .mapToLong(worker -> worker.arrivingRows)
                .sum();
    }

    void employ(Worker worker, Taken next) {
        of(worker.attempt).decliningMillis = 0;
        worker.fetching = worker.lastLot() != next.lot();
        worker.taken.add(next);
        worker.sinceMillis = cluster.millis();
        employed.add(worker.attempt.task());
    }

    /** Declining waits for a slot on the right executor. */
    boolean mayDecline(Worker worker) {
        if (employed.contains(worker.attempt.task())) {
            return false;
        }
        Seat seat = of(worker.attempt);
        seat.decliningMillis = seat.decliningMillis == 0 ? cluster.millis() : seat.decliningMillis;
        return cluster.millis() - seat.decliningMillis < PATIENCE_MILLIS;
    }

    Answer decline(Worker worker) {
        dismiss(worker);
        return new Answer.Decline();
    }

    Answer seal(Worker worker) {
        Seat seat = of(worker.attempt);
        seat.sealed = worker.taken;
        seat.sealedRows = seat.lots().mapToLong(Lot::rows).sum();
        seat.sealer = worker.attempt;
        unsealed--;
        dismiss(worker);
        return new Answer.Done();
    }

    /** The attempt will not ask again. */
    void dismiss(Worker worker) {
        workers.remove(worker.attempt);
        Seat seat = of(worker.attempt);
        seat.owner = seat.owner == worker ? null : seat.owner;
    }
}
