package hypercube.cli.terminal;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import hypercube.gateway.result.CsvText;
import hypercube.gateway.result.PrintableRows;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.jline.utils.AttributedString;

/** Rows under their column names, and the ways to print them. */
public record ResultTable(List<String> columns, List<List<JsonNode>> rows) {
    public enum OutputFormat {
        TABLE,
        CSV,
        JSON
    }

    /** Wider values are cut short in a drawn table. CSV and JSON never cut. */
    private static final int WIDEST_COLUMN = 100;

    /** Dates arrive as text, and Spark gives a sign to a year before 0 or after 9999. */
    private static final Pattern SIGNED_YEAR = Pattern.compile("[+-]\\d{4,}-\\d\\d-\\d\\d( [\\d:.]+)?");

    public static ResultTable of(Dataset<Row> result) {
        return of(List.of(result.columns()), PrintableRows.of(result).collectAsList());
    }

    public static ResultTable of(List<String> columns, List<Row> rows) {
        return new ResultTable(columns, rows.stream().map(ValueFormatter::allOf).toList());
    }

    public String in(OutputFormat format) {
        return switch (format) {
            case TABLE -> drawn();
            case CSV -> csv();
            case JSON -> json();
        };
    }

    private String drawn() {
        var header = columns.stream().map(ResultTable::onOneLine).toList();
        var body = rows.stream()
                .map(row -> row.stream()
                        .map(ValueFormatter::text)
                        .map(ResultTable::onOneLine)
                        .toList())
                .toList();
        int[] widths = IntStream.range(0, columns.size())
                .map(column -> Stream.concat(Stream.of(header), body.stream())
                        .mapToInt(row -> row.get(column).columnLength())
                        .max()
                        .orElseThrow())
                .toArray();

        var text = new StringBuilder();
        IntFunction<String> rule = column -> "─".repeat(widths[column]);
        text.append(line("┌─", "─┬─", "─┐", rule));
        text.append(line("│ ", " │ ", " │", column -> pad(header.get(column), widths[column], column)));
        text.append(line("├─", "─┼─", "─┤", rule));
        body.forEach(row ->
                text.append(line("│ ", " │ ", " │", column -> pad(row.get(column), widths[column], column))));
        return text.append(line("└─", "─┴─", "─┘", rule)).toString();
    }

    private String line(String left, String between, String right, IntFunction<String> cell) {
        return IntStream.range(0, columns.size()).mapToObj(cell).collect(joining(between, left, right + "\n"));
    }

    private String pad(AttributedString text, int width, int column) {
        var padding = " ".repeat(width - text.columnLength());
        return holdsNumbers(column) ? padding + text : text + padding;
    }

    private boolean holdsNumbers(int column) {
        return rows.stream()
                .map(row -> row.get(column))
                .filter(cell -> !cell.isNull())
                .findFirst()
                .filter(JsonNode::isNumber)
                .isPresent();
    }

    /** Stored text must not be able to drive the terminal, so control characters go too. */
    private static AttributedString onOneLine(String value) {
        var text = new AttributedString(value.replace("\n", "\\n").replaceAll("\\p{Cc}", " "));
        return text.columnLength() <= WIDEST_COLUMN
                ? text
                : new AttributedString(text.columnSubSequence(0, WIDEST_COLUMN - 1) + "…");
    }

    /** NULL is nothing and an empty string is two quotes, as `load` reads them. */
    private String csv() {
        var header = columns.stream().map(CsvText::neverAFormula).collect(joining(","));
        var body = rows.stream()
                .map(row -> row.stream()
                        .map(cell -> cell.isNull() ? "" : csvField(cell))
                        .collect(joining(",")));
        return Stream.concat(Stream.of(header), body).collect(joining("\n", "", "\n"));
    }

    private static String csvField(JsonNode cell) {
        String text = ValueFormatter.text(cell);
        return cell.isNumber() || SIGNED_YEAR.matcher(text).matches() ? text : CsvText.neverAFormula(text);
    }

    /** An array with one object on each line. */
    private String json() {
        var names = distinctNames();
        return rows.stream()
                .map(row -> {
                    var object = JsonNodeFactory.instance.objectNode();
                    for (int column = 0; column < columns.size(); column++) {
                        object.set(names.get(column), row.get(column));
                    }
                    return object.toString();
                })
                .collect(joining(",\n ", "[", "]\n"));
    }

    /** A name that repeats gets its column's number, as often as it takes to differ from every other column's. */
    private List<String> distinctNames() {
        var taken = new HashSet<>(columns);
        var names = new ArrayList<String>();
        for (String column : columns) {
            String name = column;
            if (names.contains(column)) {
                while (!taken.add(name)) {
                    name += "_" + (names.size() + 1);
                }
            }
            names.add(name);
        }
        return names;
    }
}
