package hypercube.core.round;

import java.util.ArrayList;
import java.util.List;

/** An attempt that has asked for work, and what it has been given. */
final class Worker {
    final Attempt attempt;
    final List<Taken> taken = new ArrayList<>();

    /** The lot of the slice that it is in, unless it only repeats that slice. */
    Lot lot;

    long sinceMillis;
    boolean fetching;
    /** What it was granted for the slice that it is in. */
    long arrivingRows;

    boolean duplicate;

    Worker(Attempt attempt) {
        this.attempt = attempt;
    }

    String executor() {
        return attempt.executor();
    }

    /** Null if it has taken nothing. */
    Lot lastLot() {
        return taken.isEmpty() ? null : taken.get(taken.size() - 1).lot();
    }
}
