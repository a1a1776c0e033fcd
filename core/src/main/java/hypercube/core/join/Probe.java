package hypercube.core.join;

/** Narrows an atom by a variable that another atom has bound, and drops the tuples for which it has no rows. */
final class Probe implements Check {
    private final Reading key;
    private final Trie trie;
    private final int level;
    private final long[] keys;
    private final Bisection bisection;

    /** @param level which of the atom's keys the variable is */
    Probe(Reading key, Trie trie, int level, int capacity) {
        this.key = key;
        this.trie = trie;
        this.level = level;
        this.keys = new long[capacity];
        this.bisection = new Bisection(level == 0 ? 0 : capacity);
    }

    @Override
    public void apply(Batch batch) {
        key.gather(batch, keys);
        if (level == 0) {
            trie.index.firstKeys.lookUp(keys, batch.size, batch.blank(trie.atom), batch.passed);
        } else {
            narrow(trie.index.lanes[level], batch.ranges(trie.atom), batch.size);
        }
        batch.keepMatched(trie.atom);
    }

    private void narrow(long[] sorted, long[] ranges, int count) {
        long[] firsts = bisection.seek(sorted, ranges, keys, count, 0);
        for (int i = 0; i < count; i++) {
            int from = Index.from(firsts[i]);
            int to = Index.to(ranges[i]);
            ranges[i] = from < to && sorted[from] == keys[i] ? Index.range(from, Sorted.endOfRun(sorted, from, to)) : 0;
        }
    }
}
