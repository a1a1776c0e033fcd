package hypercube.core.vector.stream;

import hypercube.core.vector.Operator;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.VectorExpression;

/** Gives the rows for which a condition is true. */
public final class FilterOperator implements Operator {
    private final Operator input;
    private final VectorExpression condition;
    private final int[] passing = new int[RowBatch.MOST_ROWS];

    public FilterOperator(Operator input, VectorExpression condition) {
        this.input = input;
        this.condition = condition;
    }

    @Override
    public RowBatch next() {
        for (RowBatch batch = input.next(); batch != null; batch = input.next()) {
            int count = condition.select(batch, passing);
            if (count > 0) {
                return count == batch.size() ? batch : batch.take(passing, count);
            }
        }
        return null;
    }

    @Override
    public void close() {
        input.close();
    }
}
