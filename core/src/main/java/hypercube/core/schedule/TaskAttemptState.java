package hypercube.core.schedule;

import java.util.ArrayList;
import java.util.List;

/** An attempt that has asked for work, and what it has been given. */
final class TaskAttemptState {
    final TaskAttempt attempt;
    final List<AssignedSlice> taken = new ArrayList<>();

    /** The lot of the slice that it is in, unless it only repeats that slice. */
    FetchGroup lot;

    long sinceMillis;
    boolean fetching;
    /** What it was granted for the slice that it is in. */
    long arrivingRows;

    boolean duplicate;

    TaskAttemptState(TaskAttempt attempt) {
        this.attempt = attempt;
    }

    String executor() {
        return attempt.executor();
    }

    /** Null if it has taken nothing. */
    FetchGroup lastLot() {
        return taken.isEmpty() ? null : taken.get(taken.size() - 1).lot();
    }
}
