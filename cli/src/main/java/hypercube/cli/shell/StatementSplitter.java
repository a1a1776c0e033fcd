package hypercube.cli.shell;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Typed text, cut at the semicolons that stand outside quotes and comments.
 *
 * @param rest what follows the last semicolon; empty if it is only space and comments
 */
record StatementSplitter(List<String> whole, String rest) {
    private static final String COMMENT = "--[^\\n]*+|/\\*.*?\\*/";
    private static final Pattern TOKEN = Pattern.compile(
            COMMENT + "|/\\*.*|'(?:[^'\\\\]++|\\\\.)*+'?|\"(?:[^\"\\\\]++|\\\\.)*+\"?|`[^`]*+`?|;", Pattern.DOTALL);
    private static final Pattern LEADING_SPACE = Pattern.compile("^(?:\\s++|" + COMMENT + ")*+", Pattern.DOTALL);

    static StatementSplitter in(String text) {
        var whole = new ArrayList<String>();
        int start = 0;
        for (var token = TOKEN.matcher(text); token.find(); ) {
            if (token.group().equals(";")) {
                whole.add(text.substring(start, token.start()).strip());
                start = token.end();
            }
        }
        whole.removeIf(statement -> code(statement).isEmpty());
        var rest = text.substring(start);
        return new StatementSplitter(List.copyOf(whole), code(rest).isEmpty() ? "" : rest);
    }

    /** A statement's first word in lower case, such as "select"; empty if it begins with a parenthesis. */
    static String verbOf(String statement) {
        return code(statement).split("\\W", 2)[0].toLowerCase(Locale.ROOT);
    }

    private static String code(String text) {
        return LEADING_SPACE.matcher(text).replaceFirst("");
    }
}
