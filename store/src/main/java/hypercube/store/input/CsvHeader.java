package hypercube.store.input;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.commons.lang3.StringUtils;

/**
 * The names of a CSV file's columns, and where its rows begin.
 *
 * @param firstLine where it starts; 0 if the file has none
 * @param lastLine the rows come after this line
 * @param width the fields of each row. Those beyond the names come from delimiters at the ends of lines
 * @param written its fields as the file has them
 */
record CsvHeader(long firstLine, long lastLine, int width, List<String> written, List<String> names)
        implements Serializable {
    /** Begins the note on a header that only its form has shown to be one. It is the same for all files that have that line. */
    static final String NOTE = "The header is line ";

    /** For a file without any text. */
    static CsvHeader given(List<String> names) {
        return new CsvHeader(0, 0, names.size(), List.of(), names);
    }

    static CsvHeader of(CsvSample sample, Set<String> knownNames, Consumer<String> notes) {
        CsvFile file = sample.file();
        if (sample.usualWidth() > CsvSplitter.MOST_COLUMNS) {
            throw file.tooWide(sample.lines().get(0).number());
        }
        requireNoNul(file, sample.lines().get(0));
        CsvOptions.HeaderLines place =
                file.options().header().orElseGet(() -> new CsvHeaderFinder(sample, knownNames).find());
        List<CsvLine> table = sample.lines().stream()
                .filter(line -> line.number() >= place.first())
                .toList();
        boolean absent = place.first() == 0;
        CsvLine top = table.get(0);
        if (!absent && top.number() != place.first()) {
            throw file.malformed(place.first(), "no header starts here. Give its line with --header");
        }
        List<String> names = file.options()
                .columns()
                .orElseGet(() -> distinct(
                        IntStream.range(0, usedWidth(table))
                                // An unnamed column, such as the index that pandas writes, gets the name that Spark
                                // would give it.
                                .mapToObj(at -> absent || top.stripped(at).isEmpty() ? "_c" + at : top.stripped(at))
                                .toList(),
                        notes));
        List<CsvLine> rows =
                table.stream().filter(line -> line.number() > place.last()).toList();
        int width = absent || rows.isEmpty() ? top.width() : widthOfRows(top, rows, file.options());
        if (names.size() > width && !rows.isEmpty()) {
            throw file.malformed(
                    top.number(),
                    "it has %d fields when split at %s, and --columns names %d. Correct that, or give --delimiter, --quotes or --header"
                            .formatted(top.width(), sample.dialect().shown(), names.size()));
        } else if (absent) {
            return new CsvHeader(0, width > 1 ? top.number() - 1 : 0, width, List.of(), names);
        } else if (width > top.width() && file.options().columns().isEmpty() && mayHaveRowNames(rows, width)) {
            throw file.malformed(
                    rows.get(0).number(),
                    ("it has one field more than the header, so it starts with a row's name, as R writes them, or ends with"
                                    + " a delimiter. Give --columns with %d names in the first case, or %d in the second")
                            .formatted(width, top.width()));
        }
        if (top != sample.lines().get(0) || (file.options().header().isPresent() && place.first() > 1)) {
            notes.accept("%s: the header is on line %d, and the text above it was left out."
                    .formatted(file.name(), place.first()));
        } else if (file.options().header().isEmpty() && !new CsvNameEvidence(file.options(), knownNames).isKnown(top)) {
            notes.accept(NOTE
                    + "%d, '%s'. If that is a row, load again with --header 0."
                            .formatted(place.first(), StringUtils.abbreviate(String.join(",", top.filled()), 40)));
        }
        if (place.last() > top.lastLine()) {
            notes.accept("%s: left out all from the names to line %d.".formatted(file.name(), place.last()));
        }
        List<String> written =
                IntStream.range(0, top.width()).mapToObj(top::stripped).toList();
        return new CsvHeader(place.first(), place.last(), Math.max(width, names.size()), written, names);
    }

    /** A header of numbers alone may be equal to a row by chance, and so is never taken to be repeated. */
    boolean isRepeatedBy(CsvLine line) {
        int last = written.size() - 1;
        return last >= 0
                && written.get(last / 2).equals(line.stripped(last / 2).replace("\uFEFF", ""))
                && IntStream.range(0, Math.max(written.size(), line.width()))
                        .allMatch(at -> (at > last ? "" : written.get(at))
                                .equals(line.stripped(at).replace("\uFEFF", "")))
                && written.stream().anyMatch(text -> !text.isEmpty() && CsvValue.kindOf(text) == CsvValue.Kind.OTHER);
    }

    /**
     * That of the header, unless a delimiter ends only the rows or only the header. If the user gives both the header's
     * line and the names, that line may be any title.
     */
    private static int widthOfRows(CsvLine top, List<CsvLine> rows, CsvOptions options) {
        int usual = CsvSample.usualWidth(rows);
        boolean rowsEndWithDelimiter = usual == top.width() + 1
                && top.width() > 1
                && rows.stream().allMatch(row -> row.stripped(usual - 1).isEmpty());
        boolean headerEndsWithDelimiter =
                usual == top.width() - 1 && usual > 1 && top.stripped(usual).isEmpty();
        boolean replaced = options.header().isPresent()
                && options.columns()
                        .filter(names -> names.size() > 1 && names.size() <= usual)
                        .isPresent();
        return rowsEndWithDelimiter || headerEndsWithDelimiter || replaced ? usual : top.width();
    }

    /** R gives each row a name of its own. Quotes show nothing, since it may quote all fields, some or none. */
    private static boolean mayHaveRowNames(List<CsvLine> rows, int width) {
        Set<String> names = new HashSet<>();
        return rows.stream()
                .filter(row -> row.width() == width)
                .map(row -> row.stripped(0))
                .allMatch(name -> !name.isEmpty() && names.add(name));
    }

    private static void requireNoNul(CsvFile file, CsvLine line) {
        if (file.options().columns().isEmpty()
                && file.options().header().map(given -> given.first() > 0).orElse(true)
                && line.filled().stream().anyMatch(text -> text.contains("\0"))) {
            throw file.wrongEncoding(line.number(), "it has NUL characters, so it");
        }
    }

    /** Leaves out the columns at the right that have neither a name nor a value. */
    private static int usedWidth(List<CsvLine> table) {
        return 1
                + IntStream.range(0, table.get(0).width())
                        .filter(at -> table.stream()
                                .anyMatch(line -> !line.stripped(at).isEmpty()))
                        .max()
                        .orElse(0);
    }

    /** The second {@code Account} becomes {@code Account_2}, or takes the next number that is free. */
    private static List<String> distinct(List<String> written, Consumer<String> notes) {
        Set<String> taken = new HashSet<>(written.stream().map(InputSchema::key).toList());
        Set<String> seen = new HashSet<>();
        List<String> names = new ArrayList<>();
        for (String name : written) {
            String free = name;
            if (!seen.add(InputSchema.key(name))) {
                for (int number = 2; !taken.add(InputSchema.key(free)); number++) {
                    free = name + "_" + number;
                }
                notes.accept("The header repeats %s, so that column is named %s.".formatted(name, free));
            }
            names.add(free);
        }
        return names;
    }
}
