package hypercube.core.schedule;

import hypercube.core.shuffle.FetchManifest;
import hypercube.core.shuffle.Slice;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;
import java.util.TreeSet;

/** Tiles that are fetched together, and the slices that wait to use them: a cell, or after a loss a part of one. */
final class FetchGroup {
    final int id;
    final int cell;
    final FetchManifest manifest;
    final Deque<Slice> waiting = new ArrayDeque<>();

    /** How many attempts are joining one of its slices now. They take all its waiting slices before any other work. */
    int attempts;
    /** Executors that hold its tiles even when no attempt works there. Some may have been lost since. */
    final Set<String> holders = new TreeSet<>();

    /** The attempt that began this group, or that took over from the one which did. */
    TaskAttemptState first;

    /** Whether it has been fetched before, so that another fetch is paid from the retry budget. */
    boolean fetched;

    long startedMillis;
    /** When a slice of it was last given out. */
    long assignedMillis;
    /** How many were given out then. */
    int lastRunLength = 1;

    /** The total time of the slices that did not have to fetch. */
    long sliceMillis;

    int timedSlices;

    FetchGroup(int id, int cell, FetchManifest manifest) {
        this.id = id;
        this.cell = cell;
        this.manifest = manifest;
    }

    long rows() {
        return manifest.rows();
    }
}
