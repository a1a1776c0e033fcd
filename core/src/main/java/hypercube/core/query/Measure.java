package hypercube.core.query;

import java.io.Serializable;

/**
 * A column of one atom that is compared by size: a number, a date or a timestamp. It is never null.
 *
 * @param floating whether its words are the bits of doubles, and not integers
 * @param divisor whether a bound comes from dividing by it, which holds only while it is positive
 */
public record Measure(String name, int atom, int column, boolean floating, boolean divisor) implements Serializable {
    private static final double TAME = 1e19;

    public double value(long word) {
        return floating ? Double.longBitsToDouble(word) : word;
    }

    /** Bounds do not hold for NaN, nor for values so large that the query's own arithmetic may overflow. */
    public boolean isOutOfRange(long word) {
        return !(Math.abs(value(word)) < TAME) || divisor && value(word) <= 0;
    }

    /** If so, its bounds may be used only once the statistics pass has seen every value. */
    public boolean mayBeOutOfRange() {
        return floating || divisor;
    }
}
