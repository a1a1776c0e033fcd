package hypercube.core.vector.window;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.ValueKind;
import java.util.List;
import java.util.TreeMap;

/** Keeps a frame's values in two sorted halves that meet at the percentile. Its memory goes by the distinct values. */
final class SlidingPercentile implements FrameAggregator {
    private final ColumnCursor entering;
    private final ColumnCursor leaving;
    private final boolean isFloating;
    private final double fraction;

    /** How often each value is there. No lower value is above an upper one. */
    private final TreeMap<Long, Long> lower = new TreeMap<>();

    private final TreeMap<Long, Long> upper = new TreeMap<>();
    private long lowerCount;
    private long count;
    private long from;
    private long to;

    SlidingPercentile(RetainedRows rows, int column, double fraction) {
        this.entering = new ColumnCursor(rows, column);
        this.leaving = new ColumnCursor(rows, column);
        this.isFloating = rows.kind(column) == ValueKind.FLOATING;
        this.fraction = fraction;
    }

    @Override
    public List<WordColumn> aggregate(long[] starts, long[] ends) {
        long[] results = new long[starts.length];
        boolean[] nulls = new boolean[starts.length];
        for (int i = 0; i < results.length; i++) {
            moveTo(starts[i], ends[i]);
            nulls[i] = count == 0;
            results[i] = count == 0 ? 0 : Double.doubleToLongBits(percentile());
        }
        return List.of(new WordColumn(results, nulls, null));
    }

    private void moveTo(long start, long end) {
        if (start >= to || start < from || end < to) {
            lower.clear();
            upper.clear();
            lowerCount = 0;
            count = 0;
            from = start;
            to = start;
        }
        for (; from < start; from++) {
            change(leaving, from, -1);
        }
        for (; to < end; to++) {
            change(entering, to, 1);
        }
    }

    private void change(ColumnCursor values, long row, long by) {
        if (!values.isNull(row)) {
            int place = values.seek(row);
            long word = values.values().words()[place];
            long value = isFloating ? inOrder(Double.doubleToLongBits(Double.longBitsToDouble(word))) : word;
            boolean isLower = lowerCount > 0 && value <= lower.lastKey();
            add(isLower ? lower : upper, value, by);
            lowerCount += isLower ? by : 0;
            count += by;
        }
    }

    private double percentile() {
        double position = (count - 1) * fraction;
        long below = (long) Math.floor(position);
        long above = (long) Math.ceil(position);
        for (; lowerCount > below + 1; lowerCount--) {
            move(lower.lastKey(), lower, upper);
        }
        for (; lowerCount < below + 1; lowerCount++) {
            move(upper.firstKey(), upper, lower);
        }
        long low = lower.lastKey();
        long high = above == below ? low : upper.firstKey();
        return low == high ? number(low) : (above - position) * number(low) + (position - below) * number(high);
    }

    private double number(long value) {
        return isFloating ? Double.longBitsToDouble(inOrder(value)) : value;
    }

    /** Turns a double's bits into a word that rises with it, and back. */
    private static long inOrder(long bits) {
        return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
    }

    private static void move(long value, TreeMap<Long, Long> source, TreeMap<Long, Long> target) {
        add(source, value, -1);
        add(target, value, 1);
    }

    private static void add(TreeMap<Long, Long> half, long value, long by) {
        half.merge(value, by, (before, change) -> before + change == 0 ? null : before + change);
    }
}
