package hypercube.core.vector.keys;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.ColumnSource;

/**
 * Numbers only the first row of each run of equal keys, as a shard has them. Rows of one column that have the same word
 * have the same value, whatever its kind, so no string is read for the others.
 */
final class KeyRuns implements KeyMemo.Numbering {
    private static final int BATCHES_BETWEEN_TRIES = 16;

    private final KeyMemo.Numbering numbering;
    private int batchesToSkip;

    KeyRuns(KeyMemo.Numbering numbering) {
        this.numbering = numbering;
    }

    @Override
    public void number(WordColumn[] keys, int count, int[] numbers) {
        if (batchesToSkip-- > 0 || !numberedByRuns(keys, count, numbers)) {
            numbering.number(keys, count, numbers);
        }
    }

    /** Returns false if the runs are too short to gain by. */
    private boolean numberedByRuns(WordColumn[] keys, int count, int[] numbers) {
        long[] begins = new long[count];
        begins[0] = 1;
        for (WordColumn key : keys) {
            KeyChanges.markWords(key, begins);
        }
        int[] firstRows = new int[count];
        int runs = 0;
        for (int row = 0; row < count; row++) {
            firstRows[runs] = row;
            runs += (int) begins[row];
            numbers[row] = runs - 1;
        }
        batchesToSkip = runs > count / 2 ? BATCHES_BETWEEN_TRIES : 0;
        if (batchesToSkip > 0) {
            return false;
        }
        var firstKeys = new WordColumn[keys.length];
        for (int key = 0; key < keys.length; key++) {
            firstKeys[key] = new ColumnSource.Flat(keys[key]).gather(firstRows, 0, runs);
        }
        int[] ofRuns = new int[runs];
        numbering.number(firstKeys, runs, ofRuns);
        for (int row = 0; row < count; row++) {
            numbers[row] = ofRuns[numbers[row]];
        }
        return true;
    }
}
