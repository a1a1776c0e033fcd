package hypercube.core.layout;

import hypercube.core.query.Measure;
import java.io.Serializable;

/**
 * What is known of all the values of a column, nulls aside.
 *
 * @param least its least word
 * @param magnitude its greatest word without the sign bit, which for doubles is the greatest absolute value or NaN
 */
public record ColumnExtremes(long least, long magnitude) implements Serializable {
    static final ColumnExtremes NONE = new ColumnExtremes(Long.MAX_VALUE, 0);

    public ColumnExtremes and(ColumnExtremes other) {
        return new ColumnExtremes(Math.min(least, other.least), Math.max(magnitude, other.magnitude));
    }

    /** Whether bounds on the measure hold for every row. */
    public boolean admitsBoundsOn(Measure measure) {
        return (!measure.divisor() || least > 0) && !(measure.floating() && measure.isOutOfRange(magnitude));
    }

    public boolean hasNegatives() {
        return least < 0;
    }
}
