package hypercube.cli.night;

import com.univocity.parsers.common.TextParsingException;
import com.univocity.parsers.csv.CsvParser;
import com.univocity.parsers.csv.CsvParserSettings;
import com.univocity.parsers.csv.UnescapedQuoteHandling;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.sql.SweepClause;
import hypercube.spark.fixes.PastedParameter;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.types.DataTypes;

/** The file of {@code --sweep}: a header with the names of parameters, and a row of values for each run. */
public final class SweepFile {
    private static final int MOST_BYTES = 1 << 20;

    /** A numeral with a leading zero is text, as an account's number may be. */
    private static final String NUMBER = "-?(0|[1-9][0-9]*)(\\.[0-9]+)?";

    private static final String DATE = "[0-9]{4}-[0-9]{2}-[0-9]{2}";

    private final Path file;

    private SweepFile(Path file) {
        this.file = file;
    }

    /** Makes a query's text into that of its sweep. */
    public static UnaryOperator<String> read(Path file) throws IOException {
        String values = new SweepFile(file).values();
        return sql -> new SweepClause(values, sql).text();
    }

    private String values() throws IOException {
        List<String[]> lines = lines();
        if (lines.size() < 2) {
            throw bad("it needs a header with the parameters' names, and a row of values");
        }
        String[] names = lines.get(0);
        List<String[]> rows = lines.subList(1, lines.size());
        if (!Stream.of(names).allMatch(name -> name != null && name.matches("[A-Za-z_]\\w*"))) {
            throw bad("each name in its header must be a word, as after the colon of :name");
        } else if (Stream.of(names)
                        .map(name -> name.toLowerCase(Locale.ROOT))
                        .distinct()
                        .count()
                < names.length) {
            throw bad("its header has a name twice");
        }
        for (int row = 0; row < rows.size(); row++) {
            if (rows.get(row).length != names.length) {
                throw bad("row %d has %d values, and the header %d names"
                        .formatted(row + 1, rows.get(row).length, names.length));
            }
        }
        List<UnaryOperator<String>> spellings = IntStream.range(0, names.length)
                .mapToObj(column -> spellingOf(rows, column))
                .toList();
        return rows.stream()
                .map(row -> IntStream.range(0, names.length)
                        .mapToObj(column -> row[column] == null
                                ? "NULL"
                                : spellings.get(column).apply(row[column]))
                        .collect(Collectors.joining(", ", "(", ")")))
                .collect(Collectors.joining(", ", "VALUES ", " AS p(`" + String.join("`, `", names) + "`)"));
    }

    private List<String[]> lines() throws IOException {
        if (!Files.isRegularFile(file)) {
            throw new CodedException(ErrorCode.FILE_NOT_FOUND, "There is no file " + file + ".");
        } else if (Files.size(file) > MOST_BYTES) {
            throw bad("it has more than 1 MiB");
        }
        var settings = new CsvParserSettings();
        settings.setCommentProcessingEnabled(false);
        settings.setUnescapedQuoteHandling(UnescapedQuoteHandling.RAISE_ERROR);
        settings.getFormat().setLineSeparator("\n");
        try {
            String text =
                    StringUtils.stripStart(Files.readString(file), "\uFEFF").replaceAll("\r\n?", "\n");
            return new CsvParser(settings).parseAll(new StringReader(text));
        } catch (CharacterCodingException | TextParsingException malformed) {
            throw bad("it is not CSV in UTF-8");
        }
    }

    private static UnaryOperator<String> spellingOf(List<String[]> rows, int column) {
        List<String> values =
                rows.stream().map(row -> row[column]).filter(Objects::nonNull).toList();
        if (values.stream().allMatch(value -> value.matches(NUMBER))) {
            return UnaryOperator.identity();
        } else if (values.stream().allMatch(value -> value.matches(DATE))) {
            return day -> "DATE '" + day + "'";
        }
        return text ->
                PastedParameter.of(Literal.create(text, DataTypes.StringType)).sql();
    }

    private CodedException bad(String reason) {
        return new CodedException(ErrorCode.BAD_OPTION, "%s cannot be swept: %s.".formatted(file, reason));
    }
}
