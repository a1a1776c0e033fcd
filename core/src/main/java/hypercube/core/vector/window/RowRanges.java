package hypercube.core.vector.window;

import hypercube.core.vector.RowBatch;

/** Where the partition of each row of the current batch begins and ends, or likewise its set of peers. */
final class RowRanges {
    private final int markColumn;
    private final ColumnCursor lookahead;
    private long[] marks;
    private long firstRow;
    private long[] starts = {0};
    private long[] ends = {};
    private boolean knowsEnds;

    /** The end of the last range that was looked for, so that a long one is scanned only once. */
    private long knownEnd;

    RowRanges(RetainedRows rows, int markColumn) {
        this.markColumn = markColumn;
        this.lookahead = new ColumnCursor(rows, markColumn);
    }

    /** It must be given every batch in turn. */
    void advance(RowBatch batch, long batchStart) {
        long start = starts[starts.length - 1];
        marks = batch.values(markColumn).words();
        firstRow = batchStart;
        starts = WindowBatch.reused(starts, batch.size());
        knowsEnds = false;
        for (int i = 0; i < starts.length; i++) {
            start += batchStart + i - start & -marks[i];
            starts[i] = start;
        }
    }

    /** 1 for each row that begins a range, and 0 for the others. */
    long[] marks() {
        return marks;
    }

    long[] starts() {
        return starts;
    }

    /** The row after each range. Only this makes the window read ahead. */
    long[] ends() {
        if (!knowsEnds) {
            knowsEnds = true;
            long batchEnd = firstRow + starts.length;
            knownEnd = knownEnd >= batchEnd ? knownEnd : lookahead.nextMarked(batchEnd);
            ends = WindowBatch.reused(ends, starts.length);
            long end = knownEnd;
            for (int i = ends.length - 1; i >= 0; i--) {
                ends[i] = end;
                end += firstRow + i - end & -marks[i];
            }
        }
        return ends;
    }
}
