package hypercube.store.input;

import java.io.Serializable;
import java.util.EnumSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;

/**
 * Chooses a CSV column's type from all of its values, so that none changes: {@code 007} stays a string, amounts that
 * all have the same two or more places are decimals, and a number is a double only if a double gives it back.
 */
final class CsvTypeInference implements Serializable {
    private static final long serialVersionUID = 1;
    private static final Pattern PLAIN_NUMBER = Pattern.compile("-?(0|[1-9][0-9]*)(?:\\.([0-9]+))?");
    private static final Pattern OTHER_NUMBER =
            Pattern.compile("-?(?:0|[1-9][0-9]*)(?:\\.[0-9]+[eE][-+]?|[eE][-+])[0-9]{1,3}|(?i:nan|-?inf(inity)?)");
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
        if (text == null || (candidates.isEmpty() && !plain)) {
            return;
        }
        seen = true;
        Matcher number = PLAIN_NUMBER.matcher(text);
        if (number.matches()) {
            int places = number.end(2) - number.start(2);
            wholeDigits = Math.max(wholeDigits, number.end(1) - number.start(1));
            leastPlaces = Math.min(leastPlaces, places);
            mostPlaces = Math.max(mostPlaces, places);
        } else {
            plain = false;
            candidates.remove(Candidate.BIGINT);
            if (candidates.contains(Candidate.DOUBLE)
                    && !OTHER_NUMBER.matcher(text).matches()) {
                candidates.remove(Candidate.DOUBLE);
            }
        }
        candidates.removeIf(candidate -> CsvValue.parse(text, candidate.type) == CsvValue.MISFIT);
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
