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

    public static long[] none(int size) {
        return new long[(size + 63) / 64];
    }

    /** For a set that is still being built. */
    public static void add(long[] bits, int row) {
        bits[row >>> 6] |= 1L << row;
    }

    /** Adds the rows {@code from..to}, if there are any. */
    public static void addAll(long[] bits, int from, int to) {
        if (from < to) {
            int first = from >>> 6;
            int last = to - 1 >>> 6;
            long isLonger = first - last >> 31;
            bits[first] |= -1L << from & (-1L >>> -to | isLonger);
            bits[last] |= -1L >>> -to & isLonger;
            for (int at = first + 1; at < last; at++) {
                bits[at] = -1;
            }
        }
    }

    /** The first row of the set from {@code from} on, or {@code to} if there is none before that. */
    public static int next(long[] bits, int from, int to) {
        if (from >= to) {
            return to;
        }
        int at = from >>> 6;
        long word = bits[at] & -1L << from;
        for (int last = to - 1 >>> 6; word == 0; word = bits[at]) {
            if (++at > last) {
                return to;
            }
        }
        return Math.min(to, at * 64 + Long.numberOfTrailingZeros(word));
    }

    /**
     * Appends the set's rows between {@code from} and {@code to} to the first {@code count}, and returns the new count. It
     * may overwrite a few places after those.
     */
    public static int append(long[] bits, int from, int to, int[] rows, int count) {
        for (int first = from; first < to; first += Long.SIZE) {
            int at = first >>> 6;
            long word = bits[at] >>> first | bits[Math.min(at + 1, bits.length - 1)] << 1 << ~first;
            count = append(word & -1L >>> Math.max(0, first - to + Long.SIZE), first, rows, count);
        }
        return count;
    }

    /** Writes four rows at a time, whether or not the word has them, since the end of an exact loop is mispredicted. */
    private static int append(long word, int first, int[] rows, int count) {
        int end = count + Long.bitCount(word);
        if (end + 4 > rows.length) {
            for (; word != 0; word &= word - 1) {
                rows[count++] = first + Long.numberOfTrailingZeros(word);
            }
            return end;
        }
        do {
            rows[count] = first + Long.numberOfTrailingZeros(word);
            rows[count + 1] = first + Long.numberOfTrailingZeros(word &= word - 1);
            rows[count + 2] = first + Long.numberOfTrailingZeros(word &= word - 1);
            rows[count + 3] = first + Long.numberOfTrailingZeros(word &= word - 1);
            count += 4;
        } while ((word &= word - 1) != 0);
        return end;
    }

    /** So many of the rows below {@code size}, or all of them if they are fewer. */
    public static int[] evenlySpaced(int most, int size) {
        int[] rows = new int[Math.min(most, size)];
        Arrays.setAll(rows, index -> (int) ((long) index * size / rows.length));
        return rows;
    }

    /** For each word of the set, how many rows come before it. */
    public static int[] ranks(long[] bits) {
        int[] ranks = new int[bits.length + 1];
        for (int at = 0; at < bits.length; at++) {
            ranks[at + 1] = ranks[at] + Long.bitCount(bits[at]);
        }
        return ranks;
    }

    /** How many of the set's rows come before this one. */
    public static int rank(long[] bits, int[] ranks, int row) {
        return ranks[row >>> 6] + Long.bitCount(bits[row >>> 6] & (1L << row) - 1);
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
