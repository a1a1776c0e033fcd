package hypercube.store.input;

import static org.apache.commons.lang3.ObjectUtils.firstNonNull;

import hypercube.core.error.CodedException;
import java.io.Serializable;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.NumericType;

/**
 * The notations in which one file may have written one column. Any value of the file can rule one out, but no value of
 * another file can: that may come from another country.
 */
final class CsvSpelling implements Serializable {
    private static final long serialVersionUID = 1;

    private final CsvNotation[] notations;

    /** For each notation, the values as it reads them, and the first that it cannot read. */
    private final CsvTypeInference[] readings;

    private final CsvCell[] misfits;
    private CsvCell firstRespelled;
    private CsvCell firstWithPoint;

    CsvSpelling(List<CsvNotation> notations) {
        this.notations = notations.toArray(CsvNotation[]::new);
        this.misfits = new CsvCell[notations.size()];
        this.readings = new CsvTypeInference[notations.size()];
    }

    /** The text in its plain spelling, or null if no notation reads it. Those that still fit are asked first. */
    String anyReading(String text) {
        for (boolean fits : new boolean[] {true, false}) {
            for (int at = 0; at < notations.length; at++) {
                String plain = (misfits[at] == null) == fits ? notations[at].plain(text) : null;
                if (plain != null) {
                    return plain;
                }
            }
        }
        return null;
    }

    void addPlainFraction(CsvCell cell) {
        if (firstWithPoint == null && cell.text().contains(".")) {
            firstWithPoint = cell;
        }
        read(cell);
    }

    void addRespelled(CsvCell cell) {
        firstRespelled = firstNonNull(firstRespelled, cell);
        read(cell);
    }

    void merge(CsvSpelling later) {
        for (int at = 0; at < notations.length; at++) {
            if (later.readings[at] != null) {
                reading(at).merge(later.readings[at]);
            }
            misfits[at] = firstNonNull(misfits[at], later.misfits[at]);
        }
        firstRespelled = firstNonNull(firstRespelled, later.firstRespelled);
        firstWithPoint = firstNonNull(firstWithPoint, later.firstWithPoint);
    }

    /** Whether all of its numbers and dates have the plain spelling. */
    boolean isPlain() {
        return firstRespelled == null;
    }

    /** The types that hold the values. Any notation that fits will do, since a value on which two disagree is refused. */
    CsvTypeInference types(CsvDialect dialect) {
        int chosen = fitting().findFirst().orElseThrow(this::mixedNotations);
        if (dialect.delimiter() == ',' && chosen > 0 && notations[chosen] instanceof CsvNumberNotation) {
            throw misfits[0].refusedUnlessText("may be a number or a list. Give " + notations[chosen].option());
        }
        return reading(chosen);
    }

    /** How the file's fields become values of a type other than text. */
    CsvColumn column(String name, DataType type, boolean declared, CsvLayout layout) {
        if (fitting().findAny().isEmpty()) {
            throw mixedNotations();
        }
        CsvOptions options = layout.file().options();
        boolean numeric = type instanceof NumericType;
        // Semicolons are the delimiter of the countries in which 1.234 is a whole number.
        boolean semicolons = layout.dialect().delimiter() == ';';
        if (numeric && options.decimalMark().isEmpty() && !semicolons) {
            requirePlainFractionsUnchanged();
        }
        return new CsvColumn(
                name,
                type,
                fitting()
                        .mapToObj(at -> notations[at])
                        .filter(notation -> notation instanceof CsvNumberNotation == numeric)
                        .toList(),
                numeric
                        ? options.decimalMark().map("."::equals).orElse(isPlain() && !semicolons)
                        : options.dateFormat().isEmpty(),
                declared);
    }

    /** A decimal comma in one value would make another's {@code 1.250} a thousand times as much. */
    private void requirePlainFractionsUnchanged() {
        if (firstWithPoint != null && misfits[0] != null) {
            throw firstWithPoint.refused(
                    "seems to have a decimal point, unlike %s on line %d. Write them alike, or give --decimal ',' if its point marks thousands"
                            .formatted(misfits[0].quoted(), misfits[0].line()));
        }
    }

    private void read(CsvCell cell) {
        for (int at = 0; at < notations.length; at++) {
            if (misfits[at] == null) {
                String plain = notations[at].plain(cell.text());
                if (plain == null) {
                    misfits[at] = cell;
                } else {
                    reading(at).add(plain);
                }
            }
        }
    }

    /** Made when first needed, since the driver gets a spelling for each column of each piece. */
    private CsvTypeInference reading(int notation) {
        if (readings[notation] == null) {
            readings[notation] = new CsvTypeInference();
        }
        return readings[notation];
    }

    private IntStream fitting() {
        return IntStream.range(0, notations.length).filter(at -> misfits[at] == null);
    }

    private CodedException mixedNotations() {
        if (isPlain()) {
            return misfits[0].refusedUnlessText("is no number with " + notations[0].option() + ". Correct it");
        }
        int own = IntStream.range(0, notations.length)
                .filter(at -> notations[at].plain(firstRespelled.text()) != null)
                .findFirst()
                .orElseThrow();
        return misfits[own].refusedUnlessText("is not written like %s on line %d. Write them alike"
                .formatted(firstRespelled.quoted(), firstRespelled.line()));
    }
}
