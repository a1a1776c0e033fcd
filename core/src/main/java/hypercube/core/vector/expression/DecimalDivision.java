package hypercube.core.vector.expression;

import hypercube.core.vector.keys.Int128;
import java.math.BigInteger;

/**
 * Divides one word, times a power of ten, by another, and rounds halves away from zero.
 *
 * <p>That product seldom fits a word, even where the quotient does. So the quotient is estimated in doubles, and
 * corrected by its remainder, which is small enough to be known from its low 64 bits.
 */
final class DecimalDivision {
    private static final double MOST_QUOTIENT = 0x1p62;

    /** Twice what the estimate of such a quotient can be off by. Taking it off makes the remainder positive. */
    private static final long MARGIN = 1L << 12;

    /** With such a divisor, that remainder fits a word. */
    private static final long MOST_DIVISOR = 1L << 50;

    /** Up to here an estimate is close enough to give a quotient's high word, once its low word is known. */
    private static final double MOST_WIDE_QUOTIENT = 0x1p110;

    private final int places;
    private final double factor;
    private final long factorLowBits;

    /** @param places the exponent of the power of ten. If it is negative, no quotient is computed here */
    DecimalDivision(int places) {
        this.places = places;
        this.factor = DecimalKernels.approximatePowerOfTen(places);
        this.factorLowBits = BigInteger.TEN.pow(Math.max(places, 0)).longValue();
    }

    /** Or {@link WideDecimals#TOO_WIDE}. */
    long quotient(long left, long right) {
        long dividend = Math.abs(left);
        long divisor = Math.abs(right);
        double estimate = dividend * factor / divisor;
        if (!handles(dividend, divisor) || estimate > MOST_QUOTIENT) {
            return WideDecimals.TOO_WIDE;
        }
        long quotient = (long) estimate - MARGIN;
        long remainder = dividend * factorLowBits - quotient * divisor;
        quotient += (remainder + (divisor >> 1)) / divisor;
        return quotient * sign(left, right);
    }

    /** Sets a quotient of up to two words, or returns false. Long division gives the low word, whatever overflows on the way. */
    boolean wideQuotient(long left, long right, Int128 result) {
        long dividend = Math.abs(left);
        long divisor = Math.abs(right);
        double estimate = left * factor / right;
        if (!handles(dividend, divisor) || Math.abs(estimate) > MOST_WIDE_QUOTIENT) {
            return false;
        }
        long quotient = dividend / divisor;
        long remainder = dividend % divisor;
        for (int missing = places; missing > 0; missing -= DecimalKernels.WORD_DIGITS) {
            long unit = Int128.powerOfTen(Math.min(missing, DecimalKernels.WORD_DIGITS));
            long digits = (long) ((double) remainder * unit / divisor);
            long rest = remainder * unit - digits * divisor;
            quotient = quotient * unit + digits + Math.floorDiv(rest, divisor);
            remainder = Math.floorMod(rest, divisor);
        }
        long low = (quotient + (2 * remainder >= divisor ? 1 : 0)) * sign(left, right);
        long high = (long) Math.rint((estimate - low) / 0x1p64) + (low >> 63);
        result.set(high, low);
        return true;
    }

    private boolean handles(long dividend, long divisor) {
        return places >= 0 && dividend >= 0 && divisor > 0 && divisor <= MOST_DIVISOR;
    }

    private static long sign(long left, long right) {
        return (left ^ right) >> 63 | 1;
    }
}
