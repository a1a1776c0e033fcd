package hypercube.core.vector.window;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.aggregate.Aggregate;
import hypercube.core.vector.aggregate.ExactTotals;
import hypercube.core.vector.spill.ColumnBuffer;
import java.util.List;

/** Adds the rows that enter a frame, and subtracts those that leave. Only the sum of a whole frame can overflow. */
final class SlidingExactSum implements FrameAggregator {
    private final boolean zeroIfEmpty;
    private final SlidingCount values;
    private final ColumnCursor entering;
    private final ColumnCursor leaving;
    private final ExactTotals total;
    private long from;
    private long to;

    SlidingExactSum(Aggregate.ExactSum sum, RetainedRows rows) {
        this.zeroIfEmpty = sum.zeroIfEmpty();
        this.values = new SlidingCount(rows, sum.column());
        this.entering = new ColumnCursor(rows, sum.column());
        this.leaving = new ColumnCursor(rows, sum.column());
        this.total = new ExactTotals(sum.range());
        total.grow(1);
    }

    @Override
    public List<WordColumn> aggregate(long[] starts, long[] ends) {
        long[] counts = zeroIfEmpty ? null : values.counts(starts, ends);
        var sums = new ColumnBuffer(ValueKind.WIDE_DECIMAL);
        sums.makeRoom(starts.length);
        for (int i = 0; i < starts.length; i++) {
            slideTo(starts[i], ends[i]);
            if (zeroIfEmpty || counts[i] > 0) {
                total.write(0, sums);
            } else {
                sums.addNull();
            }
        }
        return List.of(sums.toColumn());
    }

    private void slideTo(long start, long end) {
        if (start >= to || start < from || end < to) {
            from = start;
            to = start;
            total.clear(0);
        }
        for (; from < start; from++) {
            int place = leaving.seek(from);
            total.subtract(0, leaving.values(), place);
        }
        for (; to < end; to++) {
            int place = entering.seek(to);
            total.add(0, entering.values(), place);
        }
    }
}
