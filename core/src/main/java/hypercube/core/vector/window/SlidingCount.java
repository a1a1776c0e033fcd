package hypercube.core.vector.window;

import hypercube.core.tile.WordColumn;
import java.util.List;

/** Counts a frame's values that are not null, as rows enter and leave it. */
final class SlidingCount implements FrameAggregator {
    private final ColumnCursor entering;
    private final ColumnCursor leaving;
    private long from;
    private long to;
    private long count;

    SlidingCount(RetainedRows rows, int column) {
        this.entering = new ColumnCursor(rows, column);
        this.leaving = new ColumnCursor(rows, column);
    }

    @Override
    public List<WordColumn> aggregate(long[] starts, long[] ends) {
        return List.of(new WordColumn(counts(starts, ends), null, null));
    }

    long[] counts(long[] starts, long[] ends) {
        long[] counts = new long[starts.length];
        for (int i = 0; i < counts.length; i++) {
            if (starts[i] >= to || starts[i] < from || ends[i] < to) {
                from = starts[i];
                to = from;
                count = 0;
            }
            for (; from < starts[i]; from++) {
                count -= leaving.isNull(from) ? 0 : 1;
            }
            for (; to < ends[i]; to++) {
                count += entering.isNull(to) ? 0 : 1;
            }
            counts[i] = count;
        }
        return counts;
    }
}
