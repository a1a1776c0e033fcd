package hypercube.core.join;

import hypercube.core.tile.RecordField;

/** Searches stretches of records that are sorted by a field. */
final class SortedArrays {
    private static final int FIRST_STRIDE = 8;

    private SortedArrays() {}

    /** 1 or 0, with no branch to mispredict. */
    static int less(long left, long right) {
        long difference = left - right;
        return (int) ((difference ^ (left ^ right) & (difference ^ left)) >>> 63);
    }

    /** Likewise. */
    static int equal(long left, long right) {
        return Long.numberOfLeadingZeros(left ^ right) >>> 6;
    }

    /** The first position whose word is at least this one, where that is likely to be near {@code from}. */
    static int gallop(byte[] records, RecordField field, int from, int to, long word) {
        int low = from;
        int stride = FIRST_STRIDE;
        for (; stride < to - low && field.get(records, low + stride) < word; stride *= 2) {
            low += stride;
        }
        int length = Math.min(stride, to - low);
        for (; length > 1; length -= length / 2) {
            low += length / 2 & -less(field.get(records, low + length / 2 - 1), word);
        }
        return length == 0 ? low : low + less(field.get(records, low), word);
    }

    static int endOfRun(byte[] records, RecordField field, int from, int to) {
        long word = field.get(records, from);
        if (from + 1 == to || field.get(records, from + 1) != word) {
            return from + 1;
        }
        return word == Long.MAX_VALUE ? to : gallop(records, field, from, to, word + 1);
    }
}
