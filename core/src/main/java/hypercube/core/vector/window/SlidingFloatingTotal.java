package hypercube.core.vector.window;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.aggregate.Aggregate;
import hypercube.core.vector.aggregate.FloatingTotals;
import hypercube.core.vector.spill.ColumnBuffer;
import java.util.List;

/**
 * A frame's sum or variance of doubles. Nothing is ever subtracted, so a value that has left the frame leaves no trace.
 *
 * <p>A frame that is short, or that only grows, is added up in its rows' order, and so rounds as Spark's does. A long one
 * that slides is cut at a pivot. The totals from each block of rows up to the pivot are kept, and the total from the
 * pivot on grows. The pivot moves to the frame's end when its start comes near, so a row costs about a block's work.
 */
final class SlidingFloatingTotal implements FrameAggregator {
    private static final int LONGEST_IN_ORDER = 1024;
    private static final int BLOCK_ROWS = 32;

    /** The numbers of the totals. That of the last n blocks before the pivot is {@code NO_BLOCKS + n}. */
    private static final int RESULT = 0;

    private static final int FROM_PIVOT = 1;
    private static final int NO_BLOCKS = 2;

    private final ColumnCursor leading;
    private final ColumnCursor trailing;
    private final FloatingTotals totals;
    private long from;
    private long to;

    /** The frame's start, unless it has been cut. */
    private long pivot;

    SlidingFloatingTotal(Aggregate aggregate, RetainedRows rows, int column) {
        this.leading = new ColumnCursor(rows, column);
        this.trailing = new ColumnCursor(rows, column);
        this.totals = new FloatingTotals(aggregate);
        totals.grow(NO_BLOCKS + 1);
    }

    @Override
    public List<WordColumn> aggregate(long[] starts, long[] ends) {
        List<ColumnBuffer> results = totals.newResults(starts.length);
        for (int i = 0; i < starts.length; i++) {
            moveTo(starts[i], ends[i]);
            totals.write(pivot == from ? FROM_PIVOT : putTogether(), results);
        }
        return results.stream().map(ColumnBuffer::toColumn).toList();
    }

    private void moveTo(long start, long end) {
        boolean grows = start == from && end >= to;
        boolean isLongAndSlides = start > from && start < to && end >= to && end - start > LONGEST_IN_ORDER;
        if (!grows && !(isLongAndSlides && start < pivot)) {
            pivot = isLongAndSlides ? end : start;
            to = pivot;
            totals.clear(FROM_PIVOT);
            if (isLongAndSlides) {
                addBlocks(start);
            }
        }
        add(FROM_PIVOT, leading, to, end);
        from = start;
        to = end;
    }

    private void addBlocks(long start) {
        int blocks = Math.toIntExact((pivot - start) / BLOCK_ROWS);
        totals.grow(NO_BLOCKS + blocks + 1);
        for (int count = 1; count <= blocks; count++) {
            long first = pivot - (long) count * BLOCK_ROWS;
            totals.clear(NO_BLOCKS + count);
            add(NO_BLOCKS + count, trailing, first, first + BLOCK_ROWS);
            totals.merge(NO_BLOCKS + count, NO_BLOCKS + count - 1);
        }
    }

    private int putTogether() {
        int blocks = (int) ((pivot - from) / BLOCK_ROWS);
        totals.clear(RESULT);
        add(RESULT, trailing, from, pivot - (long) blocks * BLOCK_ROWS);
        totals.merge(RESULT, NO_BLOCKS + blocks);
        totals.merge(RESULT, FROM_PIVOT);
        return RESULT;
    }

    private void add(int total, ColumnCursor values, long first, long end) {
        for (long row = first; row < end; ) {
            int place = values.seek(row);
            int count = (int) Math.min(end - row, values.values().words().length - place);
            totals.add(total, values.values(), place, place + count);
            row += count;
        }
    }
}
