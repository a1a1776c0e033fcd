package hypercube.core.query;

import java.io.Serializable;

/**
 * A value of one atom's rows that is compared by size: a number, a date or a timestamp.
 *
 * <p>In a join it is a column that is never null. In a reduction it may be any formula, and a row in which it is null
 * meets no bound.
 *
 * @param divisor whether a bound comes from dividing by it, which holds only while it is positive
 */
public record Measure(String name, int atom, Formula formula, boolean divisor) implements Serializable {
    /** Bounds do not hold for NaN, nor for values from this size on, with which the query's own arithmetic may overflow. */
    public static final double TAME = 1e19;

    public Measure(String name, int atom, int column, boolean floating, boolean divisor) {
        this(name, atom, new Formula.Read(column, floating), divisor);
    }

    /** Its column, or -1 if it is computed. */
    public int column() {
        return formula instanceof Formula.Read read ? read.column() : -1;
    }

    /** Whether its column's words are the bits of doubles, and not integers. */
    public boolean floating() {
        return formula instanceof Formula.Read read && read.floating();
    }

    /** The same measure of another atom. */
    public Measure of(int otherAtom) {
        return new Measure(name, otherAtom, formula, divisor);
    }

    public double value(long word) {
        return floating() ? Double.longBitsToDouble(word) : word;
    }

    public boolean isOutOfRange(long word) {
        return !(Math.abs(value(word)) < TAME) || divisor && value(word) <= 0;
    }

    /** If so, its bounds may be used only once the statistics pass has seen every value. */
    public boolean mayBeOutOfRange() {
        return floating() || divisor;
    }
}
