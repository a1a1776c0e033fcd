package hypercube.core.layout;

import java.util.Arrays;

/** Orders row numbers by one word after another, the least significant first. Equal rows keep their order. */
final class RadixSorter {
    private static final int MOST_DIGIT_BITS = 11;

    private int[] order;
    private int[] spareOrder;
    private long[] words;
    private long[] spareWords;

    RadixSorter(int size) {
        order = new int[size];
        spareOrder = new int[size];
        words = new long[size];
        spareWords = new long[size];
        Arrays.setAll(order, row -> row);
    }

    /** @param nulls the rows that count as the least word, or null */
    void sortBy(long[] byRow, boolean[] nulls) {
        long least = Long.MAX_VALUE;
        long most = Long.MIN_VALUE;
        for (int row = 0; row < order.length; row++) {
            if (nulls == null || !nulls[row]) {
                least = Math.min(least, byRow[row]);
                most = Math.max(most, byRow[row]);
            }
        }
        for (int i = 0; i < order.length; i++) {
            words[i] = nulls != null && nulls[order[i]] ? least : byRow[order[i]];
        }
        int bits = least >= most ? 0 : Long.SIZE - Long.numberOfLeadingZeros(most - least);
        int digits = (bits + MOST_DIGIT_BITS - 1) / MOST_DIGIT_BITS;
        for (int digit = 0; digit < digits; digit++) {
            int digitBits = (bits + digits - 1) / digits;
            scatter(least, digit * digitBits, (1 << digitBits) - 1);
        }
    }

    int[] order() {
        return order;
    }

    /** The words of the latest sort, in order. */
    long[] words() {
        return words;
    }

    private void scatter(long least, int shift, int digitMask) {
        int[] next = new int[digitMask + 2];
        for (long word : words) {
            next[((int) (word - least >>> shift) & digitMask) + 1]++;
        }
        for (int digit = 0; digit <= digitMask; digit++) {
            next[digit + 1] += next[digit];
        }
        int[] toOrder = spareOrder;
        long[] toWords = spareWords;
        for (int i = 0; i < words.length; i++) {
            int to = next[(int) (words[i] - least >>> shift) & digitMask]++;
            toWords[to] = words[i];
            toOrder[to] = order[i];
        }
        spareOrder = order;
        spareWords = words;
        order = toOrder;
        words = toWords;
    }
}
