package hypercube.core.join;

/** Many binary searches in lockstep and without branches, so that their cache misses overlap. */
final class BatchedBinarySearch {
    /** Like ranges, but an empty one keeps its place. */
    private final long[] left;

    private final int[] unfinished;

    BatchedBinarySearch(int capacity) {
        left = new long[capacity];
        unfinished = new int[capacity];
    }

    /**
     * For each range, a word whose {@link TrieIndex#from} is the first position with at least its target. A range of no
     * more than {@code skipped} rows is returned as it is. The result holds until the next call.
     */
    long[] seek(long[] sorted, long[] ranges, long[] targets, int count, int skipped) {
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

    private int halve(long[] sorted, long[] targets, int searches) {
        int kept = 0;
        for (int search = 0; search < searches; search++) {
            int i = unfinished[search];
            int from = TrieIndex.from(left[i]);
            int to = TrieIndex.to(left[i]);
            int middle = from + to >>> 1;
            int above = -SortedArrays.less(sorted[middle], targets[i]);
            left[i] = (long) (from + (middle + 1 - from & above)) << 32 | middle + (to - middle & above);
        }
        // Apart from the reads, which would otherwise wait to learn where the last one's result goes.
        for (int search = 0; search < searches; search++) {
            int i = unfinished[kept] = unfinished[search];
            kept += -TrieIndex.length(left[i]) >>> 31;
        }
        return kept;
    }
}
