package hypercube.core.layout;

import hypercube.core.query.Formula.Extent;
import java.io.Serializable;

/**
 * What is known of all the values of a column, nulls aside.
 *
 * @param least its least word
 * @param greatest its greatest word
 * @param magnitude its greatest word without the sign bit, which for doubles is the greatest absolute value or NaN
 */
public record ColumnExtremes(long least, long greatest, long magnitude) implements Serializable {
    static final ColumnExtremes NONE = new ColumnExtremes(Long.MAX_VALUE, Long.MIN_VALUE, 0);

    public ColumnExtremes and(ColumnExtremes other) {
        return new ColumnExtremes(
                Math.min(least, other.least), Math.max(greatest, other.greatest), Math.max(magnitude, other.magnitude));
    }

    /** Any extent is true of a column that has only nulls, and it gets one that admits every bound. */
    Extent extent(boolean floating) {
        if (least > greatest) {
            return new Extent(1, 1);
        } else if (!floating) {
            return new Extent(least, greatest);
        }
        double most = Double.longBitsToDouble(magnitude);
        return new Extent(least < 0 ? -most : Double.longBitsToDouble(least), most);
    }
}
