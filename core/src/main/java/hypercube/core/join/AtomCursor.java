package hypercube.core.join;

import hypercube.core.tile.WordColumn;
import java.util.Arrays;

/**
 * The host's view of one scanned atom in a batch of tuples. A column is gathered for the whole batch when it is first
 * read, since reading it tuple by tuple would miss the cache at each.
 */
public final class AtomCursor {
    private final TupleBatchView tuples;
    private final AtomTrie trie;
    private final int[] rows;
    private final WordColumn[] gathered;
    private final long[][] words;
    private final boolean[][] nulls;
    private boolean located;
    /** Written so that the reads that fill the cache are not optimised away. */
    int touched;

    AtomCursor(TupleBatchView tuples, AtomTrie trie, int columns) {
        this.tuples = tuples;
        this.trie = trie;
        this.rows = new int[tuples.batch.capacity];
        this.gathered = new WordColumn[columns];
        this.words = new long[columns][];
        this.nulls = new boolean[columns][];
    }

    /** The column's values, with a row for each tuple of the batch. */
    public WordColumn column(int column) {
        WordColumn known = gathered[column];
        return known != null ? known : (gathered[column] = gather(column));
    }

    /** The row of the current tuple. */
    public int row() {
        return tuples.current;
    }

    void reset() {
        if (located) {
            Arrays.fill(gathered, null);
            located = false;
        }
    }

    private WordColumn gather(int column) {
        int size = tuples.batch.size;
        if (!located) {
            long[] ranges = tuples.batch.ranges(trie.atom);
            for (int i = 0; i < size; i++) {
                rows[i] = trie.index.rows[TrieIndex.from(ranges[i])];
            }
            located = true;
        }
        WordColumn whole = trie.index.input.columns()[column];
        long[] values = words[column] = words[column] == null ? new long[rows.length] : words[column];
        for (int i = 0; i < size; i++) {
            values[i] = whole.words()[rows[i]];
        }
        var some = new WordColumn(values, whole.nulls() == null ? null : gatherNulls(column, whole), whole.heap());
        if (some.heap() != null && some.heap().length > 0) {
            touch(some, size);
        }
        return some;
    }

    private boolean[] gatherNulls(int column, WordColumn whole) {
        boolean[] flags = nulls[column] = nulls[column] == null ? new boolean[rows.length] : nulls[column];
        for (int i = 0; i < tuples.batch.size; i++) {
            flags[i] = whole.nulls()[rows[i]];
        }
        return flags;
    }

    private void touch(WordColumn column, int size) {
        int sum = 0;
        for (int i = 0; i < size; i++) {
            sum += column.heap()[Math.min(column.offset(i), column.heap().length - 1)];
        }
        touched = sum;
    }
}
