package hypercube.store.input;

import hypercube.core.error.CodedException;
import java.io.Serializable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;

/**
 * Tells totals from rows. A last row is left out only if it has a total's label and nothing else but the sums of its
 * columns. Any other row that may be a total is refused. A label alone is no sign of one: there is a firm called Total.
 */
final class CsvTotals implements Serializable {
    private static final long serialVersionUID = 1;

    private static final String NEVER_A_NAME = "grand total|sub[- ]?totals?|zwischensumme|gesamtsumme|sous-total";
    private static final String WORD = "(?:" + NEVER_A_NAME + "|total[set]?|totaal|summ[ae]|sum|gesamt)";
    private static final Pattern SURE_LABEL = Pattern.compile("(?i)(?:" + NEVER_A_NAME + "):?");
    private static final Pattern LABEL = Pattern.compile("(?i)" + WORD + ":?");

    /** As in {@code Total for March} and {@code Ada Total}. */
    private static final Pattern LABEL_WITH_TEXT =
            Pattern.compile("(?i)\\W*%1$s(?:\\P{L}.*)?|.* %1$s\\W*".formatted(WORD));

    private static final Pattern MEAN_LABEL =
            Pattern.compile("(?i)\\b(?:average|avg|mean|mittelwert|durchschnitt|moyenne)\\b");

    /** pandas calls its margin All, whatever that holds. ALL is a currency. */
    private static final Pattern MARGIN_LABEL = Pattern.compile("All|(?i:overall|weighted (?:average|avg|mean)):?");

    /** The names of columns that nobody sums, in which 3 follows 1 and 2. */
    private static final Pattern IDENTIFIERS = Pattern.compile("(?i)(?:.*[ _])?(?:id|no\\.?|nr\\.?|#|index|rank)");

    private static final int LONGEST_LABEL = 80;

    /** A file with subtotals shows that in the first of them. */
    private static final int MOST_MARKS = 32;

    private static final int MOST_GROUPED_KEYS = 5;

    /** As many as pandas has statistics for a column. */
    private static final int MOST_CLOSING_ROWS = 8;

    /** A row, the column of its total's label or -1, and the sums of the rows that it may sum up: as a rule, those above it. */
    private record Mark(CsvLine row, int label, CsvSums above) implements Serializable {}

    private final CsvLayout layout;
    private final int columns;
    private final boolean looks;
    private final ArrayList<Mark> marks = new ArrayList<>();
    private CsvSums sums;

    /** Beyond the marks, the first row that is a total whatever its numbers are. */
    private Mark lateTotal;

    /** Of the rows with a number, those in which a total needs no label: the first, the first of the emptiest, and the last few. */
    private CsvLine opening;

    private Mark emptiest;
    private final ArrayDeque<CsvLine> closing = new ArrayDeque<>();

    CsvTotals(CsvLayout layout) {
        CsvOptions options = layout.file().options();
        this.layout = layout;
        this.columns = layout.header().names().size();
        this.looks = layout.header().width() > 1 && !options.keepsEveryRow();
        this.sums = new CsvSums(columns, CsvNumberNotation.allowedBy(options).toList());
    }

    /** @param row any but the last of the file */
    void add(CsvLine row) {
        if (!looks) {
            return;
        }
        int label = labelIn(row);
        if (label >= 0 && marks.size() < MOST_MARKS) {
            marks.add(new Mark(row, label, sums.copy()));
        } else if (label >= 0 && lateTotal == null && isLabelledBeyondDoubt(new Mark(row, label, sums))) {
            lateTotal = new Mark(row, label, sums.copy());
        }
        if (sums.add(row)) {
            opening = opening == null ? row : opening;
            if (isEmptiest(row)) {
                emptiest = new Mark(row, -1, sums.without(row));
            }
            addClosing(row);
        }
    }

    private boolean isEmptiest(CsvLine row) {
        return emptiest == null || row.filledCount() < emptiest.row.filledCount();
    }

    private void addClosing(CsvLine row) {
        closing.add(row);
        if (closing.size() > MOST_CLOSING_ROWS) {
            closing.remove();
        }
    }

    void merge(CsvTotals later) {
        Stream.concat(later.marks.stream(), Stream.ofNullable(later.lateTotal))
                .map(mark -> new Mark(mark.row, mark.label, sums.plus(mark.above)))
                .forEach(mark -> {
                    if (marks.size() < MOST_MARKS) {
                        marks.add(mark);
                    } else if (lateTotal == null && isLabelledBeyondDoubt(mark)) {
                        lateTotal = mark;
                    }
                });
        opening = opening == null ? later.opening : opening;
        if (later.emptiest != null && isEmptiest(later.emptiest.row)) {
            emptiest = new Mark(later.emptiest.row, -1, sums.plus(later.emptiest.above));
        }
        later.closing.forEach(this::addClosing);
        sums = sums.plus(later.sums);
    }

    /**
     * Whether the file's last row is its total. The file is refused if any other row may be one, or if this is in doubt.
     *
     * @param mayDrop false if the user has said where the rows end
     */
    boolean endsWithTotal(CsvLine row, boolean mayDrop) {
        if (!looks) {
            return false;
        }
        Mark last = new Mark(row, labelIn(row), sums);
        requireNoTotalOnTop(last);
        requireNoSubtotals(last);
        if (mayDrop && isProven(last)) {
            return true;
        }
        boolean footerGiven = layout.file().options().footerLines().isPresent();
        requireNoUnlabelledTotal(last, footerGiven);
        if (!footerGiven) {
            requireNoClosingSummary(last);
        }
        if (last.label >= 0
                && (addsUp(last, sums, mayDrop ? 1 : 2)
                        || isLabelledBeyondDoubt(last)
                        || (!footerGiven && hasOnlyNumbers(last) && row.filled().size() < columns))) {
            throw refusal(last, last);
        }
        return false;
    }

    /** SQL's ROLLUP and CUBE put their totals anywhere among the rows. */
    private void requireNoUnlabelledTotal(Mark last, boolean footerGiven) {
        if (opening == null) {
            return;
        }
        CsvSums all = sums.with(last.row);
        for (CsvLine row : footerGiven ? List.of(opening, emptiest.row) : List.of(last.row, opening, emptiest.row)) {
            Mark mark = new Mark(row, -1, all.without(row));
            requireNoRollup(mark);
            if (row != last.row && !isLastWithNumber(row, last) && isSummary(mark, false)) {
                throw refusal(row, List.of(skipOption(Stream.of(unlabelledPattern(mark)))));
            }
        }
        if (!isLastWithNumber(emptiest.row, last) && isSummary(emptiest, false)) {
            throw refusal(emptiest, last);
        }
    }

    /** The grand total has the same text, or none, for all of its keys. The other rows hold its sums once for each grouping. */
    private void requireNoRollup(Mark mark) {
        List<Integer> keys = IntStream.range(0, columns)
                .filter(at -> sums.places(mark.row.stripped(at)) < 0)
                .boxed()
                .toList();
        if (keys.stream().map(mark.row::stripped).distinct().count() != 1 || labelIn(mark.row) >= 0) {
            return;
        }
        for (int grouped = Math.min(keys.size(), MOST_GROUPED_KEYS); grouped > 1; grouped--) {
            for (int times : new int[] {grouped, (1 << grouped) - 1}) {
                Mark once = new Mark(mark.row, -1, mark.above.dividedBy(times));
                if (holdsSums(once, times + 1, 3)
                        || (hasGap(mark)
                                && quantities(mark, 0).allMatch(at -> mark.above.addends(at) > times)
                                && addsUpBeyondChance(once))) {
                    Stream<String> patterns = keys.stream().limit(grouped).map(key -> shape(mark.row, at -> at == key));
                    throw refusal(mark.row, List.of(skipOption(patterns)));
                }
            }
        }
    }

    /** A mean may stand above a total and spoil its sums, so each of the last rows is compared with those above it. */
    private void requireNoClosingSummary(Mark last) {
        CsvSums above = sums;
        for (CsvLine row : closing) {
            above = above.without(row);
        }
        for (CsvLine row : closing) {
            Mark mark = new Mark(row, -1, above);
            if (isSummary(mark, isLastWithNumber(row, last))) {
                throw refusal(mark, last);
            }
            above = above.with(row);
        }
        if (isSummary(last, true)) {
            throw refusal(last, last);
        }
    }

    /** Whether only footnotes follow it. */
    private boolean isLastWithNumber(CsvLine row, Mark last) {
        return row.number() == closing.getLast().number()
                && numbers(last, 0).findAny().isEmpty();
    }

    private void requireNoTotalOnTop(Mark last) {
        if (!marks.isEmpty() && marks.get(0).above.isEmpty()) {
            Mark first = marks.get(0);
            if (addsUp(first, sums.with(last.row).without(first.row), 2) || addsUp(first, sectionBelow(0, last), 2)) {
                throw refusal(first, last);
            }
        }
    }

    /** The rows between a mark and the one before it. */
    private static CsvSums sectionAbove(List<Mark> all, int at) {
        CsvSums above = all.get(at).above;
        return at == 0 ? above : above.minus(all.get(at - 1).above).without(all.get(at - 1).row);
    }

    private CsvSums sectionBelow(int at, Mark last) {
        if (at + 1 < marks.size()) {
            return sectionAbove(marks, at + 1);
        }
        return (last.label < 0 ? sums.with(last.row) : sums)
                .minus(marks.get(at).above)
                .without(marks.get(at).row);
    }

    /** One row in many may be the sum of those since the previous label by chance, but most of them cannot. */
    private void requireNoSubtotals(Mark last) {
        List<Mark> all = new ArrayList<>(marks);
        if (last.label >= 0 && !marks.isEmpty() && marks.size() < MOST_MARKS) {
            all.add(last);
        }
        List<Mark> closingSections = new ArrayList<>();
        for (int at = 0; at < all.size(); at++) {
            Mark mark = all.get(at);
            if (mark != last && (isLabelledBeyondDoubt(mark) || addsUp(mark, mark.above, 2))) {
                throw refusal(mark, last);
            }
            if (addsUp(mark, sectionAbove(all, at), 1)) {
                closingSections.add(mark);
            }
        }
        if (closingSections.size() > 1 && 2 * closingSections.size() > all.size()) {
            throw refusal(closingSections.get(0), last);
        } else if (lateTotal != null) {
            throw refusal(lateTotal, last);
        }
    }

    /** A number that repeats the only one above it proves nothing, unless the label stands where no row has text. */
    private boolean isProven(Mark mark) {
        return hasOnlyNumbers(mark)
                && numbers(mark, 0).allMatch(at -> sums.match(at, mark.row.stripped(at)) == CsvSums.Match.EXACT)
                && quantities(mark, 0).anyMatch(at -> sums.addends(at) > (sums.addends(mark.label) > 0 ? 0 : 1));
    }

    private boolean isLabelledBeyondDoubt(Mark mark) {
        String label = mark.row.stripped(mark.label);
        return numbers(mark, 0).findAny().isPresent()
                && (SURE_LABEL.matcher(label).matches() || (LABEL.matcher(label).matches() && hasGap(mark)));
    }

    /** Whether it holds a label without further text, and otherwise only numbers. */
    private boolean hasOnlyNumbers(Mark mark) {
        return mark.label >= 0
                && LABEL.matcher(mark.row.stripped(mark.label)).matches()
                && numbers(mark, 0).count() == mark.row.filled().size() - 1;
    }

    /**
     * Whether a row without a total's label holds sums or means. Any row does whose numbers agree in enough digits. Fewer will
     * do if it stands out: by a gap, or as the last row with one word for all its texts.
     */
    private boolean isSummary(Mark mark, boolean isLast) {
        if (labelIn(mark.row) >= 0) {
            return false;
        }
        List<String> texts = mark.row.filled().stream()
                .filter(text -> sums.places(text) < 0)
                .distinct()
                .toList();
        boolean named = texts.size() == 1 && !CsvNameEvidence.hasDigits(texts.get(0));
        int signs = (hasGap(mark) ? 1 : 0) + (isLast && named ? 1 : 0);
        boolean namedMean = named && MEAN_LABEL.matcher(texts.get(0)).find();
        return holdsMeans(mark, namedMean ? 0 : Math.pow(10, 5 - 2 * signs))
                || (hasGap(mark) ? holdsSums(mark, 2, 3) : holdsSums(mark, 3, 5))
                || (signs > 0 && addsUpBeyondChance(mark))
                || (isLast && isBareSum(mark))
                || (isLast
                        && named
                        && MARGIN_LABEL.matcher(texts.get(0)).matches()
                        && numbers(mark, 0).anyMatch(at -> mark.above.addends(at) > 0));
    }

    /** Whether half of its numbers are sums whose signs do not cancel out, one of them in this many digits. */
    private boolean holdsSums(Mark mark, int leastAddends, int leastDigits) {
        IntSummaryStatistics digits = quantities(mark, 0)
                .filter(at -> mark.above.addends(at) >= leastAddends && !mark.above.cancelsOut(at))
                .map(at -> mark.above.provenDigits(at, mark.row.stripped(at)))
                .filter(proven -> proven > 0)
                .summaryStatistics();
        return 2 * digits.getCount() >= quantities(mark, 0).count() && digits.getMax() >= leastDigits;
    }

    /** Sums after an empty field, or amounts after a label that is not known, in a row that is otherwise empty. */
    private boolean isBareSum(Mark mark) {
        String first = mark.row.stripped(0);
        long texts = mark.row.filled().size() - numbers(mark, 0).count();
        boolean afterText = texts == 1 && !first.isEmpty() && sums.places(first) < 0 && sums.addends(0) == 0;
        return ((first.isEmpty() && texts == 0)
                        || (afterText && hasGap(mark) && !amounts(mark).isEmpty()))
                && addsUp(mark, mark.above, 2);
    }

    /**
     * 30 follows 10 and 20 by chance, so it takes five digits of sums. If each number sums three rows, any sums will do, or
     * three digits where the signs cancel out.
     */
    private boolean addsUpBeyondChance(Mark mark) {
        int digits = 0;
        boolean eachSumsThree = true;
        for (int at : quantities(mark, 0).toArray()) {
            int proven = mark.above.addends(at) < 2 ? 0 : mark.above.provenDigits(at, mark.row.stripped(at));
            digits += proven;
            eachSumsThree &= proven > 0 && mark.above.addends(at) > 2;
        }
        return digits >= 5
                || (eachSumsThree && (digits >= 3 || !quantities(mark, 0).allMatch(mark.above::cancelsOut)));
    }

    /** A number is often near the mean. So half of them must be, and one against these odds. */
    private boolean holdsMeans(Mark mark, double leastOdds) {
        DoubleSummaryStatistics odds = quantities(mark, 0)
                .mapToDouble(at -> mark.above.oddsAgainstMean(at, mark.row.stripped(at)))
                .filter(one -> one > 0)
                .summaryStatistics();
        return 2 * odds.getCount() >= quantities(mark, 0).count() && odds.getMax() > leastOdds;
    }

    /** Whether it lacks a field that every row above it has. */
    private boolean hasGap(Mark mark) {
        return IntStream.range(0, columns)
                .anyMatch(at -> mark.row.stripped(at).isEmpty() && mark.above.isAlwaysFilled(at));
    }

    /** Small whole numbers are often sums by chance, so they count only in a row without amounts. */
    private boolean addsUp(Mark mark, CsvSums rows, int leastAddends) {
        List<Integer> amounts = amounts(mark);
        return (amounts.isEmpty() ? claims(mark).boxed().toList() : amounts)
                .stream()
                        .filter(at -> !isIdleZero(mark, at))
                        .anyMatch(at -> rows.addends(at) >= leastAddends
                                && rows.match(at, mark.row.stripped(at)) != CsvSums.Match.NONE);
    }

    /** A balanced journal sums to zero after every entry, so a zero beside another amount shows nothing in a full row. */
    private boolean isIdleZero(Mark mark, int column) {
        return isZero(mark.row.stripped(column))
                && !hasGap(mark)
                && !hasOnlyNumbers(mark)
                && quantities(mark, 0).anyMatch(at -> !isZero(mark.row.stripped(at)));
    }

    private static boolean isZero(String number) {
        return StringUtils.containsNone(number, "123456789");
    }

    private List<Integer> amounts(Mark mark) {
        return quantities(mark, 0)
                .filter(at -> sums.places(mark.row.stripped(at)) > 0)
                .boxed()
                .toList();
    }

    /** The columns that may hold sums. A whole number before the label is an index, unless none follows it. */
    private IntStream claims(Mark mark) {
        return quantities(mark, quantities(mark, mark.label + 1).findAny().isPresent() ? mark.label + 1 : 0);
    }

    private IntStream quantities(Mark mark, int from) {
        // pandas gives its index no name.
        return numbers(mark, layout.header().written().indexOf("") == 0 ? Math.max(from, 1) : from)
                .filter(at ->
                        !IDENTIFIERS.matcher(layout.header().names().get(at)).matches());
    }

    private IntStream numbers(Mark mark, int from) {
        return IntStream.range(from, columns).filter(at -> sums.places(mark.row.stripped(at)) >= 0);
    }

    /** The first column that has a total's label, or -1. */
    private int labelIn(CsvLine row) {
        for (int at = 0; at < columns; at++) {
            String text = row.stripped(at);
            // Each label has one of these letters, and most numbers and dates have neither.
            if (text.length() <= LONGEST_LABEL
                    && StringUtils.containsAny(text, "lLmM")
                    && LABEL_WITH_TEXT.matcher(text).matches()) {
                return at;
            }
        }
        return -1;
    }

    /** The widest pattern that spares the rows known to be no totals: the label, the row's shape, or the row itself. */
    private String skipPattern(Mark total, Mark last) {
        List<CsvLine> rows = new ArrayList<>();
        List<Mark> all = Stream.concat(marks.stream(), Stream.of(last).filter(mark -> mark.label >= 0))
                .toList();
        for (int at = 0; at < all.size(); at++) {
            Mark mark = all.get(at);
            boolean isTotal = mark == total
                    || isLabelledBeyondDoubt(new Mark(mark.row, mark.label, total.above))
                    || addsUp(mark, mark.above, 2)
                    || addsUp(mark, sectionAbove(all, at), 1)
                    || (total.above.isEmpty() && mark != last && addsUp(mark, sectionBelow(at, last), 1));
            if (!isTotal) {
                rows.add(mark.row);
            }
        }
        String label = total.row.stripped(total.label);
        String shape = shape(
                total.row, at -> at == total.label || total.row.stripped(at).isEmpty());
        // The firm may also come beyond the marks, or in another file.
        String wide =
                LABEL.matcher(label).matches() && !SURE_LABEL.matcher(label).matches() ? shape : label;
        return Stream.of(wide, shape)
                .filter(pattern -> rows.stream().noneMatch(row -> layout.isSkipped(row, List.of(pattern))))
                .findFirst()
                .orElse(layout.joined(total.row));
    }

    private String unlabelledPattern(Mark total) {
        boolean hasGap = hasGap(total);
        return shape(total.row, at -> !hasGap || total.row.stripped(at).isEmpty());
    }

    /** The pattern for the rows that agree with this one in the fixed columns. */
    private String shape(CsvLine row, IntPredicate fixed) {
        return IntStream.range(0, columns)
                .mapToObj(at -> fixed.test(at) ? row.stripped(at) : "*")
                .collect(Collectors.joining("|"));
    }

    private static String skipOption(Stream<String> patterns) {
        return patterns.map(pattern -> pattern.replaceAll("[,']", "?"))
                .collect(Collectors.joining(",", "such rows with --skip '", "'"));
    }

    private CodedException refusal(Mark mark, Mark last) {
        List<String> options = new ArrayList<>();
        boolean nearEnd = layout.isNearTheEnd(mark.row);
        // Rows may follow a subtotal, which has a gap.
        boolean endsRows = mark == last
                || (mark.label < 0 ? isLastWithNumber(mark.row, last) || (nearEnd && !hasGap(mark)) : nearEnd);
        if (mark.label >= 0 || !endsRows) {
            options.add(skipOption(Stream.of(mark.label >= 0 ? skipPattern(mark, last) : unlabelledPattern(mark))));
        }
        if (endsRows) {
            options.add("all from here on with " + layout.footerOption(mark.row));
        }
        return refusal(mark.row, options);
    }

    private CodedException refusal(CsvLine row, List<String> options) {
        return layout.file()
                .malformed(
                        row.number(),
                        "this may be a total rather than a row. Leave out %s, or give --footer 0 to load it"
                                .formatted(String.join(" or ", options)));
    }
}
