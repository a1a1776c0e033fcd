package hypercube.core.vector.window;

import hypercube.core.vector.RowBatch;

/** The rows for which a window's functions are being computed, and their places among all the rows. */
record WindowBatch(RowBatch rows, long firstRow, RowRanges partitions, RowRanges peers) {

    int size() {
        return rows.size();
    }

    /** An array of this length for use within one batch. One that was used before is still in the cache. */
    static long[] reused(long[] previous, int length) {
        return previous.length == length ? previous : new long[length];
    }
}
