package hypercube.core.vector.window;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.aggregate.Aggregate;
import hypercube.core.vector.aggregate.FloatingTotals;
import hypercube.core.vector.spill.ColumnBuffer;
import java.util.List;
import java.util.function.DoubleConsumer;

/**
 * A frame's sum or variance of doubles. A frame that is short, or that only grows, is added up in its rows' order, and so
 * rounds as Spark's does. That would take quadratic time for a long one that slides, which has its exact total instead.
 */
final class SlidingFloatingTotal implements FrameAggregator {
    private static final int LONGEST_IN_ORDER = 1024;

    private final ColumnCursor leading;
    private final ColumnCursor trailing;
    private final FloatingTotals result;
    private final ExactMoments exact;
    private long from;
    private long to;

    /** Whether {@link #exact} has the frame's rows. It follows a frame a little below the limit, which may soon be long again. */
    private boolean isFollowed;

    private boolean isInOrder = true;

    SlidingFloatingTotal(Aggregate aggregate, RetainedRows rows, int column) {
        this.leading = new ColumnCursor(rows, column);
        this.trailing = new ColumnCursor(rows, column);
        this.result = new FloatingTotals(aggregate);
        this.exact = new ExactMoments(aggregate instanceof Aggregate.Variance);
        result.grow(1);
    }

    @Override
    public List<WordColumn> aggregate(long[] starts, long[] ends) {
        List<ColumnBuffer> results = result.newResults(starts.length);
        for (int i = 0; i < starts.length; i++) {
            moveTo(starts[i], ends[i]);
            result.write(0, results);
        }
        return results.stream().map(ColumnBuffer::toColumn).toList();
    }

    private void moveTo(long start, long end) {
        boolean isLong = end - start > LONGEST_IN_ORDER;
        follow(start, end, isLong);
        if (isFollowed && isLong) {
            exact.copyTo(result, 0);
        } else if (isInOrder && start == from && end >= to) {
            addInOrder(to, end);
        } else {
            result.clear(0);
            addInOrder(start, end);
        }
        isInOrder = !(isFollowed && isLong);
        from = start;
        to = end;
    }

    private void follow(long start, long end, boolean isLong) {
        boolean overlaps = start >= from && start < to && end >= to;
        if (isFollowed && overlaps && end - start > LONGEST_IN_ORDER / 2) {
            forEach(trailing, from, start, exact::remove);
            forEach(leading, to, end, exact::add);
        } else {
            isFollowed = overlaps && start > from && isLong;
            if (isFollowed) {
                exact.clear();
                forEach(leading, start, end, exact::add);
            }
        }
    }

    private static void forEach(ColumnCursor cursor, long first, long end, DoubleConsumer action) {
        for (long row = first; row < end; row++) {
            int place = cursor.seek(row);
            if (!cursor.values().isNull(place)) {
                action.accept(Double.longBitsToDouble(cursor.values().words()[place]));
            }
        }
    }

    private void addInOrder(long first, long end) {
        for (long row = first; row < end; ) {
            int place = leading.seek(row);
            int count = (int) Math.min(end - row, leading.values().words().length - place);
            result.add(0, leading.values(), place, place + count);
            row += count;
        }
    }
}
