package hypercube.core.tile;

import java.util.Arrays;

/**
 * Orders row numbers by one word after another, the least significant first. Equal rows keep their order.
 *
 * <p>Two passes over the words' leading digits tell nearly all rows apart, however wide the words are. The few that still
 * agree are then sorted among themselves.
 */
public final class RadixSorter {
    private static final int MOST_DIGIT_BITS = 11;
    private static final int MOST_INSERTED_ROWS = 48;

    private final int[] order;
    private final int[] spareOrder;
    private final long[] words;
    private final long[] spareWords;

    public RadixSorter(int size) {
        order = new int[size];
        spareOrder = new int[size];
        words = new long[size];
        spareWords = new long[size];
        Arrays.setAll(order, row -> row);
    }

    /** @param nulls the rows that count as the least word, or null */
    public void sortBy(long[] byRow, boolean[] nulls) {
        long least = Long.MAX_VALUE;
        for (int row = 0; nulls != null && row < order.length; row++) {
            least = nulls[row] ? least : Math.min(least, byRow[row]);
        }
        for (int i = 0; i < order.length; i++) {
            words[i] = nulls != null && nulls[order[i]] ? least : byRow[order[i]];
        }
        sort(0, order.length);
    }

    public int[] order() {
        return order;
    }

    /** The words of the latest sort, in order. */
    public long[] words() {
        return words;
    }

    /** Sorts a part of {@link #order} by what the caller has put in the same places of {@link #words}. */
    public void sort(int from, int to) {
        if (to - from <= MOST_INSERTED_ROWS) {
            insert(from, to);
            return;
        }
        long least = Long.MAX_VALUE;
        long most = Long.MIN_VALUE;
        for (int i = from; i < to; i++) {
            least = Math.min(least, words[i]);
            most = Math.max(most, words[i]);
        }
        if (least == most) {
            return;
        }
        int digitBits = Math.min(MOST_DIGIT_BITS, (Integer.SIZE - Integer.numberOfLeadingZeros(to - from)) / 2 + 2);
        int unsortedBits = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(most - least) - 2 * digitBits);
        var low = new Digit(least, unsortedBits, (1 << digitBits) - 1);
        var high = new Digit(least, unsortedBits + digitBits, low.mask());
        scatter(low, from, to, words, order, spareWords, spareOrder);
        scatter(high, from, to, spareWords, spareOrder, words, order);
        for (int first = from, end; unsortedBits > 0 && first < to; first = end) {
            long leading = words[first] - least >>> unsortedBits;
            end = first + 1;
            while (end < to && words[end] - least >>> unsortedBits == leading) {
                end++;
            }
            sort(first, end);
        }
    }

    private void insert(int from, int to) {
        for (int next = from + 1; next < to; next++) {
            long word = words[next];
            int row = order[next];
            int at = next;
            for (; at > from && words[at - 1] > word; at--) {
                words[at] = words[at - 1];
                order[at] = order[at - 1];
            }
            words[at] = word;
            order[at] = row;
        }
    }

    private static void scatter(
            Digit digit, int from, int to, long[] words, int[] order, long[] toWords, int[] toOrder) {
        int[] next = new int[digit.mask() + 2];
        next[0] = from;
        for (int i = from; i < to; i++) {
            next[digit.of(words[i]) + 1]++;
        }
        for (int value = 0; value <= digit.mask(); value++) {
            next[value + 1] += next[value];
        }
        for (int i = from; i < to; i++) {
            int at = next[digit.of(words[i])]++;
            toWords[at] = words[i];
            toOrder[at] = order[i];
        }
    }

    private record Digit(long least, int shift, int mask) {
        int of(long word) {
            return (int) (word - least >>> shift) & mask;
        }
    }
}
