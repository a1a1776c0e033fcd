package hypercube.core.vector.expression;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.VectorExpression;
import hypercube.core.vector.keys.Int128;
import hypercube.core.vector.keys.ValueOrder;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.function.DoubleUnaryOperator;

/** Arithmetic on doubles, and conversions to and from them. */
public final class FloatingKernels {
    /** The greatest power of ten that a double holds exactly. */
    public static final int MOST_EXACT_DIGITS = 22;

    private static final long MOST_EXACT_INTEGER = 1L << 52;

    /** Well above the relative error of scaling a double, and of reading it as the decimal that it prints as. */
    private static final double DOUBT = 0x1p-48;

    private static final int QUOTIENT_BITS = 60;

    private FloatingKernels() {}

    public static VectorExpression add(VectorExpression first, VectorExpression second) {
        return Loops.binary(first, second, (left, right, results) -> {
            for (int row = 0; row < results.length; row++) {
                results[row] = word(value(left[row]) + value(right[row]));
            }
        });
    }

    public static VectorExpression subtract(VectorExpression first, VectorExpression second) {
        return Loops.binary(first, second, (left, right, results) -> {
            for (int row = 0; row < results.length; row++) {
                results[row] = word(value(left[row]) - value(right[row]));
            }
        });
    }

    public static VectorExpression multiply(VectorExpression first, VectorExpression second) {
        return Loops.binary(first, second, (left, right, results) -> {
            for (int row = 0; row < results.length; row++) {
                results[row] = word(value(left[row]) * value(right[row]));
            }
        });
    }

    /** A division by zero declines the batch. */
    public static VectorExpression divide(VectorExpression dividend, VectorExpression divisor) {
        return Loops.mapped(dividend, divisor, (left, right) -> word(value(left) / nonZero(right)));
    }

    public static VectorExpression remainder(VectorExpression dividend, VectorExpression divisor) {
        return Loops.mapped(dividend, divisor, (left, right) -> word(value(left) % nonZero(right)));
    }

    public static VectorExpression apply(VectorExpression argument, DoubleUnaryOperator function) {
        return Loops.mapped(argument, bits -> word(function.applyAsDouble(value(bits))));
    }

    public static VectorExpression power(VectorExpression base, VectorExpression exponent) {
        return Loops.mapped(base, exponent, (left, right) -> word(StrictMath.pow(value(left), value(right))));
    }

    /** The nearest float, which going through a double would not always give. */
    public static VectorExpression floatOfInteger(VectorExpression argument) {
        return Loops.mapped(argument, integer -> word((float) integer));
    }

    /** The nearest double to a decimal, or with a scale of 0 to an integer. */
    public static VectorExpression ofDecimal(VectorExpression argument, int scale) {
        double unit = DecimalKernels.approximatePowerOfTen(scale);
        BigInteger exactUnit = BigInteger.TEN.pow(scale);
        long limit = scale <= MOST_EXACT_DIGITS ? MOST_EXACT_INTEGER : 0;
        return batch -> {
            WordColumn values = argument.evaluate(batch);
            long[] unscaled = WideDecimals.words(values);
            long[] results = new long[unscaled.length];
            var wide = new Int128();
            for (int row = 0; row < results.length; row++) {
                boolean isExact = unscaled[row] >= -limit && unscaled[row] <= limit;
                double quick = isExact
                        ? unscaled[row] / unit
                        : limit == 0 ? Double.NaN : wide.read(values, row).dividedBy(unit);
                results[row] = word(
                        Double.isNaN(quick) ? nearestQuotient(ValueOrder.unscaled(values, row), exactUnit) : quick);
            }
            return new WordColumn(results, values.nulls(), null);
        };
    }

    /** Drops the fraction. A value beyond the integers of 64 bits declines the batch. */
    public static VectorExpression toInteger(VectorExpression argument) {
        return Loops.mapped(argument, bits -> {
            Declined.unless(Math.abs(value(bits)) < 0x1p63);
            return (long) value(bits);
        });
    }

    /** Rounds the decimal that a double prints as, halves away from zero. Its unscaled value must fit a word. */
    public static VectorExpression toDecimal(VectorExpression argument, int scale) {
        double unit = DecimalKernels.approximatePowerOfTen(scale);
        return Loops.mapped(argument, bits -> {
            double scaled = value(bits) * unit;
            Declined.unless(Double.isFinite(scaled));
            return isClearOfHalf(scaled)
                    ? (long) Math.rint(scaled)
                    : rounded(bits, scale, RoundingMode.HALF_UP).unscaledValue().longValueExact();
        });
    }

    /** Rounds the decimal that a double prints as to the nearest with up to {@link #MOST_EXACT_DIGITS} places or zeros. */
    public static VectorExpression round(VectorExpression argument, int scale, RoundingMode halves) {
        double unit = DecimalKernels.approximatePowerOfTen(Math.abs(scale));
        return Loops.mapped(argument, bits -> {
            double scaled = scale < 0 ? value(bits) / unit : value(bits) * unit;
            if (isClearOfHalf(scaled)) {
                return word((scale < 0 ? Math.rint(scaled) * unit : Math.rint(scaled) / unit) + 0.0);
            }
            return Double.isFinite(value(bits))
                    ? word(rounded(bits, scale, halves).doubleValue())
                    : bits;
        });
    }

    /**
     * {@link BigDecimal#doubleValue} would print and parse it. This divides to a few bits more than a double has, and
     * sets the last if anything remains, so that rounding them is rounding the exact quotient.
     */
    private static double nearestQuotient(BigInteger dividend, BigInteger divisor) {
        BigInteger magnitude = dividend.abs();
        int shift = QUOTIENT_BITS - magnitude.bitLength() + divisor.bitLength();
        BigInteger[] parts =
                magnitude.shiftLeft(Math.max(0, shift)).divideAndRemainder(divisor.shiftLeft(Math.max(0, -shift)));
        return dividend.signum() * Math.scalb((double) (parts[0].longValue() | parts[1].signum()), -shift);
    }

    private static boolean isClearOfHalf(double scaled) {
        return 0.5 - Math.abs(scaled - Math.rint(scaled)) > Math.abs(scaled) * DOUBT;
    }

    private static BigDecimal rounded(long bits, int scale, RoundingMode halves) {
        return BigDecimal.valueOf(value(bits)).setScale(scale, halves);
    }

    private static double nonZero(long bits) {
        Declined.unless(value(bits) != 0);
        return value(bits);
    }

    private static double value(long word) {
        return Double.longBitsToDouble(word);
    }

    private static long word(double value) {
        return Double.doubleToRawLongBits(value);
    }
}
