package hypercube.core.vector.window;

import hypercube.core.vector.aggregate.FloatingTotals;
import java.math.BigInteger;

/**
 * The sum of some doubles, and of their squares, without any rounding. So a value that is removed leaves no trace, and a result
 * is rounded only as it is read. Both sums are integers, in units of the lowest bit that any value has had.
 */
final class ExactMoments {
    private static final int FRACTION_BITS = 52;

    private final boolean hasSquares;
    private long count;
    private long nans;
    private long positiveInfinities;
    private long negativeInfinities;
    private BigInteger sum = BigInteger.ZERO;
    private BigInteger squares = BigInteger.ZERO;

    /** The power of two that is the unit of the sum. That of the squares is its square. */
    private int unit = Double.MAX_EXPONENT;

    ExactMoments(boolean hasSquares) {
        this.hasSquares = hasSquares;
    }

    void clear() {
        count = 0;
        nans = 0;
        positiveInfinities = 0;
        negativeInfinities = 0;
        sum = BigInteger.ZERO;
        squares = BigInteger.ZERO;
        unit = Double.MAX_EXPONENT;
    }

    void add(double value) {
        count(value, 1);
    }

    void remove(double value) {
        count(value, -1);
    }

    void copyTo(FloatingTotals totals, int total) {
        boolean areFinite = nans + positiveInfinities + negativeInfinities == 0;
        if (!hasSquares) {
            totals.setSum(total, count, areFinite ? quotient(sum, unit, 1) : nonFiniteSum());
        } else if (count == 0) {
            totals.clear(total);
        } else if (areFinite) {
            BigInteger spread = squares.multiply(BigInteger.valueOf(count)).subtract(sum.multiply(sum));
            totals.setVariance(total, count, quotient(sum, unit, count), quotient(spread, 2 * unit, count));
        } else {
            totals.setVariance(total, count, nonFiniteSum(), Double.NaN);
        }
    }

    private double nonFiniteSum() {
        if (nans > 0 || positiveInfinities > 0 && negativeInfinities > 0) {
            return Double.NaN;
        }
        return positiveInfinities > 0 ? Double.POSITIVE_INFINITY : Double.NEGATIVE_INFINITY;
    }

    /** @param times 1 or -1 */
    private void count(double value, int times) {
        count += times;
        if (Double.isNaN(value)) {
            nans += times;
        } else if (value == Double.POSITIVE_INFINITY) {
            positiveInfinities += times;
        } else if (value == Double.NEGATIVE_INFINITY) {
            negativeInfinities += times;
        } else if (value != 0) {
            int lowestBit = Math.getExponent(value) - FRACTION_BITS;
            if (lowestBit < unit) {
                sum = sum.shiftLeft(unit - lowestBit);
                squares = squares.shiftLeft(2 * (unit - lowestBit));
                unit = lowestBit;
            }
            BigInteger units =
                    BigInteger.valueOf((long) Math.scalb(value, -lowestBit)).shiftLeft(lowestBit - unit);
            sum = times > 0 ? sum.add(units) : sum.subtract(units);
            if (hasSquares) {
                squares = times > 0 ? squares.add(units.multiply(units)) : squares.subtract(units.multiply(units));
            }
        }
    }

    /** So many times a power of two, over a divisor. The integer itself may be too large for a double. */
    private static double quotient(BigInteger units, int power, long divisor) {
        int dropped = Math.max(0, units.bitLength() - Double.MAX_EXPONENT);
        BigInteger kept = units.shiftRight(dropped);
        // The lowest bit stands for all that were dropped, so that what is just beyond a tie is not rounded as one.
        boolean isCut = dropped > 0 && units.getLowestSetBit() < dropped;
        return Math.scalb((isCut ? kept.setBit(0) : kept).doubleValue() / divisor, power + dropped);
    }
}
