package hypercube.gateway.result;

import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;

/** Text as a field of CSV, which stays text in a spreadsheet. */
public final class CsvText {
    private static final Pattern FORMULA = Pattern.compile("[\\t\\r]|\\s*+[=+@-]");

    /** A spreadsheet drops leading zeros, keeps 15 digits, and works out an exponent. */
    private static final Pattern ALTERED_AS_A_NUMBER =
            Pattern.compile("0\\d++|\\d{16,}+|\\d++(\\.\\d++)?[eE][+-]?\\d++");

    private CsvText() {}

    /** NULL is nothing, so an empty string is two quotes, as {@code load} reads them. */
    public static String quoted(String value) {
        if (value.isEmpty() || StringUtils.containsAny(value, ",\"\r\n")) {
            return '"' + value.replace("\"", "\"\"") + '"';
        }
        return value;
    }

    public static String neverAFormula(String text) {
        return quoted(FORMULA.matcher(text).lookingAt() ? "'" + text : text);
    }

    static String neverAltered(String text) {
        return neverAFormula(ALTERED_AS_A_NUMBER.matcher(text).matches() ? "'" + text : text);
    }
}
