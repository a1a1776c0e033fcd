package hypercube.core.schedule.slices;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Tracks a round's output partitions and their running attempts. */
final class OutputPartitionTracker {
    private final JoinStageScheduler.ClusterView cluster;
    private final OutputPartition[] partitions;
    private final Map<TaskAttempt, TaskAttemptState> attempts = new HashMap<>();

    private int uncommitted;

    OutputPartitionTracker(int count, JoinStageScheduler.ClusterView cluster) {
        this.cluster = cluster;
        this.uncommitted = count;
        this.partitions = new OutputPartition[count];
        Arrays.setAll(partitions, partition -> new OutputPartition());
    }

    int size() {
        return partitions.length;
    }

    int uncommitted() {
        return uncommitted;
    }

    long unstarted() {
        return Arrays.stream(partitions).filter(OutputPartition::isUnstarted).count();
    }

    OutputPartition of(TaskAttempt attempt) {
        return partitions[attempt.partition()];
    }

    Map<TaskAttempt, TaskAttemptState> attempts() {
        return attempts;
    }

    boolean othersAreWorking(TaskAttemptState state) {
        return attempts.values().stream()
                .anyMatch(other -> other.group != null && other.attempt.task() != state.attempt.task());
    }

    /** Whether that executor has an attempt which cannot move any more, and will take more work before it commits. */
    boolean isSettledOn(String executor) {
        return attempts.values().stream()
                .anyMatch(state ->
                        state.executor().equals(executor) && of(state.attempt).owner == state && !state.mayMove());
    }

    /** The attempts that joined on a lost executor, or whose task ran on one, or whose task is among these. */
    List<TaskAttemptState> dead(Set<Long> endedTasks) {
        Set<String> alive = cluster.executors();
        return attempts.values().stream()
                .filter(state -> !alive.contains(state.executor())
                        || !alive.contains(state.attempt.taskExecutor())
                        || endedTasks.contains(state.attempt.task()))
                .toList();
    }

    /** The tasks that have an attempt here, although the host no longer counts them as running. */
    Set<Long> endedTasks() {
        return cluster.ended(attempts.keySet().stream().map(TaskAttempt::task).toList());
    }

    /** What it would cost if each partition that was committed on a lost executor fetched its groups for itself. */
    long orphanedRows() {
        Set<String> executors = cluster.executors();
        return Arrays.stream(partitions)
                .filter(partition -> partition.committed != null && !executors.contains(partition.committer.executor()))
                .mapToLong(partition -> partition.committedRows)
                .sum();
    }

    /** The rows of the groups whose fetch may still be under way. */
    long arrivingRows() {
        return attempts.values().stream().mapToLong(state -> state.arrivingRows).sum();
    }

    void recordAssignment(TaskAttemptState state, AssignedSlice next) {
        state.fetching = state.lastGroup() != next.group();
        state.taken.add(next);
        state.sinceMillis = cluster.millis();
    }

    SchedulerReply move(TaskAttemptState state, String executor) {
        dismiss(state);
        return new SchedulerReply.Move(executor);
    }

    SchedulerReply commit(TaskAttemptState state) {
        OutputPartition partition = of(state.attempt);
        partition.committed = state.taken;
        partition.committedRows = partition.groups().mapToLong(FetchGroup::rows).sum();
        partition.committer = state.attempt;
        uncommitted--;
        dismiss(state);
        return new SchedulerReply.Done();
    }

    /** The attempt will not ask again. */
    void dismiss(TaskAttemptState state) {
        attempts.remove(state.attempt);
        OutputPartition partition = of(state.attempt);
        partition.owner = partition.owner == state ? null : partition.owner;
    }
}
