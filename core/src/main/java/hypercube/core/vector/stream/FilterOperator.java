package hypercube.core.vector.stream;

import hypercube.core.vector.Operator;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.VectorExpression;

/**
 * Gives the rows for which a condition is true. If the condition fails for a batch, its rows are tested one at a time and
 * only as they are asked for, so that a LIMIT which is reached before the failing row meets no error.
 */
public final class FilterOperator implements Operator {
    private final Operator input;
    private final VectorExpression condition;
    private final int[] passing = new int[RowBatch.MOST_ROWS];

    /** The batch that failed as a whole, while it has rows from {@code nextRow} on. */
    private RowBatch failed;

    private int nextRow;

    public FilterOperator(Operator input, VectorExpression condition) {
        this.input = input;
        this.condition = condition;
    }

    @Override
    public RowBatch next() {
        for (RowBatch batch = read(); batch != null; batch = read()) {
            int count = select(batch);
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

    private RowBatch read() {
        return failed != null && nextRow < failed.size() ? failed.slice(nextRow, ++nextRow) : input.next();
    }

    private int select(RowBatch batch) {
        try {
            return condition.select(batch, passing);
        } catch (Exception failure) {
            if (batch.size() == 1) {
                throw failure;
            }
            failed = batch;
            nextRow = 0;
            return 0;
        }
    }
}
