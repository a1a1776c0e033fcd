package hypercube.core.vector.expression;

import hypercube.core.layout.PackedColumn;
import hypercube.core.tile.WordColumn;
import hypercube.core.vector.BatchColumn;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.VectorExpression;

/** Whether there is a value. Of a shard's column, no value is read. */
public record IsNotNull(VectorExpression argument) implements VectorExpression {
    @Override
    public WordColumn evaluate(RowBatch batch) {
        boolean[] nulls = nulls(batch);
        long[] verdicts = new long[batch.size()];
        for (int row = 0; row < verdicts.length; row++) {
            verdicts[row] = nulls != null && nulls[row] ? 0 : 1;
        }
        return new WordColumn(verdicts, null, null);
    }

    @Override
    public int select(RowBatch batch, int[] passing) {
        boolean[] nulls = nulls(batch);
        if (nulls == null) {
            return Loops.selectAll(batch.size(), passing);
        }
        int count = 0;
        for (int row = 0; row < nulls.length; row++) {
            passing[count] = row;
            count += nulls[row] ? 0 : 1;
        }
        return count;
    }

    private boolean[] nulls(RowBatch batch) {
        BatchColumn column = InputColumn.packed(argument, batch);
        return column == null
                ? argument.evaluate(batch).nulls()
                : ((PackedColumn) column.source()).gatherNulls(column.rows(), 0, batch.size());
    }
}
