package hypercube.store.input;

import static org.apache.commons.lang3.ObjectUtils.firstNonNull;
import static org.apache.spark.sql.types.DataTypes.StringType;

import hypercube.core.error.CodedException;
import java.io.Serializable;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.NumericType;

/**
 * Learns from all values of a CSV column whether it holds text, numbers or dates. A column that is mostly numbers or dates
 * never becomes text unnoticed, since queries would then compare it as text.
 */
final class CsvColumnProfile implements Serializable {
    private static final long serialVersionUID = 1;

    /** Once texts outnumber values by this many, a word with digits is taken for text without a closer look. */
    private static final int SURELY_TEXT = 1000;

    private static final int LAST_LIKELY_HEADER_LINE = 5;

    /** Identifiers that may stand among whole numbers, or look like them: 007, A17, +4930123, 10.100.200.201. */
    private static final Pattern CODE = Pattern.compile("(?=.*\\d)(?:[\\p{L}\\d_/:.-]+|[+(]?\\d[\\d ().-]*)");

    private static final Pattern MILLIONS = Pattern.compile("-?[1-9]\\d{0,2}(?:\\.\\d{3}){2,12}");
    private static final Pattern CODE_OR_AMOUNT =
            Pattern.compile("\\([1-9]\\d*\\)|[1-9]\\d*-|\\d+ [\\d ]+|" + MILLIONS);
    private static final Pattern NUMBER_OR_ORDINAL = Pattern.compile("-?(?:0|[1-9]\\d*)\\.");
    private static final Pattern DOTTED_PHONE = Pattern.compile("\\+[1-9]\\d{0,2}\\.\\d{7,14}");

    /** A spreadsheet's numbers for the days from 1982 to 2064. Only the column's name can tell them from other numbers. */
    private static final Pattern SERIAL_DATE = Pattern.compile("[345]\\d{4}(?:\\.\\d+)?");

    private static final Pattern NAME_OF_DATES = Pattern.compile(
            "(?:^|[_ ])(?i:date|datetime|day|time|timestamp|ts|at|dt|dob|created|booked|posted)$|^(?i:date[_ ])|\\p{Ll}(?:Date|Day|At)$|(?i:datum)$");

    private static final Pattern NAME_OF_VERSIONS = Pattern.compile("(?i:(?<!con)version)s?$");

    private final String name;
    private final CsvSpelling spelling;

    /** The values that read the same in every notation. */
    private final CsvTypeInference common = new CsvTypeInference();

    private long values;
    private long texts;

    /** Those of the texts that are written like {@code 5.1.26}. */
    private long shortDates;

    /** Those of the texts that have no digit. */
    private long words;

    /** Where the header starts in the file of the first text or truth value; 0 if it has none. */
    private long headerLine;

    private long booleans;
    private boolean hasFractionsOrDates;
    private boolean mayBeSerialDates;
    private CsvCell firstNumber;
    private CsvCell firstDate;
    private CsvCell firstBoolean;
    private CsvCell firstText;
    private CsvCell firstCode;
    private CsvCell firstShortDate;

    CsvColumnProfile(String name, List<CsvNotation> notations, long headerLine) {
        this.name = name;
        this.headerLine = headerLine;
        this.spelling = new CsvSpelling(notations);
        this.mayBeSerialDates = NAME_OF_DATES.matcher(name).find();
    }

    CsvSpelling spelling() {
        return spelling;
    }

    void add(String field, CsvFile file, long line) {
        if (field == null) {
            return;
        }
        CsvCell cell = new CsvCell(file, line, name, field.strip());
        switch (CsvValue.kindOf(cell.text())) {
            case WHOLE -> {
                common.add(cell.text());
                countNumber(cell, cell.text());
            }
            case FRACTION -> {
                spelling.addPlainFraction(cell);
                countNumber(cell, cell.text());
                hasFractionsOrDates = true;
            }
            case MOMENT -> addMoment(cell);
            case BOOLEAN -> {
                common.add(cell.text());
                firstBoolean = firstNonNull(firstBoolean, cell);
                booleans++;
            }
            case OTHER -> addOther(cell);
        }
    }

    /** @param later the profile of the lines or the file that follow, which stays as it is */
    void merge(CsvColumnProfile later) {
        common.merge(later.common);
        spelling.merge(later.spelling);
        values += later.values;
        texts += later.texts;
        shortDates += later.shortDates;
        words += later.words;
        booleans += later.booleans;
        if (firstText == null && (later.firstText != null || firstBoolean == null)) {
            headerLine = later.headerLine;
        }
        mayBeSerialDates &= later.mayBeSerialDates;
        hasFractionsOrDates |= later.hasFractionsOrDates;
        firstNumber = firstNonNull(firstNumber, later.firstNumber);
        firstDate = firstNonNull(firstDate, later.firstDate);
        firstBoolean = firstNonNull(firstBoolean, later.firstBoolean);
        firstText = firstNonNull(firstText, later.firstText);
        firstCode = firstNonNull(firstCode, later.firstCode);
        firstShortDate = firstNonNull(firstShortDate, later.firstShortDate);
    }

    /**
     * A value that would be compared wrongly as text, if the column is mostly such values.
     *
     * @param wholeNumbers whether those count, which may as well be identifiers
     */
    Optional<CsvCell> valueThatIsNoText(boolean wholeNumbers) {
        if (mayBeShortDates()) {
            return Optional.of(firstShortDate);
        }
        boolean mostly = values > texts + booleans && (hasFractionsOrDates || (wholeNumbers && firstCode == null));
        return Optional.ofNullable(firstNonNull(firstNumber, spelling.isPlain() ? null : firstDate))
                .filter(cell -> mostly);
    }

    /** @param spelled the types that hold the values whose reading depends on their file's notation */
    DataType type(Supplier<CsvTypeInference> spelled, Consumer<String> notes) {
        if (mayBeShortDates()) {
            throw firstShortDate.refusedUnlessText("may be a date. Give --date-format, such as "
                    + (firstShortDate.text().contains("-") ? "d-M-yy" : "d.M.yy"));
        } else if (firstCode != null
                && values > texts
                && NUMBER_OR_ORDINAL.matcher(firstCode.text()).matches()) {
            throw firstCode.refusedUnlessText("may be a number or an ordinal. Give " + firstCode.typeOption("DOUBLE"));
        } else if (firstCode != null && !hasFractionsOrDates) {
            return typeBesideCodes(notes);
        } else if (firstText != null || (firstBoolean != null && values > 0)) {
            if (values > texts + booleans || (values == texts + booleans && hasFractionsOrDates)) {
                throw textAmongValues(firstNonNull(firstText, firstBoolean));
            }
            return StringType;
        } else if (firstCode != null && DOTTED_PHONE.matcher(firstCode.text()).matches()) {
            throw firstCode.refusedUnlessText(
                    "may be a number or a telephone number. Give " + firstCode.typeOption("DOUBLE"));
        } else if (firstNumber != null && firstDate != null) {
            throw firstNumber.refusedUnlessText("is a number, and %s on line %d of %s is a date. Write them alike"
                    .formatted(
                            firstDate.quoted(),
                            firstDate.line(),
                            firstDate.file().name()));
        }
        DataType type = spelled.get().merge(common).type();
        if (values > 0 && type.equals(StringType)) {
            if (!spelling.isPlain() || (firstNumber != null && hasFractionsOrDates)) {
                throw firstNonNull(firstNumber, firstDate)
                        .refusedUnlessText("is a number or a date, but no type holds the whole column as it is written."
                                + " Give it one with --types");
            }
            notes.accept("The column %s is text, because no other type holds all of its values.".formatted(name));
        } else if (mayBeSerialDates && type instanceof NumericType) {
            throw firstNumber.refused(
                    "may be a spreadsheet's number for a date. Save it as a date, or load the number with "
                            + firstNumber.typeOption(type.sql()));
        }
        return type;
    }

    private boolean mayBeShortDates() {
        return shortDates > 0
                && shortDates >= words
                && shortDates + words == texts
                && firstNumber == null
                && !NAME_OF_VERSIONS.matcher(name).find();
    }

    private DataType typeBesideCodes(Consumer<String> notes) {
        if (firstText == null && CODE_OR_AMOUNT.matcher(firstCode.text()).matches()) {
            throw firstCode.refusedUnlessText(
                    "may be a number or an identifier. Give " + firstCode.typeOption("BIGINT"));
        } else if (values > texts) {
            notes.accept("The column %s is text, because of %s on line %d of %s."
                    .formatted(
                            name,
                            firstCode.quoted(),
                            firstCode.line(),
                            firstCode.file().name()));
        }
        return StringType;
    }

    private void countNumber(CsvCell cell, String plain) {
        values++;
        firstNumber = firstNumber == null ? cell : firstNumber;
        mayBeSerialDates = mayBeSerialDates && SERIAL_DATE.matcher(plain).matches();
    }

    private void countDate(CsvCell cell) {
        values++;
        hasFractionsOrDates = true;
        firstDate = firstDate == null ? cell : firstDate;
    }

    private void countText(CsvCell cell) {
        texts++;
        firstText = firstText == null ? cell : firstText;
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
            countText(cell);
        } else {
            countDate(cell);
        }
    }

    private void addOther(CsvCell cell) {
        String text = cell.text();
        CsvOptions options = cell.file().options();
        if (CsvValue.meansMissing(text)) {
            return;
        } else if (!CsvNameEvidence.hasDigits(text)) {
            words++;
            countText(cell);
            return;
        } else if (isOneMoreWord(text, options)) {
            countText(cell);
            return;
        }
        String plain = spelling.anyReading(text);
        if (firstCode == null && CODE.matcher(text).matches() && (plain == null || !isExplained(text, options))) {
            firstCode = cell;
        }
        if (plain != null) {
            spelling.addRespelled(cell);
            if (CsvValue.kindOf(plain) == CsvValue.Kind.MOMENT) {
                countDate(cell);
            } else {
                countNumber(cell, plain);
                hasFractionsOrDates |= plain.contains(".");
            }
        } else if (CsvLookalikes.hasUnit(text) || CsvLookalikes.hasSide(text) || isUnreadDate(text, options)) {
            firstText = firstNonNull(firstText, cell);
            values++;
            hasFractionsOrDates = true;
        } else {
            if (CsvLookalikes.mayBeAShortDate(text)) {
                shortDates++;
                firstShortDate = firstNonNull(firstShortDate, cell);
            }
            countText(cell);
        }
    }

    private boolean isOneMoreWord(String text, CsvOptions options) {
        return texts > values + SURELY_TEXT
                && Character.isLetter(text.charAt(0))
                && text.indexOf(' ') < 0
                && options.unit().isEmpty();
    }

    /** Whether an option says why this number looks like an identifier. */
    private static boolean isExplained(String text, CsvOptions options) {
        return options.unit().filter(text::contains).isPresent()
                || (options.decimalMark().isPresent() && MILLIONS.matcher(text).matches());
    }

    private static boolean isUnreadDate(String text, CsvOptions options) {
        return CsvLookalikes.isLikeADate(text)
                || (options.dateFormat().isPresent() && CsvValue.kindOf(text) == CsvValue.Kind.MOMENT)
                || CsvDateNotation.hasUnclearZone(text, options);
    }

    private CodedException textAmongValues(CsvCell cell) {
        String text = cell.text();
        CsvOptions options = cell.file().options();
        if (CsvLookalikes.hasUnit(text)) {
            return cell.refusedUnlessText(
                    "is a number with a unit. Name the unit with --unit to load the number alone");
        } else if (CsvLookalikes.hasSide(text)) {
            return cell.refusedUnlessText("has letters in place of a sign. Write it with a sign");
        } else if (CsvDateNotation.hasUnclearZone(text, options)) {
            return cell.refusedUnlessText(
                    "does not fit --date-format, or its zone may mean several offsets. Write its offset, such as +01:00");
        } else if (isUnreadDate(text, options)) {
            return cell.refusedUnlessText(
                    "looks like a date, but its day, month or century is unclear. Give --date-format, such as d/M/yy");
        }
        long line = cell.line();
        String header = line > LAST_LIKELY_HEADER_LINE || line == 1
                ? ""
                : " give --header %d if this line has the names or --header %d-%d if it has their units,"
                        .formatted(line, headerLine > 0 ? headerLine : line - 1, line);
        return cell.refusedUnlessText(
                "is text among numbers or dates. Correct it,%s leave its row out with --skip or --footer, read it as NULL with --nulls %s"
                        .formatted(header, cell.quoted()));
    }
}
