package hypercube.core.join;

/** A key or a measure of an atom, which all the rows of a tuple's range agree on. */
record Reading(Trie trie, int lane) {
    /** Its word in each tuple. */
    void gather(Batch batch, long[] words) {
        trie.index.gather(lane, batch.ranges(trie.atom), batch.size, words);
    }
}
