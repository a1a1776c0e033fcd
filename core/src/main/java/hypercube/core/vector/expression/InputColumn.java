package hypercube.core.vector.expression;

import hypercube.core.layout.PackedColumn;
import hypercube.core.tile.WordColumn;
import hypercube.core.vector.BatchColumn;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.VectorExpression;

/** One of the batch's own columns. */
public record InputColumn(int column) implements VectorExpression {
    @Override
    public WordColumn evaluate(RowBatch batch) {
        return batch.values(column);
    }

    /** The batch's column, if the expression is one that refers to rows of a {@link PackedColumn}. Otherwise null. */
    static BatchColumn packed(VectorExpression expression, RowBatch batch) {
        BatchColumn column =
                expression instanceof InputColumn input ? batch.columns().get(input.column) : null;
        return column != null && column.source() instanceof PackedColumn ? column : null;
    }
}
