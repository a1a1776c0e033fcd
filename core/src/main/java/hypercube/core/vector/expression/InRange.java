package hypercube.core.vector.expression;

import hypercube.core.layout.PackedColumn;
import hypercube.core.tile.RangeFilter;
import hypercube.core.tile.WordColumn;
import hypercube.core.vector.BatchColumn;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.VectorExpression;
import java.util.Optional;

/** Whether an exact value is from {@code low} to {@code high}. A filter on a shard's column compares its codes. */
public record InRange(VectorExpression argument, long low, long high) implements VectorExpression {
    /** The one range that stands for both conditions, if they are ranges of the same column. */
    public static Optional<VectorExpression> ofBoth(VectorExpression left, VectorExpression right) {
        if (left instanceof InRange first
                && right instanceof InRange second
                && first.argument.equals(second.argument)) {
            return Optional.of(
                    new InRange(first.argument, Math.max(first.low, second.low), Math.min(first.high, second.high)));
        }
        return Optional.empty();
    }

    @Override
    public WordColumn evaluate(RowBatch batch) {
        WordColumn values = argument.evaluate(batch);
        long[] words = values.words();
        long[] verdicts = new long[words.length];
        if (low <= high) {
            for (int row = 0; row < verdicts.length; row++) {
                verdicts[row] = 1 - RangeFilter.exceeds(words[row] - low, high - low);
            }
        }
        return Loops.column(verdicts, values.nulls(), null);
    }

    @Override
    public int select(RowBatch batch, int[] passing) {
        BatchColumn column = InputColumn.packed(argument, batch);
        return column == null
                ? VectorExpression.super.select(batch, passing)
                : ((PackedColumn) column.source()).select(low, high, column.rows(), passing);
    }
}
