package hypercube.core.query;

import java.io.Serializable;

/**
 * In every output tuple, {@code low <= factor * high + offset + slack * |factor * high|}.
 *
 * <p>The factor is positive. The slack covers rounding, the query's own and ours, and the difference between the
 * factors in the branches of an OR.
 */
public record InequalityBound(Measure low, Measure high, double factor, double offset, double slack)
        implements Serializable {
    private static final double ROUNDING = 1e-14;

    /** {@code low < high}, for integers. It tells equal ones apart for as long as doubles can. */
    public static InequalityBound below(Measure low, Measure high) {
        return new InequalityBound(low, high, 1, -1, 1.2e-16);
    }

    /** The most that {@code low} can be. */
    public double ceiling(double highValue) {
        double scaled = factor * highValue;
        return scaled + (offset + slack * Math.abs(scaled));
    }

    /** The least that {@code high} can be. */
    public double floor(double lowValue) {
        return (lowValue - (offset + slack * (1 + 2 * slack) * Math.abs(lowValue - offset))) / factor;
    }

    public void ceilings(double[] highValues, int count, double[] ceilings) {
        for (int i = 0; i < count; i++) {
            ceilings[i] = ceiling(highValues[i]);
        }
    }

    public void floors(double[] lowValues, int count, double[] floors) {
        for (int i = 0; i < count; i++) {
            floors[i] = floor(lowValues[i]);
        }
    }

    /** The same bound between other measures, which are equal to these in every tuple. */
    public InequalityBound between(Measure otherLow, Measure otherHigh) {
        return new InequalityBound(otherLow, otherHigh, factor, offset, slack);
    }

    /** Chains this bound with one on its {@code high}. */
    public InequalityBound through(InequalityBound next) {
        double carried = factor * next.offset;
        double padding = (slack + ROUNDING) * Math.abs(carried) + ROUNDING * Math.abs(offset);
        double chainedSlack = slack + next.slack + slack * next.slack + ROUNDING;
        return new InequalityBound(low, next.high, factor * next.factor, offset + carried + padding, chainedSlack);
    }

    /** Whether arithmetic on this bound stays finite, and its inverse holds. */
    public boolean isSound() {
        return factor > 1e-60 && factor < 1e60 && Math.abs(offset) < 1e100 && slack < 0.25;
    }

    public long atoms() {
        return 1L << low.atom() | 1L << high.atom();
    }
}
