package hypercube.core.join;

import hypercube.core.tile.RecordField;
import hypercube.core.tile.RecordLayout;
import hypercube.core.tile.WordColumn;
import java.util.Arrays;

/**
 * The host's view of one scanned atom in a batch of tuples. A column is gathered for the whole batch when it is first
 * read, since reading it tuple by tuple would miss the cache at each.
 */
public final class AtomCursor {
    private final TupleBatchView tuples;
    private final AtomTrie trie;
    private final WordColumn[] gathered;
    private final long[][] words;
    private final boolean[][] nulls;
    private boolean hasGathered;
    /** Written so that the reads that fill the cache are not optimised away. */
    int touched;

    AtomCursor(TupleBatchView tuples, AtomTrie trie, int columns) {
        this.tuples = tuples;
        this.trie = trie;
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
        if (hasGathered) {
            Arrays.fill(gathered, null);
            hasGathered = false;
        }
    }

    private WordColumn gather(int column) {
        int size = tuples.batch.size;
        long[] ranges = tuples.batch.ranges(trie.atom);
        TrieIndex index = trie.index;
        RecordLayout.Column stored = index.layout.column(column);
        long[] values = words[column] = words[column] == null ? new long[tuples.batch.capacity] : words[column];
        index.gather(stored.words(), ranges, size, values);
        boolean[] flags = stored.nulls().mask() == 0 ? null : gatherNulls(column, stored.nulls(), ranges);
        var some = new WordColumn(values, flags, index.heapOf(stored));
        for (int i = 0; some.heap() != null && i < size; i++) {
            values[i] = WordColumn.locate(index.offsetOf(stored, TrieIndex.from(ranges[i])), (int) values[i]);
        }
        if (stored.storage() == RecordLayout.Storage.IN_HEAP && some.heap().length > 0) {
            touch(some, size);
        }
        hasGathered = true;
        return some;
    }

    private boolean[] gatherNulls(int column, RecordField field, long[] ranges) {
        boolean[] flags = nulls[column] = nulls[column] == null ? new boolean[tuples.batch.capacity] : nulls[column];
        for (int i = 0; i < tuples.batch.size; i++) {
            flags[i] = field.get(trie.index.records, TrieIndex.from(ranges[i])) != 0;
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
