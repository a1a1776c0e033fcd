package hypercube.store.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.io.Serializable;
import java.nio.charset.Charset;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.spark.sql.types.StructType;

/** What the user says about the CSV files of a load. What is left out is worked out from the files, or else refused. */
public record CsvOptions(Map<String, String> given) implements Serializable {
    private static final List<String> NAMES = List.of(
            "delimiter",
            "encoding",
            "header",
            "footer",
            "columns",
            "nulls",
            "types",
            "date_format",
            "decimal",
            "unit",
            "quotes",
            "skip");

    public static final CsvOptions NONE = new CsvOptions(Map.of());

    /** The names are on line {@code first}, and the rows come after line {@code last}. Both are 0 without a header. */
    record HeaderLines(int first, int last) {}

    public CsvOptions {
        given = Map.copyOf(given);
        given.forEach(CsvOptions::check);
    }

    /** The columns whose types are given. */
    public StructType types() {
        return find("types").map(StructType::fromDDL).orElseGet(StructType::new);
    }

    Optional<Character> delimiter() {
        return find("delimiter").map(text -> text.length() == 1 ? text.charAt(0) : '\t');
    }

    Charset encoding() {
        return find("encoding").map(Charset::forName).orElse(UTF_8);
    }

    Optional<HeaderLines> header() {
        return find("header").map(CsvOptions::headerLines);
    }

    Optional<CsvQuotes> quotes() {
        return find("quotes").map(text -> CsvQuotes.valueOf(text.toUpperCase(Locale.ROOT)));
    }

    CsvOptions withoutQuotes() {
        Map<String, String> changed = new HashMap<>(given);
        changed.put("quotes", "none");
        return new CsvOptions(changed);
    }

    /** A row is left out if one of its fields matches one of these wildcards. */
    List<String> skipped() {
        return find("skip").map(CsvOptions::list).orElse(List.of());
    }

    /** Whether nothing below the header is taken for a total, an empty row at the end, or the header once more. */
    boolean keepsEveryRow() {
        return footerLines().filter(lines -> lines == 0).isPresent();
    }

    Optional<Integer> footerLines() {
        return find("footer").map(Integer::valueOf);
    }

    Optional<List<String>> columns() {
        return find("columns").map(CsvOptions::list);
    }

    List<String> nulls() {
        return find("nulls").map(CsvOptions::list).orElse(List.of());
    }

    Optional<String> dateFormat() {
        return find("date_format");
    }

    Optional<String> decimalMark() {
        return find("decimal");
    }

    Optional<String> unit() {
        return find("unit");
    }

    private Optional<String> find(String name) {
        return Optional.ofNullable(given.get(name));
    }

    private static List<String> list(String text) {
        return Stream.of(text.split(",", -1)).map(String::strip).toList();
    }

    private static HeaderLines headerLines(String text) {
        String[] ends = text.split("-");
        return new HeaderLines(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]));
    }

    private static void check(String name, String value) {
        record Rule(String expected, Supplier<Boolean> holds) {}
        Rule rule = switch (name) {
            case "delimiter" ->
                new Rule(
                        "one ASCII character other than a quote, or tab",
                        () -> value.matches("[\\p{ASCII}&&[^\"\r\n]]|tab|\\\\t"));
            case "encoding" -> new Rule("an encoding such as windows-1252 or UTF-16", () -> Charset.isSupported(value));
            case "header" ->
                new Rule(
                        "a line such as 3, lines such as 3-4, or 0 for none",
                        () -> value.matches("0|[1-9]\\d{0,3}(-\\d{1,4})?")
                                && headerLines(value).first <= headerLines(value).last);
            case "footer" -> new Rule("a number of lines, such as 2", () -> value.matches("\\d{1,9}"));
            case "quotes" -> new Rule("doubled, backslash or none", () -> value.matches("doubled|backslash|none"));
            case "skip" ->
                new Rule("texts such as Subtotal,* Total", () -> !list(value).contains(""));
            case "columns" ->
                new Rule("names such as src,dst,amount", () -> !list(value).contains(""));
            case "nulls" -> new Rule("texts such as NULL,unknown", () -> true);
            case "types" ->
                new Rule(
                        "columns with simple types, such as 'account STRING, amount DECIMAL(18,2)'",
                        () -> Stream.of(StructType.fromDDL(value).fields())
                                .allMatch(column -> CsvValue.canBe(column.dataType())));
            case "date_format" ->
                new Rule(
                        "a pattern with day, month and year, such as dd/MM/yyyy",
                        () -> CsvDateNotation.isPattern(value));
            case "decimal" -> new Rule("a point or a comma", () -> value.matches("[.,]"));
            case "unit" -> new Rule("a unit such as $ or EUR", () -> value.matches("[^-\\d\\s.,]\\D*"));
            default ->
                throw new CodedException(
                        ErrorCode.BAD_OPTION,
                        "There is no CSV option %s. There are %s.".formatted(name, String.join(", ", NAMES)));
        };
        boolean holds;
        try {
            holds = rule.holds.get();
        } catch (Exception unreadable) { // Spark's parser throws a checked exception undeclared.
            holds = false;
        }
        if (!holds) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION,
                    "The CSV option %s takes %s, not '%s'.".formatted(name, rule.expected, value));
        }
    }
}
