package hypercube.store.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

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
import java.util.stream.IntStream;
import org.apache.commons.lang3.StringUtils;

/**
 * The first records of a CSV file, read in one dialect. Samples in several dialects are compared to find the file's own.
 *
 * @param lines the records that are not blank, from a given header on, and up to the first that the dialect cannot read
 */
record CsvSample(
        CsvFile file, byte[] head, CsvDialect dialect, List<CsvLine> lines, Optional<CodedException> badQuote) {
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
        CsvSample best = likeliest(new ArrayList<>(tables)).orElse(usual);
        // A bad quote cuts the sample in the right dialect short, so that a wrong one may seem to fit better.
        for (CsvSample other : tables) {
            if (!best.isEven() && other.badQuote.isPresent() && other.fitsBetterWithoutQuotes(best)) {
                throw other.badQuote.get();
            }
        }
        return best;
    }

    private static Optional<CsvSample> likeliest(List<CsvSample> tables) {
        tables.removeIf(sample -> sample.usualWidth() < 2);
        if (tables.stream().anyMatch(CsvSample::splitsGivenHeader)) {
            tables.removeIf(sample -> !sample.splitsGivenHeader());
        }
        long mostFitting =
                tables.stream().mapToLong(CsvSample::fittingLines).max().orElse(0);
        List<CsvSample> even = tables.stream()
                .filter(sample -> sample.isEven() && sample.lines.size() >= Math.min(2, mostFitting))
                .toList();
        tables.removeIf(sample -> sample.fittingLines() < mostFitting);
        if (tables.size() > 1) {
            tables.removeIf(CsvSample::splitsAtDecimalCommas);
        }
        List<CsvSample> rivals = even.isEmpty() ? tables : even;
        if (rivals.size() > 1) {
            throw rivals.get(0)
                    .file
                    .malformed(
                            1,
                            "both %s and %s split the lines evenly. Choose one with --delimiter"
                                    .formatted(
                                            rivals.get(0).dialect.shown(),
                                            rivals.get(1).dialect.shown()));
        }
        return rivals.stream().findFirst();
    }

    CsvSample in(CsvDialect other) throws IOException {
        return other.equals(dialect) ? this : read(file, head, other);
    }

    /** The number of fields that most records have. */
    int usualWidth() {
        return usualWidth(lines);
    }

    static int usualWidth(List<CsvLine> lines) {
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

    private boolean splitsGivenHeader() {
        return file.options().header().filter(place -> place.first() > 0).isPresent()
                && file.options().columns().isEmpty()
                && lines.get(0).width() > 1;
    }

    /** The same lines, with their quotes as text. */
    private CsvSample withoutQuotes() throws IOException {
        return read(
                new CsvFile(
                        file.path(),
                        file.bytes(),
                        file.partition(),
                        file.options().withoutQuotes()),
                head,
                dialect);
    }

    private boolean fitsBetterWithoutQuotes(CsvSample best) throws IOException {
        CsvSample bare = withoutQuotes();
        return dialect.delimiter() != best.dialect.delimiter()
                && bare.usualWidth() > 1
                && (best.usualWidth() < 2 || bare.fittingLines() > best.fittingLines());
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

    /** Whether its delimiter is a comma that stands between two digits in most lines that it splits. */
    private boolean splitsAtDecimalCommas() {
        List<CsvLine> split = lines.stream().filter(line -> line.width() > 1).toList();
        long betweenDigits = split.stream()
                .filter(line -> IntStream.range(1, line.width())
                        .allMatch(at -> StringUtils.isNumeric(StringUtils.right(line.fields()[at - 1], 1))
                                && StringUtils.isNumeric(StringUtils.left(line.fields()[at], 1))))
                .count();
        return dialect.delimiter() == ',' && 2 * betweenDigits >= split.size();
    }

    private static Optional<Character> declaredDelimiter(byte[] head) {
        Matcher declaration = DECLARATION.matcher(new String(head, 0, Math.min(head.length, 8), ISO_8859_1));
        return declaration.lookingAt() ? Optional.of(declaration.group(1).charAt(0)) : Optional.empty();
    }

    private static CsvSample read(CsvFile file, byte[] head, CsvDialect dialect) throws IOException {
        CsvReader reader =
                new CsvReader(new CsvFile.Piece(file, 0, head.length, 1, 0), dialect, new ByteArrayInputStream(head));
        Optional<CsvOptions.HeaderLines> header = file.options().header();
        int wanted = RECORDS + header.map(given -> given.last() - given.first()).orElse(0);
        long firstLine = Math.max(
                declaredDelimiter(head).isPresent() ? 2 : 1,
                header.map(CsvOptions.HeaderLines::first).orElse(0));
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
            return new CsvSample(file, head, dialect, lines, Optional.of(unreadable));
        }
        return new CsvSample(file, head, dialect, lines, Optional.empty());
    }
}
