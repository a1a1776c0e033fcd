package hypercube.core.vector.expression;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.VectorExpression;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/**
 * Makes kernels that give null where an argument is null.
 *
 * <p>A cheap operation brings its own loop, which the JIT compiler can vectorise, and which also runs over the zero
 * words of nulls. A dearer one is mapped over the rows that are not null, at the price of a call for each.
 */
final class Loops {
    private static final byte[] NO_BYTES = {};
    private static final int[] ALL_ROWS = IntStream.range(0, RowBatch.MOST_ROWS).toArray();

    interface Unary {
        void run(long[] values, long[] results);
    }

    interface Binary {
        void run(long[] left, long[] right, long[] results);
    }

    private Loops() {}

    static VectorExpression unary(VectorExpression argument, Unary loop) {
        return batch -> {
            WordColumn values = argument.evaluate(batch);
            long[] results = new long[batch.size()];
            loop.run(values.words(), results);
            return column(results, values.nulls(), null);
        };
    }

    static VectorExpression binary(VectorExpression first, VectorExpression second, Binary loop) {
        return batch -> {
            WordColumn left = first.evaluate(batch);
            WordColumn right = second.evaluate(batch);
            long[] results = new long[batch.size()];
            loop.run(left.words(), right.words(), results);
            return column(results, nullsOfEither(left, right), null);
        };
    }

    static VectorExpression mapped(VectorExpression argument, LongUnaryOperator function) {
        return batch -> {
            WordColumn values = argument.evaluate(batch);
            long[] words = values.words();
            boolean[] nulls = values.nulls();
            long[] results = new long[batch.size()];
            for (int row = 0; row < results.length; row++) {
                if (nulls == null || !nulls[row]) {
                    results[row] = function.applyAsLong(words[row]);
                }
            }
            return new WordColumn(results, nulls, null);
        };
    }

    static VectorExpression mapped(VectorExpression first, VectorExpression second, LongBinaryOperator function) {
        return batch -> {
            WordColumn left = first.evaluate(batch);
            WordColumn right = second.evaluate(batch);
            boolean[] nulls = nullsOfEither(left, right);
            long[] results = new long[batch.size()];
            for (int row = 0; row < results.length; row++) {
                if (nulls == null || !nulls[row]) {
                    results[row] = function.applyAsLong(left.words()[row], right.words()[row]);
                }
            }
            return new WordColumn(results, nulls, null);
        };
    }

    /** Clears the words of the nulls. */
    static WordColumn column(long[] words, boolean[] nulls, byte[] heap) {
        if (nulls != null) {
            for (int row = 0; row < words.length; row++) {
                words[row] &= (nulls[row] ? 1 : 0) - 1;
            }
        }
        return new WordColumn(words, nulls, heap);
    }

    static boolean[] nullsOfEither(WordColumn left, WordColumn right) {
        if (left.nulls() == null || right.nulls() == null || left.nulls() == right.nulls()) {
            return left.nulls() == null ? right.nulls() : left.nulls();
        }
        boolean[] either = left.nulls().clone();
        boolean[] more = right.nulls();
        for (int row = 0; row < either.length; row++) {
            either[row] |= more[row];
        }
        return either;
    }

    /** A column of strings that has only nulls may lack its heap. */
    static byte[] heapOf(WordColumn strings) {
        return strings.heap() == null ? NO_BYTES : strings.heap();
    }

    /** Writes the numbers of so many rows, and returns that count. */
    static int selectAll(int count, int[] rows) {
        System.arraycopy(ALL_ROWS, 0, rows, 0, count);
        return count;
    }

    /** The first {@code count} of these rows, which ascend. */
    static RowBatch thinned(RowBatch batch, int[] rows, int count) {
        return count == batch.size() ? batch : batch.take(rows, count);
    }

    /** 1 or 0, without a branch. */
    static long isLess(long left, long right) {
        long difference = left - right;
        return (difference ^ (left ^ right) & (difference ^ left)) >>> 63;
    }

    /** 1 or 0, without a branch. */
    static long isZero(long word) {
        return (~word & word - 1) >>> 63;
    }
}
