package hypercube.core.tile;

import java.util.Arrays;
import java.util.function.IntPredicate;

/** Sets of row numbers, as bitmaps that are never changed once they are shared. */
public final class RowSets {
    private RowSets() {}

    public static long[] all(int size) {
        long[] bits = new long[(size + 63) / 64];
        Arrays.fill(bits, -1L);
        if (size % 64 != 0) {
            bits[bits.length - 1] = (1L << size) - 1;
        }
        return bits;
    }

    public static boolean has(long[] bits, int row) {
        return (bits[row >>> 6] >>> row & 1) != 0;
    }

    public static int count(long[] bits) {
        int count = 0;
        for (long word : bits) {
            count += Long.bitCount(word);
        }
        return count;
    }

    public static int[] rows(long[] bits) {
        int[] rows = new int[count(bits)];
        int count = 0;
        for (int at = 0; at < bits.length; at++) {
            for (long word = bits[at]; word != 0; word &= word - 1) {
                rows[count++] = at * 64 + Long.numberOfTrailingZeros(word);
            }
        }
        return rows;
    }

    public static long[] or(long[] left, long[] right) {
        if (left == right) {
            return left;
        }
        long[] union = new long[left.length];
        Arrays.setAll(union, at -> left[at] | right[at]);
        return union;
    }

    public static long[] keep(long[] bits, IntPredicate test) {
        long[] kept = new long[bits.length];
        for (int at = 0; at < bits.length; at++) {
            for (long word = bits[at]; word != 0; word &= word - 1) {
                int bit = Long.numberOfTrailingZeros(word);
                kept[at] |= test.test(at * 64 + bit) ? 1L << bit : 0;
            }
        }
        return kept;
    }
}
