package hypercube.gateway.sql;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import java.util.List;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.Token;
import org.apache.commons.lang3.function.FailableFunction;
import org.apache.spark.sql.catalyst.analysis.UnresolvedAttribute;
import org.apache.spark.sql.catalyst.parser.ParseException;
import org.apache.spark.sql.catalyst.util.QuotingUtils;

/** Lets a query call {@code ada.f()} after FROM. Spark refuses a schema there, so it is given the whole name in one pair of quotes. */
final class QualifiedTableFunctions {
    private static final String REFUSAL = "INVALID_SQL_SYNTAX.INVALID_TABLE_VALUED_FUNC_NAME";

    private QualifiedTableFunctions() {}

    static <T> T parse(String sql, FailableFunction<String, T, ParseException> parser) throws ParseException {
        for (String text = sql; ; ) {
            try {
                return parser.apply(text);
            } catch (ParseException mistake) {
                String quoted = REFUSAL.equals(mistake.getCondition())
                        ? withQuotes(text, split(mistake.getMessageParameters().get("funcName")))
                        : text;
                if (quoted.equals(text)) {
                    throw mistake;
                }
                text = quoted;
            }
        }
    }

    /** The parts of a function's name as it was written. No stored function has a dot in its own. */
    static List<String> partsOf(List<String> parsed) {
        return parsed.size() == 1 && parsed.get(0).contains(".") ? split(parsed.get(0)) : parsed;
    }

    private static List<String> split(String name) {
        return asJava(UnresolvedAttribute.parseAttributeName(name));
    }

    private static String withQuotes(String sql, List<String> name) {
        List<? extends Token> tokens = SqlLexer.of(sql).getAllTokens().stream()
                .filter(token -> token.getChannel() == Token.DEFAULT_CHANNEL)
                .toList();
        String whole = QuotingUtils.quoteIdentifier(QuotingUtils.quoted(name.toArray(String[]::new)));
        var text = new StringBuilder(sql);
        int length = 2 * name.size();
        for (int first = tokens.size() - length; first >= 0; first--) {
            List<? extends Token> call = tokens.subList(first, first + length);
            if (isCallOf(name, call)
                    && (first == 0 || !tokens.get(first - 1).getText().equals("."))) {
                text.replace(
                        sql.offsetByCodePoints(0, call.get(0).getStartIndex()),
                        sql.offsetByCodePoints(0, call.get(length - 2).getStopIndex() + 1),
                        whole);
            }
        }
        return text.toString();
    }

    private static boolean isCallOf(List<String> name, List<? extends Token> tokens) {
        return IntStream.range(0, name.size()).allMatch(part -> {
            String written = tokens.get(2 * part).getText();
            return (written.equalsIgnoreCase(name.get(part))
                            || written.equalsIgnoreCase(QuotingUtils.quoteIdentifier(name.get(part))))
                    && tokens.get(2 * part + 1).getText().equals(part + 1 < name.size() ? "." : "(");
        });
    }
}
