package hypercube.core.vector.keys;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;

/** Finds, in batch after batch, the rows whose key differs from that of the row before. The very first row does. */
public final class KeyChanges {
    private final KeyColumns keys;
    private RowBatch previous;

    public KeyChanges(KeyColumns keys) {
        this.keys = keys;
    }

    /** Gives 1 for each row that begins a new key, and 0 for the others. */
    public long[] next(RowBatch batch) {
        long[] changes = new long[batch.size()];
        for (int key = 0; key < keys.columns().length; key++) {
            mark(keys.kinds().get(key), batch.values(keys.columns()[key]), changes);
        }
        changes[0] = previous != null && keys.equal(previous, previous.size() - 1, batch, 0) ? 0 : 1;
        previous = batch;
        return changes;
    }

    /** Marks the rows whose word, or whose being null, differs from the row before. */
    static void markWords(WordColumn values, long[] changes) {
        long[] words = values.words();
        for (int row = 1; row < changes.length; row++) {
            long difference = words[row] ^ words[row - 1];
            changes[row] |= (difference | -difference) >>> 63;
        }
        boolean[] nulls = values.nulls();
        for (int row = 1; nulls != null && row < changes.length; row++) {
            changes[row] |= nulls[row] ^ nulls[row - 1] ? 1 : 0;
        }
    }

    private static void mark(ValueKind kind, WordColumn values, long[] changes) {
        if (ValueOrder.areWords(kind, values)) {
            markWords(values, changes);
            return;
        }
        long[] words = values.words();
        for (int row = 1; row < changes.length; row++) {
            // A null and an empty string may have the same word.
            if (changes[row] == 0 && (words[row] != words[row - 1] || (int) words[row] == 0)) {
                changes[row] = ValueOrder.equal(kind, values, row - 1, values, row) ? 0 : 1;
            }
        }
    }
}
