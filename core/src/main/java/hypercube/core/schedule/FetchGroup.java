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

    /** Attempts that are in one of its slices now. They take all that wait before they turn elsewhere. */
    int workers;
    /** Executors that hold its tiles even when no attempt works there. Some may have been lost since. */
    final Set<String> keepers = new TreeSet<>();

    /** The attempt that began it, or took over from that one. */
    TaskAttemptState first;

    /** Whether it was ever granted, so that fetching it draws on the slack. */
    boolean fetched;

    long startedMillis;
    /** When a slice of it was last given out. */
    long dealtMillis;

    /** Of the slices that did not have to fetch. */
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
