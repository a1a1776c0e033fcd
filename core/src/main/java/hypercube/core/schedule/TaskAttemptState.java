package hypercube.core.schedule;

import java.util.ArrayList;
import java.util.List;

/** The scheduler's record of one running attempt: the slices that it has been given, and the one that it is in. */
final class TaskAttemptState {
    final TaskAttempt attempt;
    final List<AssignedSlice> taken = new ArrayList<>();

    /** The group of the slice that it is in, unless it only repeats that slice. */
    FetchGroup group;

    /** How many slices of that group it was given at once. */
    int runLength;

    long sinceMillis;
    boolean fetching;
    /** The rows that it was allowed to fetch for its current slice. */
    long arrivingRows;

    boolean duplicate;

    TaskAttemptState(TaskAttempt attempt) {
        this.attempt = attempt;
    }

    String executor() {
        return attempt.executor();
    }

    /** Null if it has taken nothing. */
    FetchGroup lastGroup() {
        return taken.isEmpty() ? null : taken.get(taken.size() - 1).group();
    }
}
