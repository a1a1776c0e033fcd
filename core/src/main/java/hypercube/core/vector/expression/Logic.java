package hypercube.core.vector.expression;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.VectorExpression;

/** Three-valued logic. The second operand is computed only for the rows that the first leaves undecided. */
public final class Logic {
    private Logic() {}

    public static VectorExpression not(VectorExpression argument) {
        return Loops.unary(argument, (values, results) -> {
            for (int row = 0; row < results.length; row++) {
                results[row] = values[row] ^ 1;
            }
        });
    }

    public static VectorExpression and(VectorExpression left, VectorExpression right) {
        return InRange.ofBoth(left, right).orElse(batch -> connect(0, left.evaluate(batch), right, batch));
    }

    public static VectorExpression or(VectorExpression left, VectorExpression right) {
        return batch -> connect(1, left.evaluate(batch), right, batch);
    }

    /** Null where the condition, which is shown the values as its only column, is true of them. */
    public static VectorExpression nullWhere(VectorExpression argument, VectorExpression condition) {
        return batch -> {
            WordColumn values = argument.evaluate(batch);
            int[] rows = new int[batch.size()];
            int count = condition.select(RowBatch.of(batch.size(), values), rows);
            if (count == 0) {
                return values;
            }
            boolean[] nulls = values.nulls() == null
                    ? new boolean[rows.length]
                    : values.nulls().clone();
            for (int i = 0; i < count; i++) {
                nulls[rows[i]] = true;
            }
            return Loops.column(values.words().clone(), nulls, values.heap());
        };
    }

    /** @param decisive the value of either operand that is also the result, whatever the other is */
    private static WordColumn connect(long decisive, WordColumn left, VectorExpression second, RowBatch batch) {
        long[] leftWords = left.words();
        int[] undecided = new int[batch.size()];
        int count = 0;
        for (int row = 0; row < leftWords.length; row++) {
            undecided[count] = row;
            count += (int) (leftWords[row] ^ decisive) | (left.isNull(row) ? 1 : 0);
        }
        if (count == 0) {
            return left;
        }
        WordColumn right = second.evaluate(Loops.thinned(batch, undecided, count));
        long[] rightWords = right.words();
        long[] results = leftWords.clone();
        for (int i = 0; i < count; i++) {
            results[undecided[i]] = rightWords[i];
        }
        boolean[] nulls = left.nulls() == null && right.nulls() == null ? null : new boolean[results.length];
        for (int i = 0; nulls != null && i < count; i++) {
            nulls[undecided[i]] = right.isNull(i) | left.isNull(undecided[i]) & rightWords[i] != decisive;
        }
        return Loops.column(results, nulls, null);
    }
}
