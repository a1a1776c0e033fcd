package hypercube.store.input;

import static org.apache.commons.lang3.ObjectUtils.firstNonNull;
import static org.apache.spark.sql.types.DataTypes.StringType;

import hypercube.core.error.CodedException;
import java.io.Serializable;
import java.util.Arrays;
import java.util.Currency;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.lang3.StringUtils;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.NumericType;

/**
 * Learns from all values of a CSV column whether it holds text, numbers or dates, and in which notation. A column that is
 * mostly numbers or dates never becomes text unnoticed, since queries would then compare it as text.
 */
final class CsvColumnProfile implements Serializable {
    private static final long serialVersionUID = 1;

    /** Once texts outnumber values by this many, the rest of a task's rows is taken for text without a look. */
    private static final int SURELY_TEXT = 1000;

    private static final int LAST_LIKELY_HEADER_LINE = 5;

    /** Identifiers that may stand among whole numbers, or look like them: 007, A17, +4930123, 10.100.200.201. */
    private static final Pattern CODE = Pattern.compile("(?=.*\\d)(?:[\\p{L}\\d_/:.-]+|[+(]?\\d[\\d ().-]*)");

    private static final Pattern CODE_OR_AMOUNT = Pattern.compile("\\([1-9]\\d*\\)|[1-9]\\d*-|\\d+ [\\d ]+");
    private static final Pattern DOTTED_PHONE = Pattern.compile("\\+[1-9]\\d{0,2}\\.\\d{7,14}");
    private static final Pattern WITH_UNIT = Pattern.compile("[-+(]?(?:%1$s\\h?%2$s|%2$s\\h?(?:%1$s|%%))\\)?"
            .formatted(
                    Currency.getAvailableCurrencies().stream()
                            .map(Currency::getCurrencyCode)
                            .collect(Collectors.joining("|", "(?:[A-Z]{0,2}\\p{Sc}|\\b(?=[A-Z]{3}\\b)(?:", "))")),
                    "-?\\d[\\d.,'\\h]{0,40}"));
    private static final Pattern LIKE_A_DATE = Pattern.compile(
            "(?:\\d\\d?(?:/\\d\\d?/|[- ]\\p{L}{3}[- ])\\d\\d(?:\\d\\d)?|[0-3]\\d\\.[01]\\d\\.\\d\\d)(?: .*)?");

    /** A spreadsheet's numbers for the days from 1982 to 2064. Only the column's name can tell them from other numbers. */
    private static final Pattern SERIAL_DATE = Pattern.compile("[345]\\d{4}(?:\\.\\d+)?");

    private static final Pattern NAME_OF_DATES = Pattern.compile("(?i)date|day|time|(?:^|_)(?:ts|at)$");
    private static final Pattern NAMED_DATE = Pattern.compile("(?:(?:^|[_ ])(?i:date)|Date)$");

    private final String name;
    private final CsvNotation[] notations;

    /** The values that read the same in every notation. */
    private final CsvTypeInference common = new CsvTypeInference();

    /** For each notation, the other values as it reads them, and the first that it cannot read. */
    private final CsvTypeInference[] readings;

    private final CsvCell[] misfits;

    private long values;
    private long texts;
    private boolean hasFractionsOrDates;
    private boolean mayBeSerialDates;
    private CsvCell firstValue;
    private CsvCell firstText;
    private CsvCell firstCode;
    private CsvCell firstRespelled;
    private CsvCell firstWithPoint;

    CsvColumnProfile(String name, List<CsvNotation> notations) {
        this.name = name;
        this.mayBeSerialDates = NAME_OF_DATES.matcher(name).find();
        this.notations = notations.toArray(CsvNotation[]::new);
        this.misfits = new CsvCell[notations.size()];
        this.readings = new CsvTypeInference[notations.size()];
        Arrays.setAll(readings, at -> new CsvTypeInference());
    }

    void add(String field, CsvFile file, long line) {
        if (field == null) {
            return;
        } else if (texts > values + SURELY_TEXT) {
            texts++;
            return;
        }
        String text = field.strip();
        if (values == 0 && texts == 0 && mayBeSerialDates) {
            firstValue = new CsvCell(file, line, name, text);
        }
        switch (CsvValue.kindOf(text)) {
            case WHOLE -> {
                common.add(text);
                values++;
                mayBeSerialDates = mayBeSerialDates && SERIAL_DATE.matcher(text).matches();
            }
            case FRACTION -> {
                CsvCell cell = new CsvCell(file, line, name, text);
                if (firstWithPoint == null && text.contains(".")) {
                    firstWithPoint = cell;
                }
                read(cell);
                countFractionOrDate();
                mayBeSerialDates = mayBeSerialDates && SERIAL_DATE.matcher(text).matches();
            }
            case MOMENT -> addMoment(new CsvCell(file, line, name, text));
            case BOOLEAN -> common.add(text);
            case OTHER -> addOther(new CsvCell(file, line, name, text));
        }
    }

    /** @param later the profile of the lines that follow */
    CsvColumnProfile merge(CsvColumnProfile later) {
        common.merge(later.common);
        for (int at = 0; at < notations.length; at++) {
            readings[at].merge(later.readings[at]);
            misfits[at] = firstNonNull(misfits[at], later.misfits[at]);
        }
        firstValue = values > 0 ? firstValue : later.firstValue;
        values += later.values;
        texts += later.texts;
        mayBeSerialDates &= later.mayBeSerialDates;
        hasFractionsOrDates |= later.hasFractionsOrDates;
        firstText = firstNonNull(firstText, later.firstText);
        firstCode = firstNonNull(firstCode, later.firstCode);
        firstRespelled = firstNonNull(firstRespelled, later.firstRespelled);
        firstWithPoint = firstNonNull(firstWithPoint, later.firstWithPoint);
        return this;
    }

    /** Whether all of its numbers and dates have the plain spelling. */
    boolean isPlain() {
        return firstRespelled == null;
    }

    /** The notations that read all of its numbers and dates. The column is refused if there is none. */
    List<CsvNotation> fittingNotations() {
        if (fitting().findAny().isEmpty()) {
            throw mixedNotations();
        }
        return fitting().mapToObj(at -> notations[at]).toList();
    }

    /** Refuses the column if a decimal comma in one value would make another's {@code 1.250} a thousand times as much. */
    void requirePlainFractionsUnchanged() {
        if (firstWithPoint != null && misfits[0] != null) {
            throw firstWithPoint.refused(
                    "seems to have a decimal point, unlike %s on line %d of %s. Write them alike, or give --decimal ',' if its point marks thousands"
                            .formatted(
                                    misfits[0].quoted(),
                                    misfits[0].line(),
                                    misfits[0].file().name()));
        }
    }

    /** @param commaDelimited whether {@code 1,2} may as well be a list as a number */
    DataType type(boolean commaDelimited, Consumer<String> notes) {
        if (firstCode != null && !hasFractionsOrDates) {
            if (firstText == null && CODE_OR_AMOUNT.matcher(firstCode.text()).matches()) {
                throw refusal(firstCode, "may be a number or an identifier. Give " + firstCode.typeOption("BIGINT"));
            } else if (values > texts) {
                notes.accept("The column %s is text, because of %s on line %d of %s."
                        .formatted(
                                name,
                                firstCode.quoted(),
                                firstCode.line(),
                                firstCode.file().name()));
            }
            return StringType;
        } else if (firstText != null) {
            if (values > texts || (values == texts && hasFractionsOrDates)) {
                throw textAmongValues();
            }
            return StringType;
        } else if (firstCode != null && DOTTED_PHONE.matcher(firstCode.text()).matches()) {
            throw refusal(firstCode, "may be a number or a telephone number. Give " + firstCode.typeOption("DOUBLE"));
        }
        int chosen = fitting().findFirst().orElseThrow(this::mixedNotations);
        DataType type = readings[chosen].merge(common).type();
        if (!isPlain() && type.equals(StringType)) {
            throw refusal(
                    firstRespelled,
                    "is a number or a date, but no type holds the whole column as it is written."
                            + " Give it one with --types");
        } else if (commaDelimited && chosen > 0 && notations[chosen] instanceof CsvNumberNotation) {
            throw refusal(misfits[0], "may be a number or a list. Give " + notations[chosen].option());
        } else if (values > 0 && type.equals(StringType)) {
            notes.accept("The column %s is text, because no other type holds all of its values.".formatted(name));
        } else if (mayBeSerialDates && isPlain() && type instanceof NumericType) {
            if (NAMED_DATE.matcher(name).find()) {
                throw firstValue.refused(
                        "may be a spreadsheet's number for a date. Save it as a date, or load the number with "
                                + firstValue.typeOption(type.sql()));
            }
            notes.accept("The column %s was loaded as numbers. If they are a spreadsheet's dates, save them as dates."
                    .formatted(name));
        }
        return type;
    }

    private void countFractionOrDate() {
        values++;
        hasFractionsOrDates = true;
    }

    private void addMoment(CsvCell cell) {
        if (cell.file().options().dateFormat().isPresent()) {
            addOther(cell);
            return;
        }
        common.add(cell.text());
        // No type holds nanoseconds, and they may stay text, which sorts rightly. 0000-00-00 is no date at all.
        if (common.isText()
                && CsvValue.parse(StringUtils.substringBefore(cell.text(), '.'), DataTypes.TimestampType)
                        == CsvValue.MISFIT) {
            firstText = firstNonNull(firstText, cell);
            texts++;
        } else {
            countFractionOrDate();
        }
    }

    private void addOther(CsvCell cell) {
        if (CsvValue.meansMissing(cell.text())) {
            return;
        }
        String plain = firstReading(cell.text());
        if (firstCode == null && CODE.matcher(cell.text()).matches()) {
            firstCode = cell;
        }
        if (plain != null) {
            values++;
            hasFractionsOrDates |= plain.contains(".") || CsvValue.kindOf(plain) == CsvValue.Kind.MOMENT;
            firstRespelled = firstNonNull(firstRespelled, cell);
            read(cell);
            return;
        }
        firstText = firstNonNull(firstText, cell);
        if (WITH_UNIT.matcher(cell.text()).matches()
                || LIKE_A_DATE.matcher(cell.text()).matches()) {
            countFractionOrDate();
        } else {
            texts++;
        }
    }

    /** Null if no notation reads it. Those that have fitted so far are asked first, since a miss is slow. */
    private String firstReading(String text) {
        for (int at = 0; at < notations.length; at++) {
            String plain = misfits[at] == null ? notations[at].plain(text) : null;
            if (plain != null) {
                return plain;
            }
        }
        return CsvNotation.readings(List.of(notations), text).stream()
                .findFirst()
                .orElse(null);
    }

    private void read(CsvCell cell) {
        for (int at = 0; at < notations.length; at++) {
            if (misfits[at] == null) {
                String plain = notations[at].plain(cell.text());
                readings[at].add(plain);
                misfits[at] = plain == null ? cell : null;
            }
        }
    }

    private IntStream fitting() {
        return IntStream.range(0, notations.length).filter(at -> misfits[at] == null);
    }

    private CodedException mixedNotations() {
        if (isPlain()) {
            return refusal(misfits[0], "is no number with " + notations[0].option() + ". Correct it");
        }
        int own = IntStream.range(0, notations.length)
                .filter(at -> notations[at].plain(firstRespelled.text()) != null)
                .findFirst()
                .orElseThrow();
        return refusal(
                misfits[own],
                "is not written like %s on line %d of %s. Write them alike"
                        .formatted(
                                firstRespelled.quoted(),
                                firstRespelled.line(),
                                firstRespelled.file().name()));
    }

    private CodedException textAmongValues() {
        if (WITH_UNIT.matcher(firstText.text()).matches()) {
            return refusal(firstText, "is a number with a unit. Name the unit with --unit to load the number alone");
        } else if (LIKE_A_DATE.matcher(firstText.text()).matches()) {
            return refusal(
                    firstText,
                    "looks like a date, but its day, month or century is unclear. Give --date-format, such as d/M/yy");
        }
        long line = firstText.line();
        String header = line > LAST_LIKELY_HEADER_LINE
                ? ""
                : " give --header %d if this line has the names or --header %d-%d if it has their units,"
                        .formatted(line, line - 1, line);
        return refusal(
                firstText,
                "is text among numbers or dates. Correct it,%s read it as NULL with --nulls %s"
                        .formatted(header, firstText.quoted()));
    }

    private static CodedException refusal(CsvCell cell, String why) {
        return cell.refused("%s, or keep the column as text with %s".formatted(why, cell.typeOption("STRING")));
    }
}
