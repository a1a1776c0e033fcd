package hypercube.core.tile;

import java.io.Serializable;

/** The filter {@code low <= word <= high}, which no null passes. Most filters are this, and it needs no generated code. */
public record RangeFilter(int column, long low, long high) implements Serializable {
    public static RangeFilter notNull(int column) {
        return new RangeFilter(column, Long.MIN_VALUE, Long.MAX_VALUE);
    }

    public RangeFilter and(RangeFilter other) {
        return new RangeFilter(column, Math.max(low, other.low), Math.min(high, other.high));
    }

    /** The rows among {@code bits} that pass. */
    public long[] keep(ColumnarRows rows, long[] bits) {
        WordColumn values = rows.columns()[column];
        long[] present = values.nulls() == null ? bits : RowSets.keep(bits, row -> !values.isNull(row));
        if (equals(notNull(column))) {
            return present;
        }
        long[] kept = new long[present.length];
        for (int at = 0; at < present.length && low <= high; at++) {
            if (present[at] != 0) {
                kept[at] = present[at] & inside(values.words(), at * 64, Math.min(64, rows.size() - at * 64));
            }
        }
        return kept;
    }

    /**
     * 1 if the distance is greater than the span, both taken as unsigned, and otherwise 0. It has no branch, since a
     * filter that passes a third of the rows would mispredict all the time.
     */
    public static long exceeds(long distance, long span) {
        return (~span & distance | ~(span ^ distance) & span - distance) >>> 63;
    }

    private long inside(long[] words, int first, int count) {
        long outside = 0;
        for (int i = 0; i < count; i++) {
            outside |= exceeds(words[first + i] - low, high - low) << i;
        }
        return ~outside;
    }
}
