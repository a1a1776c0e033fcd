package hypercube.core.join;

import hypercube.core.tile.RecordField;

/** A key or a measure of an atom, which all the rows of a tuple's range agree on. */
record TupleValue(AtomTrie trie, int column, Kind kind) {
    /** A key is read as it is, and a measure as a double that {@link TrieIndex#sortable sorts as a long}. */
    enum Kind {
        KEY,
        INTEGER,
        FLOATING
    }

    RecordField field() {
        return trie.index.layout.column(column).words();
    }

    /** Its word in each tuple. */
    void gather(TupleBatch batch, long[] words) {
        gather(batch.ranges(trie.atom), batch.size, words);
    }

    /** Its word at the start of each range. */
    void gather(long[] ranges, int count, long[] words) {
        trie.index.gather(field(), ranges, count, words);
        if (kind == Kind.INTEGER) {
            for (int i = 0; i < count; i++) {
                words[i] = TrieIndex.sortable(words[i]);
            }
        } else if (kind == Kind.FLOATING) {
            for (int i = 0; i < count; i++) {
                words[i] = TrieIndex.sortable(Double.longBitsToDouble(words[i]));
            }
        }
    }
}
