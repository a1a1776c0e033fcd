package hypercube.core.tile;

import java.io.Serializable;

/**
 * What values a column has, as far as that decides how narrowly they can be stored.
 *
 * @param wide whether they lie in a heap. The least and the most are then those of their lengths.
 */
public record ColumnExtent(long least, long most, boolean nullable, boolean wide) implements Serializable {
    public static final ColumnExtent EMPTY = between(Long.MAX_VALUE, Long.MIN_VALUE);

    public static ColumnExtent between(long least, long most) {
        return new ColumnExtent(least, most, false, false);
    }

    public static ColumnExtent of(long[] words, int count, boolean nullable, boolean wide) {
        long least = nullable ? 0 : Long.MAX_VALUE;
        long most = nullable ? 0 : Long.MIN_VALUE;
        for (int i = 0; i < count; i++) {
            least = Math.min(least, words[i]);
            most = Math.max(most, words[i]);
        }
        return new ColumnExtent(least, most, nullable, wide);
    }

    public ColumnExtent union(ColumnExtent other) {
        return new ColumnExtent(
                Math.min(least, other.least),
                Math.max(most, other.most),
                nullable || other.nullable,
                wide || other.wide);
    }

    /** The bytes that hold any word's distance from the least. */
    public int width() {
        return most < least ? 0 : (Long.SIZE - Long.numberOfLeadingZeros(most - least) + 7) / 8;
    }
}
