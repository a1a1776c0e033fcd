package hypercube.core.schedule;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Tracks a round's output partitions and their running attempts, and limits how long those may decline work in the hope
 * of being started on a better executor.
 */
final class OutputPartitionTracker {
    private final JoinStageScheduler.ClusterView cluster;
    private final OutputPartition[] partitions;
    private final Map<TaskAttempt, TaskAttemptState> attempts = new HashMap<>();
    /** Tasks that have been given work, and would lose it by declining. */
    private final Set<Long> tasksWithWork = new HashSet<>();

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

    /** Another reader does not count, since it may be standing still until this one has come to its end. */
    boolean othersAreWorking(TaskAttemptState state) {
        return attempts.values().stream()
                .filter(other -> other.attempt.execution() == state.attempt.execution())
                .anyMatch(other -> other.group != null && other.attempt.task() != state.attempt.task());
    }

    /** The attempts that the host no longer counts as running. */
    List<TaskAttemptState> dead() {
        Set<Long> ended =
                cluster.ended(attempts.keySet().stream().map(TaskAttempt::task).toList());
        return attempts.values().stream()
                .filter(state -> ended.contains(state.attempt.task()))
                .toList();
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
        of(state.attempt).declines.reset();
        state.fetching = state.lastGroup() != next.group();
        state.taken.add(next);
        state.sinceMillis = cluster.millis();
        tasksWithWork.add(state.attempt.task());
    }

    /** Whether the attempt may give its slot back, so that the partition waits for a slot on the right executor. */
    boolean mayDecline(TaskAttemptState state) {
        DeclineTimer timer = of(state.attempt).declines;
        return !tasksWithWork.contains(state.attempt.task())
                && timer.allows(state.executor(), cluster.executors(), cluster::isFull, cluster.millis());
    }

    SchedulerReply decline(TaskAttemptState state) {
        dismiss(state);
        return new SchedulerReply.Decline();
    }

    SchedulerReply commit(TaskAttemptState state) {
        commitTo(state, state.taken);
        dismiss(state);
        return new SchedulerReply.Done();
    }

    /** The slices begin with those that the owner has taken. */
    void commitTo(TaskAttemptState owner, List<AssignedSlice> slices) {
        OutputPartition partition = of(owner.attempt);
        partition.committed = slices;
        partition.committedRows = partition.groups().mapToLong(FetchGroup::rows).sum();
        partition.committer = owner.attempt;
        partition.owner = null;
        uncommitted--;
    }

    /** The attempt will not ask again. */
    void dismiss(TaskAttemptState state) {
        attempts.remove(state.attempt);
        OutputPartition partition = of(state.attempt);
        partition.owner = partition.owner == state ? null : partition.owner;
    }
}
