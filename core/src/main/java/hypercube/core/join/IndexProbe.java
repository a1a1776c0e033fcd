package hypercube.core.join;

/** Narrows an atom by a variable that another atom has bound, and drops the tuples for which it has no rows. */
final class IndexProbe implements TupleFilter {
    private final TupleValue key;
    private final AtomTrie trie;
    private final int level;
    private final long[] keys;
    private final BatchedBinarySearch binarySearch;

    /** @param level which of the atom's keys the variable is */
    IndexProbe(TupleValue key, AtomTrie trie, int level, int capacity) {
        this.key = key;
        this.trie = trie;
        this.level = level;
        this.keys = new long[capacity];
        this.binarySearch = new BatchedBinarySearch(level == 0 ? 0 : capacity);
    }

    @Override
    public void apply(TupleBatch batch) {
        key.gather(batch, keys);
        if (level == 0) {
            trie.index.firstKeys.lookUp(keys, batch.size, batch.blank(trie.atom), batch.passed);
        } else {
            narrow(trie.index.indexColumns[level], batch.ranges(trie.atom), batch.size);
        }
        batch.keepMatched(trie.atom);
    }

    private void narrow(long[] sorted, long[] ranges, int count) {
        long[] firsts = binarySearch.seek(sorted, ranges, keys, count, 0);
        for (int i = 0; i < count; i++) {
            int from = TrieIndex.from(firsts[i]);
            int to = TrieIndex.to(ranges[i]);
            ranges[i] = from < to && sorted[from] == keys[i]
                    ? TrieIndex.range(from, SortedArrays.endOfRun(sorted, from, to))
                    : 0;
        }
    }
}
