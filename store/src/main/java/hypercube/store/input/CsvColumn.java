package hypercube.store.input;

import hypercube.core.error.CodedException;
import java.io.Serializable;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.spark.sql.types.BinaryType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DateType;
import org.apache.spark.sql.types.DatetimeType;
import org.apache.spark.sql.types.IntegralType;
import org.apache.spark.sql.types.NumericType;
import org.apache.spark.sql.types.StringType;

/**
 * Converts the fields of one CSV column to its type, exactly or not at all.
 *
 * @param notations those in which it may be written. A value on which they disagree is refused
 * @param plainFirst whether {@code 1.234} means just that, whatever a notation would make of it
 * @param declared whether the user gave the type, and so agrees that {@code 0042} is the number 42
 */
record CsvColumn(String name, DataType type, List<CsvNotation> notations, boolean plainFirst, boolean declared)
        implements Serializable {
    private static final Pattern LEADING_ZEROS = Pattern.compile("^(-?)0+(?=\\d)");
    private static final Pattern WHOLE_LIKE_A_CODE =
            Pattern.compile("\\+\\d+|\\d+[eE]\\d+|\\(\\d+\\)|\\d+-|\\d+ [\\d ]+");

    /** With more digits, the number may have been rounded on its way through a double. */
    private static final Pattern WHOLE_WITH_ZEROS = Pattern.compile("(-?\\d{1,15})\\.0+");

    private static final Pattern THOUSANDS = Pattern.compile("-?[1-9]\\d{0,2}\\.000");
    private static final Pattern MIDNIGHT = Pattern.compile("[T ]00:00(?::00(?:\\.0+)?)?$");

    static boolean isText(DataType type) {
        return type instanceof StringType || type instanceof BinaryType;
    }

    Object value(String field, CsvFile file, long line, Consumer<String> notes) {
        Object value = field == null || plainFirst || isText(type) ? CsvValue.parse(field, type) : CsvValue.MISFIT;
        return value != CsvValue.MISFIT ? value : respelled(new CsvCell(file, line, name, field.strip()), notes);
    }

    private Object respelled(CsvCell cell, Consumer<String> notes) {
        if (CsvValue.meansMissing(cell.text())) {
            notes.accept("In the column " + name + ", " + cell.quoted() + " was read as NULL.");
            return null;
        }
        List<String> readings = plainFirst && CsvValue.isPlainNumber(cell.text())
                ? List.of(cell.text())
                : CsvNotation.readings(notations, cell.text());
        if (readings.size() > 1) {
            throw ambiguous(cell, readings);
        }
        String plain = readings.isEmpty() ? cell.text() : readings.get(0);
        if (type instanceof NumericType) {
            if (readings.isEmpty() && plain.contains(".")) {
                throw misfit(cell, advice());
            } else if (!declared && mayBeACode(cell.text(), plain)) {
                throw misfit(
                        cell,
                        "If it is an identifier, load the whole table again with %s. If it is a number, give %s"
                                .formatted(cell.typeOption("STRING"), cell.typeOption(type.sql())));
            }
            plain = LEADING_ZEROS.matcher(plain).replaceFirst("$1");
        }
        Object value = CsvValue.parse(withoutZeros(cell, plain), type);
        if (value == CsvValue.MISFIT) {
            throw misfit(cell, advice());
        }
        return value;
    }

    /** pandas writes {@code 42.0} in a column with gaps, and databases write midnight after a date. */
    private String withoutZeros(CsvCell cell, String plain) {
        if (type instanceof DateType) {
            return MIDNIGHT.matcher(plain).replaceFirst("");
        }
        Matcher whole = WHOLE_WITH_ZEROS.matcher(plain);
        if (!(type instanceof IntegralType) || !whole.matches()) {
            return plain;
        } else if (plainFirst
                && cell.file().options().decimalMark().isEmpty()
                && THOUSANDS.matcher(cell.text()).matches()) {
            throw cell.refused("may be %s or %1$s000. Give --decimal '.' or --decimal ','".formatted(whole.group(1)));
        }
        return whole.group(1);
    }

    private boolean mayBeACode(String text, String plain) {
        return LEADING_ZEROS.matcher(plain).find()
                || (WHOLE_LIKE_A_CODE.matcher(text).matches() && CsvValue.parse("0.5", type) == CsvValue.MISFIT);
    }

    private String advice() {
        return "Correct it, leave its row out with --skip or --footer, or say how to read it with --nulls"
                + (type instanceof DatetimeType ? " or --date-format" : ", --decimal or --unit");
    }

    private CodedException ambiguous(CsvCell cell, List<String> readings) {
        String options = notations.stream().map(CsvNotation::option).collect(Collectors.joining(" or "));
        return cell.refused("may be %s. Give %s, which then holds for all files of the load"
                .formatted(
                        String.join(" or ", readings),
                        cell.text().contains("/") ? options : options.replace('/', '-')));
    }

    private CodedException misfit(CsvCell cell, String advice) {
        return cell.file()
                .malformed(
                        cell.line(),
                        "the column %s is %s, which cannot hold %s exactly. %s"
                                .formatted(name, type.sql(), cell.quoted(), advice));
    }
}
