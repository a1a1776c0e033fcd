package hypercube.store.input;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.io.IOException;
import java.io.Serializable;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.FilenameUtils;
import org.apache.commons.lang3.StringUtils;
import org.apache.hadoop.conf.Configuration;

/**
 * Where a CSV file has its header, its rows and its footer, and how its fields are separated.
 *
 * @param footerLine the first line that {@code --footer} leaves out, or else the one after the last
 * @param lines the number of the last line
 * @param folderColumns the name and value of each column that only its folders give
 */
record CsvLayout(
        CsvFile file, CsvDialect dialect, CsvHeader header, long footerLine, long lines, List<String[]> folderColumns)
        implements Serializable {
    private static final int LIKELY_FOOTER_LINES = 20;

    /** What a record is. Each has exactly one role. */
    enum Role {
        /** The header, or a line above it. */
        HEAD,
        BLANK,
        FOOTER,
        SKIPPED,
        REPEATED_HEADER,
        /** A row, unless it is a total or an empty row at the end. */
        ROW
    }

    /**
     * The file's pieces. There are none if it is empty, needs no header, and is given no names.
     *
     * @param knownNames the {@link InputSchema#key} of each column that the table or the options name
     */
    static List<CsvTask> tasksOf(CsvFile file, Set<String> knownNames, Configuration hadoop, Consumer<String> notes) {
        try {
            CsvSample sample = CsvSample.of(file, file.head(hadoop));
            if (sample.lines().isEmpty()) {
                requireNoHeaderNeeded(sample, hadoop);
                if (file.options().columns().isEmpty()) {
                    return List.of();
                }
            }
            CsvHeader header = sample.lines().isEmpty()
                    ? CsvHeader.given(file.options().columns().orElseThrow())
                    : CsvHeader.of(sample, knownNames, notes);
            CsvDialect dialect = header.width() > 1 ? sample.dialect() : oneColumnDialect(sample, notes);
            // Some writers keep a folder's column in the files too. The file's own values are then loaded.
            List<String> own = header.names().stream().map(InputSchema::key).toList();
            List<String[]> added = file.partition().stream()
                    .filter(column -> !own.contains(InputSchema.key(column[0])))
                    .toList();
            CsvSplitter.Outline outline = file.split(dialect, header, hadoop);
            CsvLayout layout =
                    new CsvLayout(file, dialect, header, footerLine(file, header, outline), outline.lines(), added);
            return outline.pieces().stream()
                    .map(piece -> new CsvTask(piece, layout))
                    .toList();
        } catch (IOException failure) {
            throw ReadErrorClassifier.file(file.path(), failure);
        }
    }

    /** Like {@link #tasksOf}, but none for a file whose first line only the other files can show to be a header. */
    static List<CsvTask> tasksUnlessInDoubt(
            CsvFile file, Set<String> knownNames, Configuration hadoop, Consumer<String> notes) {
        try {
            return tasksOf(file, knownNames, hadoop, notes);
        } catch (CodedException refusal) {
            if (refusal.code() == ErrorCode.MALFORMED_CSV && startsWithUnprovenLine(file, knownNames, hadoop)) {
                return List.of();
            }
            throw refusal;
        }
    }

    private static boolean startsWithUnprovenLine(CsvFile file, Set<String> knownNames, Configuration hadoop) {
        try {
            List<CsvLine> lines = CsvSample.of(file, file.head(hadoop)).lines();
            return !lines.isEmpty()
                    && !new CsvNameEvidence(file.options(), knownNames)
                            .isHeader(lines.get(0), lines.subList(1, lines.size()));
        } catch (IOException failure) {
            throw ReadErrorClassifier.file(file.path(), failure);
        }
    }

    /** The header's names, and then the folders'. */
    List<String> names() {
        return Stream.concat(header.names().stream(), folderColumns.stream().map(column -> column[0]))
                .toList();
    }

    /** A blank line is a row only under one column. */
    Role roleOf(CsvLine line) {
        CsvOptions options = file.options();
        if (line.number() <= header.lastLine()) {
            return Role.HEAD;
        } else if (line.lastLine() >= footerLine) {
            return Role.FOOTER;
        } else if (header.width() > 1 && line.width() == 1 && line.isBlank()) {
            return Role.BLANK;
        } else if (isSkipped(line, options.skipped())) {
            return Role.SKIPPED;
        } else if (!header.isRepeatedBy(line) || options.keepsEveryRow()) {
            return Role.ROW;
        } else if (options.header().isEmpty()) {
            throw file.malformed(
                    line.number(),
                    "it repeats the header. Give --header %d to leave out such lines, or --footer 0 to load them as rows"
                            .formatted(header.firstLine()));
        }
        return Role.REPEATED_HEADER;
    }

    /** A row's fields, in the order of {@link #names}. */
    String[] fieldsOf(CsvLine row, List<String> nulls) {
        requireHeadersWidth(row);
        int named = header.names().size();
        String[] fields = new String[named + folderColumns.size()];
        for (int at = 0; at < fields.length; at++) {
            String field = at < named ? row.fields()[at] : folderColumns.get(at - named)[1];
            fields[at] = field != null && !nulls.isEmpty() && nulls.contains(field.strip()) ? null : field;
        }
        return fields;
    }

    /** The option that leaves out this record and all below it. */
    String footerOption(CsvLine from) {
        return "--footer " + (lines - from.number() + 1);
    }

    boolean isNearTheEnd(CsvLine line) {
        return lines - line.number() < LIKELY_FOOTER_LINES;
    }

    /** The fields with bars between them, which is how {@code --skip} names a whole row. */
    String joined(CsvLine line) {
        return IntStream.range(0, header.names().size())
                .mapToObj(line::stripped)
                .collect(Collectors.joining("|"));
    }

    boolean isSkipped(CsvLine line, List<String> patterns) {
        return !patterns.isEmpty()
                && patterns.stream()
                        .anyMatch(one -> line.filled().stream().anyMatch(text -> FilenameUtils.wildcardMatch(text, one))
                                || (one.contains("|") && FilenameUtils.wildcardMatch(joined(line), one)));
    }

    private void requireHeadersWidth(CsvLine line) {
        if (line.width() != header.width()) {
            throw wrongWidth(line);
        }
        for (int at = header.names().size(); at < line.width(); at++) {
            if (!line.stripped(at).isEmpty()) {
                throw file.malformed(
                        line.number(),
                        "field %d has a value, but its column has no name. Name all columns with --columns"
                                .formatted(at + 1));
            }
        }
    }

    private CodedException wrongWidth(CsvLine line) {
        boolean mayHaveName = header.firstLine() > 0
                && line.number() == header.lastLine() + 1
                && line.width() == header.written().size() + 1;
        String lastOptions = mayHaveName
                ? " or --header. If each row starts with its name, as R writes them, give --header %d and --columns with %d names"
                        .formatted(header.firstLine(), line.width())
                : ", --header or " + (isNearTheEnd(line) ? footerOption(line) : "--skip");
        return file.malformed(
                line.number(),
                ("%s %d fields, and this has %d, when split at %s. It starts with '%s'. Quote a field that holds the"
                                + " delimiter, or describe the file with --delimiter, --quotes%s")
                        .formatted(
                                header.written().size() == header.width() ? "the header has" : "other rows have",
                                header.width(),
                                line.width(),
                                dialect.shown(),
                                StringUtils.abbreviate(line.stripped(0), 30),
                                lastOptions));
    }

    /** Blank lines count, as they do for {@code --header}. But a footer of only blank lines is not what anybody means. */
    private static long footerLine(CsvFile file, CsvHeader header, CsvSplitter.Outline outline) {
        int length = file.options().footerLines().orElse(0);
        boolean blanksAreNoRows =
                header.width() > 1 || (outline.doublesLineEnds() && outline.lines() == outline.lastTextLine() + 1);
        boolean onlyBlank = length > 0 && blanksAreNoRows && outline.lines() - length >= outline.lastTextLine();
        return (onlyBlank ? outline.lastTextLine() : outline.lines()) - length + 1;
    }

    /** A bad quote or a wrong {@code --header} empties a sample too. Reading the file tells those from an empty one. */
    private static void requireNoHeaderNeeded(CsvSample sample, Configuration hadoop) throws IOException {
        CsvFile file = sample.file();
        int given = file.options().header().map(CsvOptions.HeaderLines::first).orElse(1);
        boolean hasText = false;
        for (CsvFile.Piece piece : file.split(sample.dialect(), CsvHeader.given(List.of("")), hadoop)
                .pieces()) {
            for (CsvReader records = CsvReader.open(piece, sample.dialect(), hadoop); records.hasNext(); ) {
                hasText |= !records.next().isBlank();
            }
        }
        if (hasText) {
            throw file.malformed(Math.max(given, 1), "no header starts here. Give its line with --header");
        } else if (given > 0) {
            throw file.malformed(1, "the file is empty; it needs a header");
        }
    }

    private static CsvDialect oneColumnDialect(CsvSample sample, Consumer<String> notes) {
        CsvFile file = sample.file();
        if (sample.dialect().delimiter() != file.expectedDelimiter()) {
            notes.accept("%s: the header has one name, so %s was taken for part of the values."
                    .formatted(file.name(), sample.dialect().shown()));
        }
        return new CsvDialect(file.expectedDelimiter(), false);
    }
}
