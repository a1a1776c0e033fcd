package hypercube.core.vector.expression;

import hypercube.core.tile.ShortStrings;
import hypercube.core.tile.WordColumn;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.VectorExpression;
import hypercube.core.vector.keys.ValueOrder;
import java.util.List;

/** Compares the values of two expressions of one kind, which is not opaque. */
public final class Comparisons {
    private Comparisons() {}

    public static VectorExpression equal(ValueKind kind, VectorExpression left, VectorExpression right) {
        return batch -> equal(kind, left.evaluate(batch), right.evaluate(batch));
    }

    public static VectorExpression less(ValueKind kind, VectorExpression left, VectorExpression right) {
        return batch -> less(kind, left.evaluate(batch), right.evaluate(batch));
    }

    /** Never null: a null equals a null, and nothing else. */
    public static VectorExpression notDistinct(ValueKind kind, VectorExpression first, VectorExpression second) {
        return batch -> {
            WordColumn left = first.evaluate(batch);
            WordColumn right = second.evaluate(batch);
            long[] verdicts = equal(kind, left, right).words();
            for (int row = 0; left.nulls() != null && row < verdicts.length; row++) {
                verdicts[row] |= left.isNull(row) & right.isNull(row) ? 1 : 0;
            }
            return new WordColumn(verdicts, null, null);
        };
    }

    /** The lesser or the greater value. A null counts only if both are, and of two equal values the first is taken. */
    public static VectorExpression extreme(
            ValueKind kind, boolean isLeast, VectorExpression first, VectorExpression second) {
        return batch -> {
            WordColumn left = first.evaluate(batch);
            WordColumn right = second.evaluate(batch);
            long[] takesRight = (isLeast ? less(kind, right, left) : less(kind, left, right)).words();
            for (int row = 0; left.nulls() != null && row < takesRight.length; row++) {
                takesRight[row] |= left.isNull(row) ? 1 : 0;
            }
            if (left.heap() == null && right.heap() == null) {
                return blended(takesRight, left, right);
            }
            var choice = new CaseWhen(
                    kind, List.of(new CaseWhen.Branch(new InputColumn(0), new InputColumn(1))), new InputColumn(2));
            return choice.evaluate(RowBatch.of(batch.size(), new WordColumn(takesRight, null, null), right, left));
        };
    }

    /** Overwrites the choices. */
    private static WordColumn blended(long[] takesRight, WordColumn left, WordColumn right) {
        long[] leftWords = left.words();
        long[] rightWords = right.words();
        for (int row = 0; row < takesRight.length; row++) {
            takesRight[row] = leftWords[row] ^ (leftWords[row] ^ rightWords[row]) & -takesRight[row];
        }
        boolean[] nulls = left.nulls() == null || right.nulls() == null
                ? null
                : left.nulls().clone();
        for (int row = 0; nulls != null && row < nulls.length; row++) {
            nulls[row] &= right.nulls()[row];
        }
        return new WordColumn(takesRight, nulls, null);
    }

    private static WordColumn equal(ValueKind kind, WordColumn left, WordColumn right) {
        boolean[] nulls = Loops.nullsOfEither(left, right);
        long[] verdicts = new long[left.words().length];
        if (kind == ValueKind.BYTES) {
            byte[] leftHeap = Loops.heapOf(left);
            byte[] rightHeap = Loops.heapOf(right);
            for (int row = 0; row < verdicts.length; row++) {
                verdicts[row] = ShortStrings.equal(leftHeap, left.words()[row], rightHeap, right.words()[row]) ? 1 : 0;
            }
        } else {
            Ranks ranks = Ranks.of(kind, left, right, nulls);
            for (int row = 0; row < verdicts.length; row++) {
                verdicts[row] = Loops.isZero(ranks.left[row] ^ ranks.right[row]);
            }
        }
        return Loops.column(verdicts, nulls, null);
    }

    private static WordColumn less(ValueKind kind, WordColumn left, WordColumn right) {
        boolean[] nulls = Loops.nullsOfEither(left, right);
        long[] verdicts = new long[left.words().length];
        Ranks ranks = Ranks.of(kind, left, right, nulls);
        for (int row = 0; row < verdicts.length; row++) {
            verdicts[row] = Loops.isLess(ranks.left[row], ranks.right[row]);
        }
        return Loops.column(verdicts, nulls, null);
    }

    /** For each row, two words that compare as its two values do. */
    private record Ranks(long[] left, long[] right) {
        static Ranks of(ValueKind kind, WordColumn left, WordColumn right, boolean[] nulls) {
            if (kind == ValueKind.FLOATING) {
                return new Ranks(ofDoubles(left.words()), ofDoubles(right.words()));
            }
            if (left.heap() == null && right.heap() == null) {
                return new Ranks(left.words(), right.words());
            }
            long[] signs = new long[left.words().length];
            for (int row = 0; row < signs.length; row++) {
                if (nulls == null || !nulls[row]) {
                    signs[row] = ValueOrder.compare(kind, left, row, right, row);
                }
            }
            return new Ranks(signs, new long[signs.length]);
        }

        private static long[] ofDoubles(long[] bits) {
            long[] ranks = new long[bits.length];
            for (int row = 0; row < ranks.length; row++) {
                ranks[row] = ValueOrder.floatingRank(bits[row]);
            }
            return ranks;
        }
    }
}
