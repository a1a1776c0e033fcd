package hypercube.core.vector.expression;

import static hypercube.core.vector.expression.WideDecimals.TOO_WIDE;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.VectorExpression;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;

/**
 * Exact arithmetic on decimals of any width, whose scales are not negative.
 *
 * <p>Types grow much faster than values do, so each operation runs on words whatever its type. Only the rows whose
 * arguments or result do not fit a word are computed again, as {@link BigDecimal}. A result is rounded once, halves
 * away from zero. One with too many digits, or a division by zero, declines the batch.
 */
public final class DecimalKernels {
    static final int WORD_DIGITS = 18;
    private static final long[] POWERS_OF_TEN =
            LongStream.iterate(1, power -> power * 10).limit(WORD_DIGITS + 1).toArray();

    /** An expression that gives unscaled values. */
    public record Operand(VectorExpression unscaled, int scale) {}

    /** The type of a result. */
    public record Digits(int precision, int scale) {
        /** A digit takes over three bits, which spares most values the counting of theirs. */
        private boolean holds(BigInteger unscaled) {
            return unscaled.bitLength() <= 3 * precision || new BigDecimal(unscaled).precision() <= precision;
        }

        private long mostWord() {
            return precision > WORD_DIGITS ? Long.MAX_VALUE : POWERS_OF_TEN[precision] - 1;
        }
    }

    /** A result beyond a word from two words, or null if it has no quick way to that. */
    private interface Widening {
        BigInteger apply(long left, long right);
    }

    private interface Exactly {
        BigDecimal apply(BigDecimal left, BigDecimal right);
    }

    private DecimalKernels() {}

    public static VectorExpression add(Operand left, Operand right, Digits result) {
        return new Operation(left, right, result, sum(left.scale, right.scale, 1, result.scale), BigDecimal::add);
    }

    public static VectorExpression subtract(Operand left, Operand right, Digits result) {
        return new Operation(left, right, result, sum(left.scale, right.scale, -1, result.scale), BigDecimal::subtract);
    }

    public static VectorExpression multiply(Operand first, Operand second, Digits result) {
        Loops.Binary inWords = (left, right, results) -> {
            for (int row = 0; row < results.length; row++) {
                results[row] = product(left[row], right[row]);
            }
            shift(results, result.scale - first.scale - second.scale, RoundingMode.HALF_UP);
        };
        return new Operation(first, second, result, inWords, BigDecimal::multiply);
    }

    public static VectorExpression divide(Operand dividend, Operand divisor, Digits result) {
        var division = new DecimalDivision(result.scale - dividend.scale + divisor.scale);
        Loops.Binary inWords = (left, right, results) -> {
            for (int row = 0; row < results.length; row++) {
                results[row] = division.quotient(left[row], right[row]);
            }
        };
        Exactly exactly = (left, right) -> left.divide(right, result.scale, RoundingMode.HALF_UP);
        return new Operation(dividend, divisor, result, inWords, division::wideQuotient, exactly);
    }

    /** The value in another type. */
    public static VectorExpression rescale(Operand argument, Digits result, RoundingMode rounding) {
        Loops.Unary inWords = (values, results) -> {
            System.arraycopy(values, 0, results, 0, results.length);
            shift(results, result.scale - argument.scale, rounding);
        };
        return unary(argument, result, inWords, value -> value.setScale(result.scale, rounding));
    }

    public static VectorExpression abs(Operand argument, Digits result) {
        Loops.Unary inWords = (values, results) -> {
            for (int row = 0; row < results.length; row++) {
                results[row] = Math.abs(values[row]);
            }
        };
        return unary(argument, result, inWords, BigDecimal::abs);
    }

    static long powerOfTen(int exponent) {
        return POWERS_OF_TEN[exponent];
    }

    static double approximatePowerOfTen(int exponent) {
        return BigDecimal.ONE.scaleByPowerOfTen(exponent).doubleValue();
    }

    private static VectorExpression unary(
            Operand argument, Digits result, Loops.Unary inWords, UnaryOperator<BigDecimal> exactly) {
        return new Operation(
                argument,
                argument,
                result,
                (values, unused, results) -> inWords.run(values, results),
                (value, unused) -> exactly.apply(value));
    }

    private static Loops.Binary sum(int leftScale, int rightScale, long rightSign, int resultScale) {
        int scale = Math.max(leftScale, rightScale);
        return (leftWords, rightWords, results) -> {
            long[] left = widened(leftWords, scale - leftScale);
            long[] right = widened(rightWords, scale - rightScale);
            for (int row = 0; row < results.length; row++) {
                boolean fits = (left[row] + (1L << 62) | right[row] + (1L << 62)) >= 0;
                results[row] = fits ? left[row] + rightSign * right[row] : TOO_WIDE;
            }
            shift(results, resultScale - scale, RoundingMode.HALF_UP);
        };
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
            long factor = POWERS_OF_TEN[places];
            for (int row = 0; row < words.length; row++) {
                words[row] = product(words[row], factor);
            }
        } else if (places < 0) {
            long unit = POWERS_OF_TEN[-places];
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

    private static long product(long left, long right) {
        long product = left * right;
        return Math.multiplyHigh(left, right) == product >> 63 ? product : TOO_WIDE;
    }

    /** @param inWords must give {@code TOO_WIDE} where an argument is, unless the result does not depend on it */
    private record Operation(
            Operand first, Operand second, Digits result, Loops.Binary inWords, Widening widening, Exactly exactly)
            implements VectorExpression {
        Operation(Operand first, Operand second, Digits result, Loops.Binary inWords, Exactly exactly) {
            this(first, second, result, inWords, (left, right) -> null, exactly);
        }

        @Override
        public WordColumn evaluate(RowBatch batch) {
            WordColumn left = first.unscaled.evaluate(batch);
            WordColumn right = second == first ? left : second.unscaled.evaluate(batch);
            boolean[] nulls = Loops.nullsOfEither(left, right);
            long[] results = new long[batch.size()];
            long[] leftWords = WideDecimals.words(left);
            long[] rightWords = right == left ? leftWords : WideDecimals.words(right);
            inWords.run(leftWords, rightWords, results);
            BigInteger[] exceptions = null;
            for (int row = nextUnfit(results, 0); row < results.length; row = nextUnfit(results, row + 1)) {
                if (nulls == null || !nulls[row]) {
                    BigInteger widened = widening.apply(leftWords[row], rightWords[row]);
                    exceptions = exceptions == null ? new BigInteger[results.length] : exceptions;
                    exceptions[row] = widened == null ? computeExactly(left, right, row) : widened;
                    Declined.unless(result.holds(exceptions[row]));
                }
            }
            return exceptions == null
                    ? Loops.column(results, nulls, null)
                    : WideDecimals.of(results, exceptions, nulls);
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
