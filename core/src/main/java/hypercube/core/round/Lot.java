package hypercube.core.round;

import hypercube.core.shuffle.Manifest;
import hypercube.core.shuffle.Slice;
import java.util.ArrayDeque;
import java.util.Deque;

/** Tiles that are fetched together, and the slices that wait to use them: a cell, or after a loss a part of one. */
final class Lot {
    final int id;
    final int cell;
    final Manifest manifest;
    final Deque<Slice> waiting = new ArrayDeque<>();

    /** Attempts that are in one of its slices now. They take all that wait before they turn elsewhere. */
    int workers;
    /** An executor that holds its tiles although no attempt works there, or null. */
    String keeper;

    /** Whether it was ever granted, so that fetching it draws on the slack. */
    boolean fetched;

    long startedMillis;
    /** Of the slices that did not have to fetch. */
    long sliceMillis;

    int timedSlices;

    Lot(int id, int cell, Manifest manifest) {
        this.id = id;
        this.cell = cell;
        this.manifest = manifest;
    }

    long rows() {
        return manifest.rows();
    }
}
