package hypercube.store.input;

import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Finds the line of a CSV file that names its columns, below any title. It refuses a file that leaves this in doubt. */
final class CsvHeaderFinder {
    private final CsvFile file;
    private final List<CsvLine> lines;
    private final int width;
    private final List<CsvNotation> notations;

    CsvHeaderFinder(CsvSample sample) {
        this.file = sample.file();
        this.lines = sample.lines();
        this.width = sample.usualWidth();
        this.notations = CsvNotation.allowedBy(file.options());
    }

    CsvOptions.HeaderLines find(Consumer<String> notes) {
        int full = firstFullLine();
        int header = full > 0 && isHeaderBelowTitle(full) ? full : 0;
        int number = (int) lines.get(header).number();
        if (header > 0) {
            notes.accept(
                    "%s: the header is on line %d, and the text above it was left out.".formatted(file.name(), number));
        } else if (looksLikeARow(lines.get(0), lines.get(Math.min(1, lines.size() - 1)))) {
            throw file.malformed(
                    number,
                    ("it holds values where the columns' names should be. If the file has no header, give"
                                    + " --header 0 and --columns. If these are the names, give --header %d")
                            .formatted(number));
        }
        return new CsvOptions.HeaderLines(number, number);
    }

    /** The first record that fills as many columns as any. The first column does not count, since an index has no name. */
    private int firstFullLine() {
        List<Integer> filled = lines.stream()
                .map(line -> line.width() != width
                        ? -1
                        : line.filled().size() - (line.stripped(0).isEmpty() ? 0 : 1))
                .toList();
        return filled.indexOf(Collections.max(filled));
    }

    private boolean isHeaderBelowTitle(int index) {
        CsvLine candidate = lines.get(index);
        List<CsvLine> above = lines.subList(0, index);
        boolean setApart = candidate.number() > above.get(index - 1).number() + 1;
        boolean sparse = above.stream()
                .allMatch(line -> line.isComment() || line.filled().size() <= width / 2);
        boolean allNames = !isValue(candidate.stripped(0))
                && candidate.filled().stream()
                        .noneMatch(text -> CsvValue.meansMissing(text) || (isValue(text) && !isYear(text)));
        if (!allNames || !(sparse || setApart)) {
            return false;
        } else if ((sparse && setApart) || IntStream.range(0, width).anyMatch(at -> hasMostlyValuesBelow(index, at))) {
            return true;
        }
        throw file.malformed(
                above.get(0).number(),
                ("this may be the header, or a title above the header on line %d. Give the header's line with --header,"
                                + " and --delimiter if the file has one column")
                        .formatted(candidate.number()));
    }

    /** Whether it has values like those below it, and no name above a value. Years may name all columns but the first. */
    private boolean looksLikeARow(CsvLine top, CsvLine below) {
        boolean nameAboveValue = IntStream.range(0, top.width())
                .anyMatch(at -> isValue(below.stripped(at))
                        && (at == 0 || !CsvValue.meansMissing(top.stripped(at)))
                        && !areAlike(top.stripped(at), below.stripped(at)));
        return !nameAboveValue
                && IntStream.range(0, top.width())
                        .anyMatch(at -> isValue(top.stripped(at))
                                ? at == 0 || !isYear(top.stripped(at))
                                : differOnlyInDigits(top.stripped(at), below.stripped(at)));
    }

    /** As the identifiers {@code ACC1} and {@code ACC27} do. */
    private static boolean differOnlyInDigits(String one, String other) {
        String shape = one.replaceAll("\\d+", "0");
        return shape.contains("0") && shape.equals(other.replaceAll("\\d+", "0"));
    }

    private static boolean isYear(String text) {
        return text.matches("(19|20)\\d\\d");
    }

    private boolean hasMostlyValuesBelow(int index, int column) {
        List<String> fields = lines.stream()
                .skip(index + 1L)
                .map(line -> line.stripped(column))
                .filter(text -> !CsvValue.meansMissing(text))
                .toList();
        return 2 * fields.stream().filter(this::isValue).count() > fields.size();
    }

    private boolean isValue(String text) {
        return text.chars().anyMatch(Character::isDigit) && areAlike(text, text);
    }

    private boolean areAlike(String one, String other) {
        return notations.stream().anyMatch(notation -> notation.plain(one) != null && notation.plain(other) != null);
    }
}
