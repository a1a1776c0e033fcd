package hypercube.core.vector;

import hypercube.core.tile.WordColumn;

/** Computes a value for each row of a batch. It may have state, so each operator gets one of its own. */
public interface VectorExpression {
    /** The result's arrays are exactly as long as the batch, and never change afterwards. */
    WordColumn evaluate(RowBatch batch);

    /** For a condition: writes the rows for which it is true in ascending order, and returns how many they are. */
    default int select(RowBatch batch, int[] passing) {
        long[] verdicts = evaluate(batch).words();
        int count = 0;
        for (int row = 0; row < batch.size(); row++) {
            passing[count] = row;
            count += (int) verdicts[row];
        }
        return count;
    }
}
