package hypercube.store.input;

import java.io.Serializable;
import java.util.EnumSet;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;

/**
 * Chooses a CSV column's type from all of its values, so that none changes: {@code 007} stays a string, amounts that
 * all have the same two or more places are decimals, and a number is a double only if a double gives it back.
 */
final class CsvTypeInference implements Serializable {
    private static final long serialVersionUID = 1;
    private static final int LONG_DIGITS = 18;
    private static final int MOST_DIGITS = 38;

    private enum Candidate {
        BIGINT(DataTypes.LongType),
        DOUBLE(DataTypes.DoubleType),
        BOOLEAN(DataTypes.BooleanType),
        DATE(DataTypes.DateType),
        TIMESTAMP_NTZ(DataTypes.TimestampNTZType),
        TIMESTAMP(DataTypes.TimestampType);

        final DataType type;

        Candidate(DataType type) {
            this.type = type;
        }
    }

    private final EnumSet<Candidate> candidates = EnumSet.allOf(Candidate.class);
    private boolean seen;
    private boolean plain = true;
    private int wholeDigits;
    private int leastPlaces = Integer.MAX_VALUE;
    private int mostPlaces;

    void add(String text) {
        if (text == null || isText()) {
            return;
        }
        seen = true;
        int places = CsvValue.plainPlaces(text);
        if (places >= 0) {
            int signAndPoint = (text.startsWith("-") ? 1 : 0) + (places > 0 ? 1 : 0);
            wholeDigits = Math.max(wholeDigits, text.length() - places - signAndPoint);
            leastPlaces = Math.min(leastPlaces, places);
            mostPlaces = Math.max(mostPlaces, places);
        } else {
            plain = false;
        }
        candidates.removeIf(candidate -> CsvValue.parse(text, candidate.type) == CsvValue.MISFIT);
    }

    /** Whether only text can hold the values so far, unless they are all plain numbers. */
    boolean isText() {
        return candidates.isEmpty() && !plain;
    }

    CsvTypeInference merge(CsvTypeInference other) {
        candidates.retainAll(other.candidates);
        seen |= other.seen;
        plain &= other.plain;
        wholeDigits = Math.max(wholeDigits, other.wholeDigits);
        leastPlaces = Math.min(leastPlaces, other.leastPlaces);
        mostPlaces = Math.max(mostPlaces, other.mostPlaces);
        return this;
    }

    DataType type() {
        if (!seen) {
            return DataTypes.StringType;
        }
        if (mostPlaces == 0 && candidates.contains(Candidate.BIGINT)) {
            return DataTypes.LongType;
        }
        candidates.remove(Candidate.BIGINT);
        int digits = wholeDigits + mostPlaces;
        boolean fixedPoint = leastPlaces == mostPlaces && mostPlaces != 1;
        if (plain && digits <= MOST_DIGITS && (fixedPoint || candidates.isEmpty())) {
            return DataTypes.createDecimalType(digits <= LONG_DIGITS ? LONG_DIGITS : MOST_DIGITS, mostPlaces);
        }
        return candidates.stream().findFirst().map(candidate -> candidate.type).orElse(DataTypes.StringType);
    }
}
