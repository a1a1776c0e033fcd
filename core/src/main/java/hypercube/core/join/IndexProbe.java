package hypercube.core.join;

import hypercube.core.tile.RecordField;

/** Narrows an atom by a variable that another atom has bound, and drops the tuples for which it has no rows. */
final class IndexProbe implements TupleFilter {
    /** A slot with more keys than this is searched by halving, so keys that were made to collide cost little. */
    private static final int MOST_STEPS = 8;

    private final TupleValue key;
    private final AtomTrie trie;
    private final int level;
    private final TupleValue own;
    private final long[] keys;
    private final BatchedBinarySearch binarySearch;

    /** By tuple, the rows of its slot that have yet to be searched. */
    private final long[] unsearched;

    private final long[] crowdedRanges;
    /** By tuple, which of the distinct keys it has; null unless equal keys come one after another. */
    private final int[] keyOf;
    /** Written so that the reads that fill the cache are not optimised away. */
    int touched;

    /** @param level which of the atom's keys the variable is */
    IndexProbe(TupleValue key, AtomTrie trie, int level, int capacity) {
        this.key = key;
        this.trie = trie;
        this.level = level;
        this.own = trie.key(level);
        this.keys = new long[capacity];
        this.binarySearch = new BatchedBinarySearch(capacity);
        this.unsearched = new long[level == 0 ? capacity : 0];
        RowOrder source = key.trie().order;
        boolean repeats = source.partitioner() != null && source.sorted().contains(key.column());
        this.keyOf = level == 0 && repeats ? new int[capacity] : null;
        this.crowdedRanges = new long[unsearched.length];
    }

    @Override
    public void apply(TupleBatch batch) {
        key.gather(batch, keys);
        if (keyOf != null) {
            lookUpDistinct(batch.blank(trie.atom), batch.size, batch.passed);
        } else if (level == 0) {
            lookUp(batch.blank(trie.atom), batch.size, batch.passed);
        } else {
            narrow(batch.ranges(trie.atom), batch.size);
        }
        batch.keepMatched(trie.atom);
    }

    private void lookUpDistinct(long[] ranges, int count, int[] unfinished) {
        int last = 0;
        for (int i = 1; i < count; i++) {
            last += 1 - SortedArrays.equal(keys[i], keys[i - 1]);
            keyOf[i] = last;
        }
        for (int i = 1; i < count; i++) {
            keys[keyOf[i]] = keys[i];
        }
        lookUp(ranges, last + 1, unfinished);
        for (int i = count - 1; i > 0; i--) {
            ranges[i] = ranges[keyOf[i]];
        }
    }

    /** All searches take a step together and without branches, so that their cache misses overlap. */
    private void lookUp(long[] ranges, int count, int[] unfinished) {
        byte[] records = trie.index.records;
        RecordField field = own.field();
        trie.index.firstKeys.lookUp(keys, count, unsearched);
        touch(records, field.stride(), count);
        for (int i = 0; i < count; i++) {
            unfinished[i] = i;
        }
        int searches = count;
        for (int step = 0; searches > 0 && step < MOST_STEPS; step++) {
            searches = step(records, field, ranges, unfinished, searches);
        }
        extendLongRuns(records, field, ranges, count);
        for (int search = 0; search < searches; search++) {
            keys[search] = keys[unfinished[search]];
            crowdedRanges[search] = unsearched[unfinished[search]];
        }
        narrow(crowdedRanges, searches);
        for (int search = 0; search < searches; search++) {
            ranges[unfinished[search]] = crowdedRanges[search];
        }
    }

    /** Fetches each slot if it is short, and otherwise its first row. So short a loop has many misses under way at once. */
    private void touch(byte[] records, int stride, int count) {
        int sum = 0;
        for (int i = 0; i < count; i++) {
            sum += records[TrieIndex.from(unsearched[i]) * stride];
        }
        int reach = own.field().offset() + Long.BYTES - 1;
        for (int i = 0; i < count; i++) {
            long slot = unsearched[i];
            sum += records[
                    (trie.index.hasFewRowsPerKey ? Math.max(0, TrieIndex.to(slot) - 1) : TrieIndex.from(slot)) * stride
                            + reach];
        }
        touched = sum;
    }

    /** Looks at the next key of each search's slot, and returns how many must go on. */
    private int step(byte[] records, RecordField field, long[] ranges, int[] unfinished, int searches) {
        int kept = 0;
        for (int search = 0; search < searches; search++) {
            int i = unfinished[search];
            long slot = unsearched[i];
            int from = TrieIndex.from(slot);
            int run = records[from * field.stride()] & 0xFF & -TrieIndex.length(slot) >> 31;
            long found = -SortedArrays.equal(field.get(records, from), keys[i]) & -run >> 31;
            ranges[i] = ((long) from << 32 | from + run) & found;
            unsearched[i] = slot + ((long) run << 32);
        }
        for (int search = 0; search < searches; search++) {
            int i = unfinished[kept] = unfinished[search];
            kept += (-TrieIndex.length(unsearched[i]) & TrieIndex.to(ranges[i]) - 1) >>> 31;
        }
        return kept;
    }

    private void extendLongRuns(byte[] records, RecordField field, long[] ranges, int count) {
        for (int i = 0; i < count; i++) {
            if (TrieIndex.length(ranges[i]) == KeyDirectory.LONG_RUN) {
                int from = TrieIndex.from(ranges[i]);
                ranges[i] = TrieIndex.range(from, endOfLongRun(records, field, from, TrieIndex.to(unsearched[i])));
            }
        }
    }

    /** Few rows follow a hub's in its slot, so this looks back from the slot's end. */
    private static int endOfLongRun(byte[] records, RecordField field, int from, int to) {
        long hub = field.get(records, from);
        int within = to - 1;
        while (field.get(records, within) != hub) {
            within = Math.max(from, 2 * within - to - 2);
        }
        return SortedArrays.endOfRun(records, field, within, to);
    }

    private void narrow(long[] ranges, int count) {
        byte[] records = trie.index.records;
        RecordField field = own.field();
        long[] firsts = binarySearch.seek(own, ranges, keys, count, 0);
        for (int i = 0; i < count; i++) {
            int from = TrieIndex.from(firsts[i]);
            int to = TrieIndex.to(ranges[i]);
            ranges[i] = from < to && field.get(records, from) == keys[i]
                    ? TrieIndex.range(from, SortedArrays.endOfRun(records, field, from, to))
                    : 0;
        }
    }
}
