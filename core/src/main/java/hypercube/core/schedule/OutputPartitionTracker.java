package hypercube.core.schedule;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A round's seats, the attempts that sit in them, and how long those may refuse to work where they have landed. */
final class OutputPartitionTracker {
    /** Waiting for the right executor costs time, and giving in may cost the query. Only a deadlock is worse. */
    private static final long PATIENCE_MILLIS = 600_000;

    private final JoinStageScheduler.ClusterView cluster;
    private final OutputPartition[] seats;
    private final Map<TaskAttempt, TaskAttemptState> workers = new HashMap<>();
    /** Tasks that have been given work, and would lose it by declining. */
    private final Set<Long> employed = new HashSet<>();

    private int unsealed;

    OutputPartitionTracker(int count, JoinStageScheduler.ClusterView cluster) {
        this.cluster = cluster;
        this.unsealed = count;
        this.seats = new OutputPartition[count];
        Arrays.setAll(seats, seat -> new OutputPartition());
    }

    int size() {
        return seats.length;
    }

    int unsealed() {
        return unsealed;
    }

    long fresh() {
        return Arrays.stream(seats).filter(OutputPartition::isFresh).count();
    }

    OutputPartition of(TaskAttempt attempt) {
        return seats[attempt.seat()];
    }

    Map<TaskAttempt, TaskAttemptState> workers() {
        return workers;
    }

    boolean othersAreWorking(TaskAttemptState worker) {
        return workers.values().stream()
                .anyMatch(other -> other.lot != null && other.attempt.task() != worker.attempt.task());
    }

    /** The attempts that the host no longer counts as running. */
    List<TaskAttemptState> dead() {
        Set<Long> ended =
                cluster.ended(workers.keySet().stream().map(TaskAttempt::task).toList());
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

    void employ(TaskAttemptState worker, AssignedSlice next) {
        of(worker.attempt).decliningMillis = 0;
        worker.fetching = worker.lastLot() != next.lot();
        worker.taken.add(next);
        worker.sinceMillis = cluster.millis();
        employed.add(worker.attempt.task());
    }

    /** Declining waits for a slot on the right executor. */
    boolean mayDecline(TaskAttemptState worker) {
        if (employed.contains(worker.attempt.task())) {
            return false;
        }
        OutputPartition seat = of(worker.attempt);
        seat.decliningMillis = seat.decliningMillis == 0 ? cluster.millis() : seat.decliningMillis;
        return cluster.millis() - seat.decliningMillis < PATIENCE_MILLIS;
    }

    SchedulerReply decline(TaskAttemptState worker) {
        dismiss(worker);
        return new SchedulerReply.Decline();
    }

    SchedulerReply seal(TaskAttemptState worker) {
        OutputPartition seat = of(worker.attempt);
        seat.sealed = worker.taken;
        seat.sealedRows = seat.lots().mapToLong(FetchGroup::rows).sum();
        seat.sealer = worker.attempt;
        unsealed--;
        dismiss(worker);
        return new SchedulerReply.Done();
    }

    /** The attempt will not ask again. */
    void dismiss(TaskAttemptState worker) {
        workers.remove(worker.attempt);
        OutputPartition seat = of(worker.attempt);
        seat.owner = seat.owner == worker ? null : seat.owner;
    }
}
