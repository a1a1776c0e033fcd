package hypercube.core.reduce;

import hypercube.core.tile.RangeFilter;

/**
 * A binary search for each key of a batch. They advance together and without branches, so that their cache misses
 * overlap. The caller fills the arrays.
 */
final class RangeSearches {
    interface SortedWords {
        void gather(int[] places, int count, long[] words);
    }

    final int[] from = new int[CandidateRows.BATCH_KEYS];
    final int[] to = new int[CandidateRows.BATCH_KEYS];

    private final int[] unfinished = new int[CandidateRows.BATCH_KEYS];
    private final int[] places = new int[CandidateRows.BATCH_KEYS];
    private final long[] middles = new long[CandidateRows.BATCH_KEYS];

    /** Moves both ends of each range to its first place whose word is at least its limit, or to its end if it has none. */
    void close(SortedWords sorted, long[] limits, int keyCount) {
        int searches = 0;
        for (int key = 0; key < keyCount; key++) {
            unfinished[searches] = key;
            places[searches] = from[key] + to[key] >>> 1;
            searches += from[key] - to[key] >>> 31;
        }
        while (searches > 0) {
            sorted.gather(places, searches, middles);
            searches = halve(limits, searches);
        }
    }

    private int halve(long[] limits, int searches) {
        int left = 0;
        for (int search = 0; search < searches; search++) {
            int key = unfinished[left] = unfinished[search];
            int low = from[key];
            int high = to[key];
            int middle = low + high >>> 1;
            int isBelow = (int) -RangeFilter.exceeds(limits[key] - Long.MIN_VALUE, middles[search] - Long.MIN_VALUE);
            from[key] = low += middle + 1 - low & isBelow;
            to[key] = high = middle + (high - middle & isBelow);
            places[left] = low + high >>> 1;
            left += low - high >>> 31;
        }
        return left;
    }
}
