package hypercube.core.vector.expression;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.BatchColumn;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.VectorExpression;
import java.util.ArrayList;

/** Shows an expression only some columns, numbered in this order, so that it does not thin the others with its rows. */
public record OverColumns(int[] columns, VectorExpression expression) implements VectorExpression {
    @Override
    public WordColumn evaluate(RowBatch batch) {
        return expression.evaluate(narrowed(batch));
    }

    @Override
    public int select(RowBatch batch, int[] passing) {
        return expression.select(narrowed(batch), passing);
    }

    private RowBatch narrowed(RowBatch batch) {
        var shown = new ArrayList<BatchColumn>(columns.length);
        for (int column : columns) {
            shown.add(batch.columns().get(column));
        }
        return new RowBatch(batch.size(), shown);
    }
}
