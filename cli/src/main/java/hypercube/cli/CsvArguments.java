package hypercube.cli;

import com.google.common.collect.Maps;
import hypercube.store.input.CsvOptions;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import picocli.CommandLine.Option;

/** The options of {@code load} that describe its CSV files. */
final class CsvArguments {
    private final Map<String, String> given = new HashMap<>();

    CsvOptions options() {
        return new CsvOptions(Maps.filterValues(given, Objects::nonNull));
    }

    @Option(
            names = "--delimiter",
            paramLabel = "CHAR",
            description = "CSV: the character between fields, or tab. Default: found from each file.")
    void delimiter(String value) {
        given.put("delimiter", value);
    }

    @Option(
            names = "--encoding",
            paramLabel = "NAME",
            description = "CSV: such as windows-1252 or UTF-16. Default: UTF-8.")
    void encoding(String value) {
        given.put("encoding", value);
    }

    @Option(
            names = "--header",
            paramLabel = "LINE",
            description =
                    "CSV: the line with the columns' names; 1-2 if a line of units follows it; 0 if there is none.")
    void header(String value) {
        given.put("header", value);
    }

    @Option(
            names = "--footer",
            paramLabel = "LINES",
            description =
                    "CSV: leave out this many lines at the end of each file. 0 keeps a row that looks like a total.")
    void footer(String value) {
        given.put("footer", value);
    }

    @Option(
            names = "--skip",
            paramLabel = "TEXTS",
            description = "CSV: leave out the rows that have one of these fields, such as 'Subtotal,* Total'.")
    void skip(String value) {
        given.put("skip", value);
    }

    @Option(
            names = "--quotes",
            paramLabel = "STYLE",
            description = "CSV: doubled as in RFC 4180, backslash as Spark writes them, or none if quotes are text.")
    void quotes(String value) {
        given.put("quotes", value);
    }

    @Option(
            names = "--columns",
            paramLabel = "NAMES",
            description = "CSV: names for the columns, such as src,dst,amount, in place of the header's.")
    void columns(String value) {
        given.put("columns", value);
    }

    @Option(
            names = "--nulls",
            paramLabel = "TEXTS",
            description = "CSV: texts that mean NULL in every column, such as NULL,unknown.")
    void nulls(String value) {
        given.put("nulls", value);
    }

    @Option(
            names = "--types",
            paramLabel = "COLUMNS",
            description = "CSV: types for some columns, such as 'account STRING, amount DECIMAL(18,2)'.")
    void types(String value) {
        given.put("types", value);
    }

    @Option(
            names = "--date-format",
            paramLabel = "PATTERN",
            description = "CSV: how dates are written, such as d/M/yyyy. A time of day may follow each.")
    void dateFormat(String value) {
        given.put("date_format", value);
    }

    @Option(names = "--decimal", paramLabel = "MARK", description = "CSV: the decimal mark: a point or a comma.")
    void decimal(String value) {
        given.put("decimal", value);
    }

    @Option(names = "--unit", paramLabel = "TEXT", description = "CSV: a unit to take off the numbers, such as EUR.")
    void unit(String value) {
        given.put("unit", value);
    }
}
