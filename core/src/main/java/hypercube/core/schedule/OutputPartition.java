package hypercube.core.schedule;

import java.util.List;
import java.util.stream.Stream;

/** One partition of the join's output. Once it is committed, every attempt at it gives the same slices. */
final class OutputPartition {
    TaskAttemptState owner;
    List<AssignedSlice> committed;

    /** The rows that a repeat of the committed slices would fetch. */
    long committedRows;

    /** The attempt whose output stands, as far as is known here. */
    TaskAttempt committer;

    final DeclineTimer declines = new DeclineTimer();

    /** The fetch groups of the committed slices. */
    Stream<FetchGroup> groups() {
        return committed.stream().map(AssignedSlice::group).distinct();
    }

    boolean isUnstarted() {
        return committed == null && (owner == null || owner.taken.isEmpty());
    }
}
