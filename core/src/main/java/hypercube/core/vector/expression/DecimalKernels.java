package hypercube.core.vector.expression;

import static hypercube.core.vector.expression.WideDecimals.TOO_WIDE;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.VectorExpression;
import hypercube.core.vector.keys.Int128;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Exact arithmetic on decimals of any width, whose scales are not negative.
 *
 * <p>Types grow much faster than values do, so each operation runs on words whatever its type. Only the rows whose
 * arguments or result do not fit a word are computed again: in two words where that is quick, or else as
 * {@link BigDecimal}. A result is rounded once, halves away from zero. One with too many digits, or a division by zero,
 * declines the batch.
 */
public final class DecimalKernels {
    public static final int WORD_DIGITS = 18;
    private static final int MOST_DIGITS = 38;

    /** An expression that gives unscaled values. */
    public record Operand(VectorExpression unscaled, int scale) {}

    /** The type of a result. */
    public record Digits(int precision, int scale) {
        private Int128 limit() {
            Int128 limit = new Int128().set(1);
            limit.shift(precision);
            return limit;
        }

        private long mostWord() {
            return precision > WORD_DIGITS ? Long.MAX_VALUE : Int128.powerOfTen(precision) - 1;
        }
    }

    /** Replaces the left value by the result, or returns false if it has no quick way to that. */
    private interface Widening {
        boolean apply(Int128 left, Int128 right);
    }

    private interface Exactly {
        BigDecimal apply(BigDecimal left, BigDecimal right);
    }

    private DecimalKernels() {}

    public static VectorExpression add(Operand left, Operand right, Digits result) {
        return sum(left, right, 1, result, BigDecimal::add);
    }

    public static VectorExpression subtract(Operand left, Operand right, Digits result) {
        return sum(left, right, -1, result, BigDecimal::subtract);
    }

    public static VectorExpression multiply(Operand first, Operand second, Digits result) {
        Loops.Binary inWords = (left, right, results) -> {
            for (int row = 0; row < results.length; row++) {
                results[row] = product(left[row], right[row]);
            }
            shift(results, result.scale - first.scale - second.scale, RoundingMode.HALF_UP);
        };
        Widening widening =
                (left, right) -> wideProduct(left, right) && left.shift(result.scale - first.scale - second.scale);
        return new Operation(first, second, result, inWords, widening, BigDecimal::multiply);
    }

    public static VectorExpression divide(Operand dividend, Operand divisor, Digits result) {
        var division = new DecimalDivision(result.scale - dividend.scale + divisor.scale);
        Loops.Binary inWords = (left, right, results) -> {
            for (int row = 0; row < results.length; row++) {
                results[row] = division.quotient(left[row], right[row]);
            }
        };
        Exactly exactly = (left, right) -> left.divide(right, result.scale, RoundingMode.HALF_UP);
        Widening widening = (left, right) ->
                left.fitsWord() && right.fitsWord() && division.wideQuotient(left.low(), right.low(), left);
        return new Operation(dividend, divisor, result, inWords, widening, exactly);
    }

    /** It has the dividend's sign. As in Spark, it fails if the quotient has too many digits. */
    public static VectorExpression remainder(Operand dividend, Operand divisor, Digits result) {
        int scale = Math.max(dividend.scale, divisor.scale);
        Loops.Binary inWords = (leftWords, rightWords, results) -> {
            long[] left = widened(leftWords, scale - dividend.scale);
            long[] right = widened(rightWords, scale - divisor.scale);
            for (int row = 0; row < results.length; row++) {
                boolean fits = left[row] != TOO_WIDE && right[row] != TOO_WIDE && right[row] != 0;
                results[row] = fits ? left[row] % right[row] : TOO_WIDE;
            }
            shift(results, result.scale - scale, RoundingMode.HALF_UP);
        };
        Exactly exactly = (left, right) -> left.remainder(right, new MathContext(MOST_DIGITS + 1, RoundingMode.DOWN));
        return new Operation(dividend, divisor, result, inWords, (left, right) -> false, exactly);
    }

    /** The nearest integer that ends in so many zeros. */
    public static VectorExpression roundToTens(Operand argument, int zeros, Digits result, RoundingMode halves) {
        var moved = new Operand(argument.unscaled, argument.scale + zeros);
        return rescale(new Operand(rescale(moved, new Digits(MOST_DIGITS, 0), halves), -zeros), result, halves);
    }

    /** The value in another type. */
    public static VectorExpression rescale(Operand argument, Digits result, RoundingMode rounding) {
        Loops.Unary inWords = (values, results) -> {
            System.arraycopy(values, 0, results, 0, results.length);
            shift(results, result.scale - argument.scale, rounding);
        };
        int places = result.scale - argument.scale;
        Predicate<Int128> widening = value -> (places >= 0 || rounding == RoundingMode.HALF_UP) && value.shift(places);
        return unary(argument, result, inWords, widening, value -> value.setScale(result.scale, rounding));
    }

    public static VectorExpression abs(Operand argument, Digits result) {
        Loops.Unary inWords = (values, results) -> {
            for (int row = 0; row < results.length; row++) {
                results[row] = Math.abs(values[row]);
            }
        };
        return unary(argument, result, inWords, Int128::abs, BigDecimal::abs);
    }

    static double approximatePowerOfTen(int exponent) {
        return BigDecimal.ONE.scaleByPowerOfTen(exponent).doubleValue();
    }

    private static VectorExpression unary(
            Operand argument,
            Digits result,
            Loops.Unary inWords,
            Predicate<Int128> widening,
            UnaryOperator<BigDecimal> exactly) {
        return new Operation(
                argument,
                argument,
                result,
                (values, unused, results) -> inWords.run(values, results),
                (value, unused) -> widening.test(value),
                (value, unused) -> exactly.apply(value));
    }

    private static VectorExpression sum(Operand first, Operand second, long rightSign, Digits result, Exactly exactly) {
        int scale = Math.max(first.scale, second.scale);
        Loops.Binary inWords = (leftWords, rightWords, results) -> {
            long[] left = widened(leftWords, scale - first.scale);
            long[] right = widened(rightWords, scale - second.scale);
            for (int row = 0; row < results.length; row++) {
                boolean fits = (left[row] + (1L << 62) | right[row] + (1L << 62)) >= 0;
                results[row] = fits ? left[row] + rightSign * right[row] : TOO_WIDE;
            }
            shift(results, result.scale - scale, RoundingMode.HALF_UP);
        };
        Widening widening = (left, right) -> left.shift(scale - first.scale)
                && right.shift(scale - second.scale)
                && (rightSign > 0 || right.negate())
                && left.add(right)
                && left.shift(result.scale - scale);
        return new Operation(first, second, result, inWords, widening, exactly);
    }

    private static long[] widened(long[] words, int places) {
        long[] widened = places == 0 ? words : words.clone();
        shift(widened, places, RoundingMode.UNNECESSARY);
        return widened;
    }

    /** Gives each word so many more decimal places, or fewer. What is too wide stays so. */
    private static void shift(long[] words, int places, RoundingMode rounding) {
        if (Math.abs(places) > WORD_DIGITS) {
            Arrays.fill(words, TOO_WIDE);
        } else if (places > 0) {
            long factor = Int128.powerOfTen(places);
            for (int row = 0; row < words.length; row++) {
                words[row] = product(words[row], factor);
            }
        } else if (places < 0) {
            long unit = Int128.powerOfTen(-places);
            for (int row = 0; row < words.length; row++) {
                words[row] = words[row] == TOO_WIDE ? TOO_WIDE : rounded(words[row], unit, rounding);
            }
        }
    }

    private static long rounded(long word, long unit, RoundingMode rounding) {
        long whole = word / unit;
        long rest = word - whole * unit;
        long sign = word >> 63 | 1;
        return switch (rounding) {
            case DOWN -> whole;
            case FLOOR -> whole + (rest >> 63);
            case CEILING -> whole - (-rest >> 63);
            case HALF_UP -> whole + sign * Loops.isLess(unit - 1, 2 * Math.abs(rest));
            case HALF_EVEN -> whole + sign * Loops.isLess(unit - (whole & 1), 2 * Math.abs(rest));
            default -> TOO_WIDE;
        };
    }

    private static boolean wideProduct(Int128 left, Int128 right) {
        long leftWord = left.low();
        return right.fitsWord()
                ? left.multiply(right.low())
                : left.fitsWord() && left.set(right.high(), right.low()).multiply(leftWord);
    }

    private static long product(long left, long right) {
        long product = left * right;
        return Math.multiplyHigh(left, right) == product >> 63 ? product : TOO_WIDE;
    }

    /** @param inWords must give {@code TOO_WIDE} where an argument is, unless the result does not depend on it */
    private record Operation(
            Operand first, Operand second, Digits result, Loops.Binary inWords, Widening widening, Exactly exactly)
            implements VectorExpression {

        @Override
        public WordColumn evaluate(RowBatch batch) {
            WordColumn left = first.unscaled.evaluate(batch);
            WordColumn right = second == first ? left : second.unscaled.evaluate(batch);
            boolean[] nulls = Loops.nullsOfEither(left, right);
            long[] results = new long[batch.size()];
            long[] leftWords = WideDecimals.words(left);
            long[] rightWords = right == left ? leftWords : WideDecimals.words(right);
            inWords.run(leftWords, rightWords, results);
            if (nextUnfit(results, 0) == results.length) {
                return Loops.column(results, nulls, null);
            }
            long[] highs = new long[results.length];
            for (int row = 0; row < results.length; row++) {
                highs[row] = results[row] >> 63;
            }
            Int128 limit = result.limit();
            var value = new Int128();
            var other = new Int128();
            for (int row = nextUnfit(results, 0); row < results.length; row = nextUnfit(results, row + 1)) {
                if (nulls == null || !nulls[row]) {
                    boolean fits = widening.apply(value.read(left, row), other.read(right, row))
                            || value.set(computeExactly(left, right, row));
                    Declined.unless(fits && value.isWithin(limit));
                    highs[row] = value.high();
                    results[row] = value.low();
                }
            }
            return Int128.column(highs, results, nulls);
        }

        /** The first row from this one on whose result is too wide for a word or its type, or the number of rows. */
        private int nextUnfit(long[] results, int from) {
            long most = result.mostWord();
            for (int row = from; row < results.length; row++) {
                if (results[row] < -most || results[row] > most) {
                    return row;
                }
            }
            return results.length;
        }

        private BigInteger computeExactly(WordColumn left, WordColumn right, int row) {
            return exactly.apply(
                            WideDecimals.value(left, row, first.scale), WideDecimals.value(right, row, second.scale))
                    .setScale(result.scale, RoundingMode.HALF_UP)
                    .unscaledValue();
        }
    }
}
