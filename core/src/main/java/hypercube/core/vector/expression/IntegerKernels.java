package hypercube.core.vector.expression;

import hypercube.core.tile.RangeFilter;
import hypercube.core.tile.WordColumn;
import hypercube.core.vector.VectorExpression;
import java.util.function.LongBinaryOperator;

/** Arithmetic on words as integers of 64 bits. An overflow or a division by zero declines the batch. */
public final class IntegerKernels {
    private IntegerKernels() {}

    public static VectorExpression add(VectorExpression first, VectorExpression second) {
        return Loops.binary(first, second, (left, right, results) -> {
            long overflows = 0;
            for (int row = 0; row < results.length; row++) {
                long sum = left[row] + right[row];
                overflows |= (left[row] ^ sum) & (right[row] ^ sum);
                results[row] = sum;
            }
            Declined.unless(overflows >= 0);
        });
    }

    public static VectorExpression subtract(VectorExpression first, VectorExpression second) {
        return Loops.binary(first, second, (left, right, results) -> {
            long overflows = 0;
            for (int row = 0; row < results.length; row++) {
                long difference = left[row] - right[row];
                overflows |= (left[row] ^ right[row]) & (left[row] ^ difference);
                results[row] = difference;
            }
            Declined.unless(overflows >= 0);
        });
    }

    public static VectorExpression multiply(VectorExpression first, VectorExpression second) {
        return Loops.binary(first, second, (left, right, results) -> {
            long overflows = 0;
            for (int row = 0; row < results.length; row++) {
                long product = left[row] * right[row];
                overflows |= Math.multiplyHigh(left[row], right[row]) ^ product >> 63;
                results[row] = product;
            }
            Declined.unless(overflows == 0);
        });
    }

    /** Rounds towards zero. */
    public static VectorExpression divide(VectorExpression dividend, VectorExpression divisor) {
        return Loops.mapped(dividend, divisor, (left, right) -> right == -1 ? Math.negateExact(left) : left / right);
    }

    public static VectorExpression floorDivide(VectorExpression dividend, long divisor) {
        return Loops.mapped(dividend, value -> Math.floorDiv(value, divisor));
    }

    /** It has the dividend's sign. */
    public static VectorExpression remainder(VectorExpression dividend, VectorExpression divisor) {
        return Loops.mapped(dividend, divisor, (left, right) -> left % right);
    }

    /** It is never negative. A divisor that is not positive declines the batch. */
    public static VectorExpression modulus(VectorExpression dividend, VectorExpression divisor) {
        return Loops.mapped(dividend, within(divisor, 0, Long.MAX_VALUE), Math::floorMod);
    }

    public static VectorExpression abs(VectorExpression argument) {
        return Loops.unary(argument, (values, results) -> {
            long overflows = 0;
            for (int row = 0; row < results.length; row++) {
                results[row] = Math.abs(values[row]);
                overflows |= results[row];
            }
            Declined.unless(overflows >= 0);
        });
    }

    /** Any other function of two words, such as one of their bits. */
    public static VectorExpression apply(VectorExpression left, VectorExpression right, LongBinaryOperator function) {
        return Loops.mapped(left, right, function);
    }

    /** The same values, provided that each is a word in this range, which includes zero. */
    public static VectorExpression within(VectorExpression argument, long least, long most) {
        return batch -> {
            WordColumn values = WideDecimals.inWordsIfPossible(argument.evaluate(batch));
            Declined.unless(values.heap() == null && areWithin(values.words(), least, most));
            return values;
        };
    }

    private static boolean areWithin(long[] words, long least, long most) {
        long outside = 0;
        for (long word : words) {
            outside |= RangeFilter.exceeds(word - least, most - least);
        }
        return outside == 0;
    }
}
