package hypercube.core.join;

/** Many binary searches in lockstep and without branches, so that their cache misses overlap. */
final class BatchedBinarySearch {
    /** Like ranges, but an empty one keeps its place. */
    private final long[] left;

    private final int[] unfinished;
    private final long[] middles;

    BatchedBinarySearch(int capacity) {
        left = new long[capacity];
        unfinished = new int[capacity];
        middles = new long[capacity];
    }

    /**
     * For each range, a word whose {@link TrieIndex#from} is the first position with at least its target. A range of no
     * more than {@code skipped} rows is returned as it is. The result holds until the next call.
     */
    long[] seek(TupleValue sorted, long[] ranges, long[] targets, int count, int skipped) {
        int searches = 0;
        for (int i = 0; i < count; i++) {
            left[i] = ranges[i];
            unfinished[searches] = i;
            searches += skipped - TrieIndex.length(ranges[i]) >>> 31;
        }
        while (searches > 0) {
            searches = halve(sorted, targets, searches);
        }
        return left;
    }

    private int halve(TupleValue sorted, long[] targets, int searches) {
        for (int search = 0; search < searches; search++) {
            long range = left[unfinished[search]];
            middles[search] = (long) (TrieIndex.from(range) + TrieIndex.to(range) >>> 1) << 32;
        }
        sorted.gather(middles, searches, middles);
        int kept = 0;
        for (int search = 0; search < searches; search++) {
            int i = unfinished[kept] = unfinished[search];
            int from = TrieIndex.from(left[i]);
            int to = TrieIndex.to(left[i]);
            int middle = from + to >>> 1;
            int above = -SortedArrays.less(middles[search], targets[i]);
            left[i] = (long) (from + (middle + 1 - from & above)) << 32 | middle + (to - middle & above);
            kept += -TrieIndex.length(left[i]) >>> 31;
        }
        return kept;
    }
}
