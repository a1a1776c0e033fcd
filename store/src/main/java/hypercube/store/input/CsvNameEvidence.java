package hypercube.store.input;

import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.commons.lang3.StringUtils;

/** What shows that a line of a CSV file holds the names of its columns, and is no row. */
final class CsvNameEvidence {
    private static final Pattern USUAL_NAME = Pattern.compile("(?i)(?:.*[ _.-])?(?:id|name|code|type|number|key|date)s?"
            + "|.*(?-i:\\p{Ll}(?:Id|ID|Name|Code|Type))"
            + "|(?:(?:first|last|sur|user|vor|nach)name|account|address|amount|beneficiary|category|city|class|colou?r"
            + "|column|comment|company|country|currency|customer|day|department|description|destination|dst|e-?mail"
            + "|employee|field|firm|from|group|iban|item|label|language|location|memo|note|owner|party|payee|payer|person"
            + "|phone|product|reason|receiver|recipient|reference|region|role|segment|sender|source|src|state|status|tag"
            + "|target|text|title|to|url|user|value|word|betrag|konto|kunde|land|ort|stadt|nom|pays|ville|nombre|ciudad)"
            + "s?[ _]?\\d?");

    private final Set<String> knownNames;
    private final boolean namesGiven;
    private final List<String> nulls;
    private final List<CsvNotation> notations;

    /** @param knownNames the {@link InputSchema#key} of each column that the table or the options name */
    CsvNameEvidence(CsvOptions options, Set<String> knownNames) {
        this.knownNames = knownNames;
        this.namesGiven = options.columns().isPresent();
        this.nulls = options.nulls();
        this.notations = CsvNotation.allowedBy(options);
    }

    /**
     * Whether there is proof that the line is no row: its names are known, or it has a field that its column could not hold,
     * or every field is a usual name. How a word is spelled proves nothing, since any word can be data.
     */
    boolean isHeader(CsvLine line, List<CsvLine> below) {
        if (isKnown(line)) {
            return true;
        } else if (namesGiven) {
            // The table would have the given names, so nothing would show that a row had been taken for the header.
            return false;
        }
        List<Integer> values =
                columns(line, at -> isRowsValue(line, at, below)).boxed().toList();
        if (!values.isEmpty()) {
            return areNumberedNames(line, values, below);
        } else if (!below.isEmpty() && any(line, at -> differOnlyInDigits(line, below.get(0), at))) {
            return any(line, at -> cannotBeInColumn(line, at, below)) && usualNames(line) > 0;
        }
        return any(line, at -> cannotBeInColumn(line, at, below) || isDateAboveNumbers(line, at, below))
                || (line.filled().size() > 1 && hasOnlyNamesAboveValues(line, below))
                || (!any(line, at -> comesAgain(line, at, below))
                        && (any(line, at -> isUsualNameAboveCodes(line, at, below))
                                || (hasOnlyUsualNames(line) && below.stream().noneMatch(this::hasOnlyUsualNames))));
    }

    /**
     * A word among numbers or dates would be refused in a row. An identifier such as A17 among whole numbers would not, and a
     * value that we cannot read, such as {@code 5.00 CR}, is no word.
     */
    private boolean cannotBeInColumn(CsvLine line, int at, List<CsvLine> below) {
        String text = line.stripped(at);
        return isNameAboveValues(line, at, below)
                && Character.isJavaIdentifierStart(text.codePointAt(0))
                && (!hasDigits(text)
                        || isUsualName(text)
                        || isMostly(other -> isValue(other) && !StringUtils.isNumeric(other), at, below));
    }

    private boolean hasOnlyUsualNames(CsvLine line) {
        return !line.filled().isEmpty()
                && line.filled().stream().allMatch(text -> isUsualName(text) && !meansNull(text));
    }

    private static boolean comesAgain(CsvLine line, int at, List<CsvLine> below) {
        return below.stream().anyMatch(row -> line.stripped(at).equals(row.stripped(at)));
    }

    /** Whether the table or the options have all of its names. */
    boolean isKnown(CsvLine line) {
        return line.filled().stream().map(InputSchema::key).allMatch(knownNames::contains);
    }

    /** Whether it holds no value, except for years after its first column. */
    boolean hasOnlyNames(CsvLine line) {
        return !any(line, at -> {
            String text = line.stripped(at);
            return CsvValue.meansMissing(text) || (isValue(text) && (at == 0 || !isYear(text)));
        });
    }

    /** The first column may lack its name, as an index does. */
    boolean hasNameAboveValues(CsvLine line, List<CsvLine> below) {
        return (line.stripped(0).isEmpty() && isMostly(this::isValue, 0, below))
                || any(line, at -> isNameAboveValues(line, at, below));
    }

    boolean hasWordAboveValues(CsvLine line, List<CsvLine> below) {
        return any(line, at -> !hasDigits(line.stripped(at)) && isNameAboveValues(line, at, below));
    }

    boolean hasOnlyNamesAboveValues(CsvLine line, List<CsvLine> below) {
        return !any(line, at -> !isNameAboveValues(line, at, below));
    }

    long usualNames(CsvLine line) {
        return line.filled().stream().filter(CsvNameEvidence::isUsualName).count();
    }

    /** As {@code Account,12345678} does. */
    static boolean startsWithLabel(CsvLine line) {
        String first = line.filled().get(0);
        return isUsualName(first) && !hasDigits(first);
    }

    /** A number, a date or a truth value, also one that the load cannot read without an option. */
    boolean isValue(String text) {
        return CsvValue.kindOf(text) != CsvValue.Kind.OTHER
                || (hasDigits(text)
                        && (!CsvNotation.readings(notations, text).isEmpty()
                                || CsvLookalikes.hasUnit(text)
                                || CsvLookalikes.isLikeADate(text)));
    }

    boolean isNumber(String text) {
        return isValue(text) && (CsvLookalikes.hasUnit(text) || isReadBy(CsvNumberNotation.class, text));
    }

    /** As in {@code country,2025,2026}, {@code id,1,2} and pandas' {@code ,0,1}. */
    private boolean areNumberedNames(CsvLine line, List<Integer> values, List<CsvLine> below) {
        List<String> texts = values.stream().map(line::stripped).toList();
        if (values.get(0) == 0 || !texts.stream().allMatch(text -> text.matches("\\d{1,4}"))) {
            return false;
        }
        boolean areYears = texts.stream().allMatch(CsvNameEvidence::isYear)
                && values.stream().noneMatch(at -> isMostly(CsvNameEvidence::isYear, at, below));
        boolean counted = IntStream.range(1, texts.size())
                .allMatch(at -> Math.abs(Integer.parseInt(texts.get(at)) - Integer.parseInt(texts.get(at - 1))) == 1);
        boolean indexed = line.stripped(0).isEmpty()
                && texts.get(0).equals("0")
                && !below.isEmpty()
                && below.get(0).stripped(0).equals("0");
        return (areYears
                        && counted
                        && texts.size() > 1
                        && usualNames(line) + texts.size() == line.filled().size())
                || (counted && indexed)
                || any(line, at -> isUsualName(line.stripped(at)) && isNameAboveValues(line, at, below));
    }

    /** Where the user names the columns there may well be no header, and {@code A17} above numbers is an identifier. */
    private boolean isNameAboveValues(CsvLine line, int at, List<CsvLine> below) {
        String text = line.stripped(at);
        return !meansNull(text)
                && !comesAgain(line, at, below)
                && !isValue(text)
                && !(namesGiven && hasDigits(text))
                && isMostly(this::isValue, at, below);
    }

    /** A date may name a column of numbers, and so may {@code 25%} or {@code true}. */
    private boolean isRowsValue(CsvLine line, int at, List<CsvLine> below) {
        String text = line.stripped(at);
        return isValue(text)
                && !isDateAboveNumbers(line, at, below)
                && (isReadable(text) || !isMostly(this::isReadable, at, below));
    }

    private boolean meansNull(String text) {
        return CsvValue.meansMissing(text) || nulls.contains(text);
    }

    private boolean isReadable(String text) {
        return hasDigits(text) && isReadBy(CsvNotation.class, text);
    }

    private boolean isDateAboveNumbers(CsvLine line, int at, List<CsvLine> below) {
        return at > 0
                && isReadBy(CsvDateNotation.class, line.stripped(at))
                && isMostly(text -> isNumber(text) && !isReadBy(CsvDateNotation.class, text), at, below);
    }

    private static boolean isUsualNameAboveCodes(CsvLine line, int at, List<CsvLine> below) {
        return isUsualName(line.stripped(at))
                && !hasDigits(line.stripped(at))
                && !below.isEmpty()
                && below.stream().allMatch(row -> hasDigits(row.stripped(at)));
    }

    private boolean isReadBy(Class<? extends CsvNotation> kind, String text) {
        return notations.stream().anyMatch(notation -> kind.isInstance(notation) && notation.plain(text) != null);
    }

    private boolean isMostly(Predicate<String> kind, int column, List<CsvLine> rows) {
        List<String> fields = rows.stream()
                .map(row -> row.stripped(column))
                .filter(text -> !meansNull(text))
                .toList();
        return 2 * fields.stream().filter(kind).count() > fields.size();
    }

    /** As the identifiers {@code ACC1} and {@code ACC27} do. */
    private static boolean differOnlyInDigits(CsvLine one, CsvLine other, int at) {
        String shape = one.stripped(at).replaceAll("\\d+", "0");
        return shape.contains("0") && shape.equals(other.stripped(at).replaceAll("\\d+", "0"));
    }

    private static boolean any(CsvLine line, IntPredicate test) {
        return columns(line, test).findAny().isPresent();
    }

    /** The line's filled columns that pass the test. */
    private static IntStream columns(CsvLine line, IntPredicate test) {
        return IntStream.range(0, line.width())
                .filter(at -> !line.stripped(at).isEmpty())
                .filter(test);
    }

    private static boolean isUsualName(String text) {
        return USUAL_NAME.matcher(text).matches();
    }

    private static boolean isYear(String text) {
        return text.matches("(19|20)\\d\\d");
    }

    static boolean hasDigits(String text) {
        return StringUtils.containsAny(text, "0123456789");
    }
}
