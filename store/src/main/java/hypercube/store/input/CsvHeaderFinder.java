package hypercube.store.input;

import hypercube.core.error.CodedException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Finds the line of a CSV file that names its columns, below any title. It refuses the file if that line may be a row, if
 * the lines above it may be rows, or if another line may be the header.
 */
final class CsvHeaderFinder {
    private static final int MOST_TITLE_LINES = 30;
    private static final int MOST_LABELLED_LINES = 15;

    private final CsvSample sample;
    private final CsvFile file;
    private final List<CsvLine> lines;
    private final int width;
    private final CsvNameEvidence evidence;

    CsvHeaderFinder(CsvSample sample, Set<String> knownNames) {
        this.sample = sample;
        this.file = sample.file();
        this.lines = sample.lines();
        this.width = sample.usualWidth();
        this.evidence = new CsvNameEvidence(file.options(), knownNames);
    }

    CsvOptions.HeaderLines find() {
        int header = likeliest();
        int number = (int) lines.get(header).number();
        if (!evidence.isHeader(lines.get(header), below(header))) {
            throw header > 0
                    ? unclearTitle(header)
                    : file.malformed(
                            number,
                            ("it may be a row rather than the columns' names. If the file has no header, give"
                                            + " --header 0 and --columns. If these are the names, give --header %d")
                                    .formatted(number));
        }
        requireNoRowsAbove(header);
        requireNoRival(header);
        return new CsvOptions.HeaderLines(number, number);
    }

    /** The index of the first line that is no title. */
    private int likeliest() {
        int full = firstFullLine();
        if (full == 0 || (lines.get(0).filled().size() > 1 && evidence.isKnown(lines.get(0)))) {
            return 0;
        }
        boolean sparse = lines.stream().limit(full).allMatch(line -> isSparse(line, width));
        if ((sparse || isSetApart(full)) && evidence.hasOnlyNames(lines.get(full))) {
            if ((sparse && isSetApart(full)) || evidence.hasNameAboveValues(lines.get(full), below(full))) {
                return full;
            }
            throw unclearTitle(full);
        }
        int used = lines.get(full).filled().size();
        int first = IntStream.range(0, full)
                .filter(at -> !isSparse(lines.get(at), used))
                .findFirst()
                .orElse(full);
        return hasOneColumn() ? 0 : first;
    }

    /** The first record that fills as many columns as any. The first column does not count, since an index has no name. */
    private int firstFullLine() {
        List<Integer> filled = lines.stream()
                .map(line ->
                        fits(line) ? line.filled().size() - (line.stripped(0).isEmpty() ? 0 : 1) : -1)
                .toList();
        return filled.indexOf(Collections.max(filled));
    }

    /** Some programs end only the rows with a delimiter, or only the header. */
    private boolean fits(CsvLine line) {
        return line.width() == width
                || (line.width() == width - 1 && width > 2)
                || (line.width() == width + 1 && line.stripped(width).isEmpty());
    }

    /** As with {@code tags} above {@code 1;2}, where the semicolon is part of the values. */
    private boolean hasOneColumn() {
        CsvLine top = lines.get(0);
        return top.width() == 1
                && !isSetApart(1)
                && sample.dialect().delimiter() != file.expectedDelimiter()
                && (evidence.isKnown(top)
                        || evidence.usualNames(top) > 0
                        || (width == 2 && top.stripped(0).matches("[a-z_]+"))
                        || 3
                                        * below(0).stream()
                                                .filter(line -> line.width() == 1)
                                                .count()
                                >= lines.size());
    }

    private void requireNoRowsAbove(int header) {
        List<CsvLine> above = lines.stream()
                .limit(header)
                .filter(line -> !line.isComment() && !line.filled().get(0).endsWith(":") && !isProse(line))
                .toList();
        List<CsvLine> split =
                above.stream().filter(line -> line.filled().size() > 1).toList();
        List<String> names = lines.get(header).filled();
        boolean mayBeRows = above.size() > MOST_TITLE_LINES
                || above.stream()
                                .filter(line -> evidence.isNumber(line.filled().get(0)))
                                .count()
                        > 1
                || split.stream()
                        .anyMatch(line -> (isLikeARow(line) && !(split.size() > 2 && isBalance(line)))
                                || sharesNames(line, names))
                || split.stream().filter(line -> line.filled().size() > 2).count() > 1
                || (split.size() > 1
                        && (areLikeRows(split.subList(1, split.size())) || evidence.usualNames(split.get(0)) > 1));
        if (mayBeRows) {
            long number = lines.get(header).number();
            throw file.malformed(
                    (split.isEmpty() ? above : split).get(0).number(),
                    ("the lines from here to the header on line %d may be rows of another table. Put each table in a file"
                                    + " of its own, or give --header %d to leave them out")
                            .formatted(number, number));
        }
    }

    /** A title too may have an account's number after its label, or the two dates of a period. */
    private boolean areLikeRows(List<CsvLine> rows) {
        if (rows.size() > MOST_LABELLED_LINES) {
            return true;
        } else if (rows.stream().allMatch(CsvNameEvidence::startsWithLabel)) {
            return false;
        }
        boolean datesCount = rows.size() > 2
                || rows.stream()
                        .allMatch(row -> CsvNameEvidence.hasDigits(row.filled().get(0)));
        return rows.stream()
                .allMatch(row -> datesCount ? row.filled().stream().anyMatch(evidence::isValue) : hasNumber(row));
    }

    private boolean isLikeARow(CsvLine line) {
        return evidence.isValue(line.filled().get(0)) || (line.filled().size() > 2 && hasNumber(line));
    }

    /** Among a statement's other labelled lines, {@code Balance,9.50,EUR} too is a label with one value. */
    private static boolean isBalance(CsvLine line) {
        List<String> fields = line.filled();
        return fields.size() == 3
                && !CsvNameEvidence.hasDigits(fields.get(0))
                && CsvLookalikes.hasUnit(fields.get(1) + " " + fields.get(2));
    }

    private boolean hasNumber(CsvLine line) {
        return line.filled().stream().anyMatch(evidence::isNumber);
    }

    private static boolean sharesNames(CsvLine line, List<String> names) {
        return line.filled().stream().filter(names::contains).count() > 1;
    }

    /** A title's commas are followed by spaces. */
    private static boolean isProse(CsvLine line) {
        return line.filled().size() > 1
                && Arrays.stream(line.fields()).skip(1).allMatch(field -> field == null || field.startsWith(" "));
    }

    /** A title may be as wide as the table, and a second table as wide as the first. */
    private void requireNoRival(int header) {
        CsvLine top = lines.get(header);
        for (int at = header + 1; at < lines.size(); at++) {
            CsvLine line = lines.get(at);
            boolean isNext = at == header + 1;
            if ((isNext || isSetApart(at)) && mayBeHeader(at, top, isNext)) {
                throw file.malformed(
                        line.number(),
                        ("this may be a header, like line %d. Give --header %d if it is a row%s, or --header %d to leave"
                                        + " out all above it")
                                .formatted(
                                        top.number(),
                                        top.number(),
                                        isNext
                                                ? ", --header %d-%d if it has the units"
                                                        .formatted(top.number(), endOfUnits(at, top))
                                                : "",
                                        line.number()));
            }
        }
    }

    /** Below a header of several lines, pandas gives the names of its index a line of their own. */
    private long endOfUnits(int units, CsvLine top) {
        int last = units;
        while (last + 1 < lines.size() && (mayBeHeader(last + 1, top, true) || namesIndex(lines.get(last + 1), top))) {
            last++;
            if (namesIndex(lines.get(last), top)) {
                break;
            }
        }
        return lines.get(last).number();
    }

    private boolean namesIndex(CsvLine line, CsvLine top) {
        return evidence.hasOnlyNames(line)
                && IntStream.range(0, top.width())
                        .allMatch(at ->
                                line.stripped(at).isEmpty() != top.stripped(at).isEmpty());
    }

    /** The line after the header is the first row as a rule, so it takes more to doubt that one. */
    private boolean mayBeHeader(int index, CsvLine top, boolean isNext) {
        CsvLine line = lines.get(index);
        int filled = line.filled().size();
        if (isNext && underlines(line, top)) {
            return true;
        } else if (line.filled().equals(top.filled()) || !evidence.hasOnlyNames(line)) {
            return false;
        } else if (filled > 1 && (evidence.isKnown(line) || evidence.hasOnlyNamesAboveValues(line, below(index)))) {
            return true;
        }
        boolean mostlyUsual = 2 * evidence.usualNames(line) > filled;
        return isNext
                ? mostlyUsual && evidence.usualNames(top) == 0 && !evidence.isKnown(top)
                : filled > 1 && (mostlyUsual || evidence.hasWordAboveValues(line, below(index)));
    }

    /** Database shells put a run of dashes under each name. */
    private static boolean underlines(CsvLine line, CsvLine names) {
        return line.filled().size() == names.filled().size()
                && line.filled().stream().allMatch(text -> text.matches("-+"))
                && line.filled().stream().anyMatch(text -> text.length() > 2);
    }

    private CodedException unclearTitle(int candidate) {
        long number = lines.get(candidate).number();
        return file.malformed(
                lines.get(0).number(),
                ("this may be the header, or a title. Give --header %d if it is the header, with --delimiter if the file"
                                + " has one column, or --header %d if that line is. If line %d is a row, give --header %d and"
                                + " --columns")
                        .formatted(
                                lines.get(0).number(),
                                number,
                                number,
                                lines.get(candidate - 1).number()));
    }

    private static boolean isSparse(CsvLine line, int columns) {
        return line.isComment() || line.filled().size() <= columns / 2;
    }

    private boolean isSetApart(int index) {
        return lines.get(index).number() > lines.get(index - 1).lastLine() + 1;
    }

    /** The lines below this one, without those that repeat it. */
    private List<CsvLine> below(int index) {
        return lines.stream()
                .skip(index + 1L)
                .filter(line -> !Arrays.equals(line.fields(), lines.get(index).fields()))
                .toList();
    }
}
