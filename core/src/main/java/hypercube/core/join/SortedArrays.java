package hypercube.core.join;

import hypercube.core.tile.WordHash;

/** Makes and searches sorted stretches of words. */
final class SortedArrays {
    private static final int FIRST_STRIDE = 8;
    private static final int INSERTION_SORT_ROWS = 32;

    private SortedArrays() {}

    /** 1 or 0, with no branch to mispredict. */
    static int less(long left, long right) {
        long difference = left - right;
        return (int) ((difference ^ (left ^ right) & (difference ^ left)) >>> 63);
    }

    /** The first position whose word is at least this one, where that is likely to be near {@code from}. */
    static int gallop(long[] words, int from, int to, long word) {
        int low = from;
        int stride = FIRST_STRIDE;
        for (; stride < to - low && words[low + stride] < word; stride *= 2) {
            low += stride;
        }
        int length = Math.min(stride, to - low);
        for (; length > 1; length -= length / 2) {
            low += length / 2 & -less(words[low + length / 2 - 1], word);
        }
        return length == 0 ? low : low + less(words[low], word);
    }

    static int endOfRun(long[] words, int from, int to) {
        if (from + 1 == to || words[from + 1] != words[from]) {
            return from + 1;
        }
        return words[from] == Long.MAX_VALUE ? to : gallop(words, from, to, words[from] + 1);
    }

    /** A three-way quicksort, since the JDK has none that carries a second array along. */
    static void sort(long[] words, int[] order, int from, int to, Runnable stopIfCancelled) {
        while (to - from > INSERTION_SORT_ROWS) {
            stopIfCancelled.run();
            long pivot = words[from + WordHash.range(WordHash.route(31L * from + to), to - from)];
            int less = from;
            int more = to;
            for (int at = from; at < more; ) {
                if (words[at] < pivot) {
                    swap(words, order, less++, at++);
                } else if (words[at] > pivot) {
                    swap(words, order, at, --more);
                } else {
                    at++;
                }
            }
            if (less - from < to - more) {
                sort(words, order, from, less, stopIfCancelled);
                from = more;
            } else {
                sort(words, order, more, to, stopIfCancelled);
                to = less;
            }
        }
        for (int i = from + 1; i < to; i++) {
            long word = words[i];
            int carried = order[i];
            int at = i;
            for (; at > from && words[at - 1] > word; at--) {
                words[at] = words[at - 1];
                order[at] = order[at - 1];
            }
            words[at] = word;
            order[at] = carried;
        }
    }

    private static void swap(long[] words, int[] order, int left, int right) {
        long word = words[left];
        words[left] = words[right];
        words[right] = word;
        int carried = order[left];
        order[left] = order[right];
        order[right] = carried;
    }
}
