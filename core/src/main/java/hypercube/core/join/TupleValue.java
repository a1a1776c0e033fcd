package hypercube.core.join;

/** A key or a measure of an atom, which all the rows of a tuple's range agree on. */
record TupleValue(AtomTrie trie, int indexColumn) {
    /** Its word in each tuple. */
    void gather(TupleBatch batch, long[] words) {
        trie.index.gather(indexColumn, batch.ranges(trie.atom), batch.size, words);
    }
}
