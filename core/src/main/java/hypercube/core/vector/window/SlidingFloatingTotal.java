package hypercube.core.vector.window;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.aggregate.Aggregate;
import hypercube.core.vector.aggregate.FloatingTotals;
import hypercube.core.vector.spill.ColumnBuffer;
import java.util.List;

/**
 * A frame's sum or variance of doubles. Subtracting or regrouping would round differently from adding in the rows'
 * order, so it begins again whenever the start moves. A frame that only grows takes linear time.
 */
final class SlidingFloatingTotal implements FrameAggregator {
    private final ColumnCursor values;
    private final FloatingTotals total;
    private long from;
    private long to;

    SlidingFloatingTotal(Aggregate aggregate, ColumnCursor values) {
        this.values = values;
        this.total = new FloatingTotals(aggregate);
        total.grow(1);
    }

    @Override
    public List<WordColumn> aggregate(long[] starts, long[] ends) {
        List<ColumnBuffer> results = total.newResults(starts.length);
        for (int i = 0; i < starts.length; i++) {
            if (starts[i] != from || ends[i] < to) {
                from = starts[i];
                to = from;
                total.clear(0);
            }
            while (to < ends[i]) {
                int place = values.seek(to);
                int count = (int) Math.min(ends[i] - to, values.values().words().length - place);
                total.add(0, values.values(), place, place + count);
                to += count;
            }
            total.write(0, results);
        }
        return results.stream().map(ColumnBuffer::toColumn).toList();
    }
}
