package hypercube.store.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.primitives.Chars;
import com.univocity.parsers.csv.CsvParser;
import com.univocity.parsers.csv.CsvParserSettings;
import hypercube.core.error.CodedException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The first records of a CSV file, read in one dialect. Samples in several dialects are compared to find the file's own.
 *
 * @param lines the records that are not blank, up to the first that the dialect cannot read
 */
record CsvSample(CsvFile file, byte[] head, CsvDialect dialect, List<CsvLine> lines) {
    private static final int RECORDS = 200;
    private static final String DELIMITERS = ",;\t|";

    /** The first line by which a file tells Excel its delimiter. */
    private static final Pattern DECLARATION = Pattern.compile("sep=([\\p{Punct}\t&&[^\"]])[\r\n]");

    /** The sample in the dialect that fits the file best. */
    static CsvSample of(CsvFile file, byte[] head) throws IOException {
        Optional<Character> given = file.options().delimiter().or(() -> declaredDelimiter(head));
        CsvSample usual = read(file, head, new CsvDialect(given.orElse(file.usualDelimiter()), false));
        if (given.isPresent() || (file.usualDelimiter() == '\t' && usual.isEven())) {
            return usual.orPadded();
        }
        List<CsvSample> tables = new ArrayList<>();
        for (char delimiter : DELIMITERS.toCharArray()) {
            tables.add(usual.in(new CsvDialect(delimiter, false)).orPadded());
        }
        tables.removeIf(sample -> sample.usualWidth() < 2);
        long mostFitting =
                tables.stream().mapToLong(CsvSample::fittingLines).max().orElse(0);
        List<CsvSample> even = tables.stream()
                .filter(sample -> sample.isEven() && sample.lines.size() >= Math.min(2, mostFitting))
                .toList();
        tables.removeIf(sample -> sample.fittingLines() < mostFitting);
        if (even.size() > 1) {
            throw file.malformed(
                    1,
                    "both %s and %s split every line evenly. Choose one with --delimiter"
                            .formatted(
                                    even.get(0).dialect.shown(),
                                    even.get(1).dialect.shown()));
        }
        return tables.isEmpty() ? usual : likeliest(even.isEmpty() ? tables : even, head);
    }

    CsvSample in(CsvDialect other) throws IOException {
        return other.equals(dialect) ? this : read(file, head, other);
    }

    /** The number of fields that most records have. */
    int usualWidth() {
        return lines.stream()
                .filter(line -> !line.isComment() || line.width() > 1)
                .collect(groupingBy(CsvLine::width, counting()))
                .entrySet()
                .stream()
                .max(Map.Entry.<Integer, Long>comparingByValue().thenComparing(Map.Entry.comparingByKey()))
                .map(Map.Entry::getKey)
                .orElse(1);
    }

    private long fittingLines() {
        int width = usualWidth();
        return lines.stream().filter(line -> line.width() == width).count();
    }

    private boolean isEven() {
        return usualWidth() > 1 && fittingLines() == lines.size();
    }

    /** A file is padded if a space follows each delimiter of its first full record. */
    private CsvSample orPadded() throws IOException {
        int width = usualWidth();
        boolean padded = width > 1
                && lines.stream()
                        .filter(line -> line.filled().size() > Math.max(1, width / 2))
                        .limit(1)
                        .anyMatch(line -> Arrays.stream(line.fields())
                                .skip(1)
                                .allMatch(field -> field != null && field.startsWith(" ")));
        return in(new CsvDialect(dialect.delimiter(), padded));
    }

    /** Univocity's detector takes decimal commas for delimiters, so it is offered only those that fit the most lines. */
    private static CsvSample likeliest(List<CsvSample> tables, byte[] head) {
        if (tables.size() == 1) {
            return tables.get(0);
        }
        CsvParserSettings settings = new CsvParserSettings();
        settings.detectFormatAutomatically(Chars.toArray(
                tables.stream().map(sample -> sample.dialect.delimiter()).toList()));
        settings.setReadInputOnSeparateThread(false);
        CsvParser detector = new CsvParser(settings);
        detector.beginParsing(new ByteArrayInputStream(head), ISO_8859_1);
        char detected = detector.getDetectedFormat().getDelimiter();
        detector.stopParsing();
        return tables.stream()
                .filter(sample -> sample.dialect.delimiter() == detected)
                .findFirst()
                .orElse(tables.get(0));
    }

    private static Optional<Character> declaredDelimiter(byte[] head) {
        Matcher declaration = DECLARATION.matcher(new String(head, 0, Math.min(head.length, 8), ISO_8859_1));
        return declaration.lookingAt() ? Optional.of(declaration.group(1).charAt(0)) : Optional.empty();
    }

    private static CsvSample read(CsvFile file, byte[] head, CsvDialect dialect) throws IOException {
        CsvReader reader =
                new CsvReader(new CsvFile.Piece(file, 0, head.length, 1), dialect, new ByteArrayInputStream(head));
        int wanted = RECORDS
                + file.options().header().map(CsvOptions.HeaderLines::last).orElse(0);
        long firstLine = declaredDelimiter(head).isPresent() ? 2 : 1;
        List<CsvLine> lines = new ArrayList<>();
        try {
            while (lines.size() < wanted && reader.hasNext()) {
                CsvLine line = reader.next();
                if (!line.isBlank() && line.number() >= firstLine) {
                    lines.add(line);
                }
            }
        } catch (CodedException unreadable) {
            // If this dialect is chosen all the same, the load meets the bad quote again and reports it.
            if (!reader.isMisquoted()) {
                throw unreadable;
            }
        }
        return new CsvSample(file, head, dialect, lines);
    }
}
