package hypercube.core.vector.stream;

import hypercube.core.vector.BatchColumn;
import hypercube.core.vector.Operator;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.VectorExpression;
import hypercube.core.vector.expression.InputColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Gives each batch once for each of its projections. With several, it expands rows for a ROLLUP or the like.
 *
 * <p>A column is computed only when it is read, and only for the rows that are left by then. So a row that a later
 * filter drops raises no error here. A value may be computed more than once, so the expressions must be deterministic.
 */
public final class ProjectOperator implements Operator {
    private static final int[] ROW_NUMBERS =
            IntStream.range(0, RowBatch.MOST_ROWS).toArray();

    private final Operator input;
    private final List<List<VectorExpression>> projections;
    private RowBatch current;
    private int[] allRows = {};
    private int nextProjection;

    public ProjectOperator(Operator input, List<List<VectorExpression>> projections) {
        this.input = input;
        this.projections = projections;
    }

    @Override
    public RowBatch next() {
        if (nextProjection == 0) {
            current = input.next();
            if (current == null) {
                return null;
            }
            allRows = allRows.length == current.size() ? allRows : Arrays.copyOf(ROW_NUMBERS, current.size());
        }
        var columns = new ArrayList<BatchColumn>();
        for (VectorExpression value : projections.get(nextProjection)) {
            columns.add(
                    value instanceof InputColumn column
                            ? current.columns().get(column.column())
                            : new BatchColumn(new ComputedColumn(value, current, allRows), allRows));
        }
        nextProjection = (nextProjection + 1) % projections.size();
        return new RowBatch(current.size(), columns);
    }

    @Override
    public void close() {
        input.close();
    }
}
