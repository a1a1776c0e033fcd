package hypercube.gateway.sql;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.query.ServerContext;
import hypercube.spark.runtime.HypercubeSetting;
import hypercube.spark.runtime.HypercubeSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.Interval;
import org.apache.spark.sql.classic.SparkSession;
import scala.collection.immutable.Map;
import scala.jdk.javaapi.OptionConverters;

/**
 * Pastes the values of {@code ${variables}} into SQL text, before Spark would. Spark pastes nothing for a variable that
 * is not set, and asterisks for a value that looks like a secret, so a query would find no rows and seem complete.
 */
record TextVariables(SparkSession session) {
    private static final Pattern VARIABLE = Pattern.compile("\\$\\{(?:(\\w++):)?([^\\s}]{1,256}+)}");
    private static final int MOST_NESTED = 16;

    /** Where a variable's value stands in the finished text, in code points. The end is exclusive. */
    private record Pasted(MatchResult variable, int start, int end) {
        boolean isOfProcess() {
            return "env".equals(variable.group(1)) || "system".equals(variable.group(1));
        }

        /** Whether the value has a part in the comment's two opening signs, and other text is within the comment. */
        boolean hidesTextIn(Token comment) {
            int opening = comment.getStartIndex();
            if (end <= opening || start >= opening + 2) {
                return false;
            }
            var rest = Interval.of(end, comment.getStopIndex());
            return start > opening
                    || rest.length() > 0
                            && !comment.getInputStream().getText(rest).isBlank();
        }
    }

    /** @param readsProcess whether a value, at any depth, came from the environment or a system property */
    record Text(String sql, boolean readsProcess) {}

    String pasteInto(String sql) {
        return textOf(sql).sql();
    }

    Text textOf(String sql) {
        if (!sql.contains("${") || !isSecure() && !session.sessionState().conf().variableSubstituteEnabled()) {
            return new Text(sql, false);
        }
        var text = new StringBuilder();
        List<Pasted> values = append(text, withoutVariablesInComments(sql), 0);
        checkComments(text.toString(), values);
        return new Text(text.toString(), values.stream().anyMatch(Pasted::isOfProcess));
    }

    /** Blanks their dollar signs. Spark too would paste values there, and one may end its comment. */
    private static String withoutVariablesInComments(String sql) {
        int[] characters = sql.codePoints().toArray();
        var lexer = SqlLexer.of(sql);
        for (Token token = lexer.nextToken(); token.getType() != Token.EOF; token = lexer.nextToken()) {
            for (int at = token.getStartIndex(); SetComments.isComment(token) && at < token.getStopIndex(); at++) {
                if (characters[at] == '$' && characters[at + 1] == '{') {
                    characters[at] = ' ';
                }
            }
        }
        return new String(characters, 0, characters.length);
    }

    /** Appends the source with its variables replaced, and returns the places of their values, nested ones too. */
    private List<Pasted> append(StringBuilder text, String source, int depth) {
        var values = new ArrayList<Pasted>();
        var variables = VARIABLE.matcher(source);
        while (variables.find()) {
            MatchResult variable = variables.toMatchResult();
            variables.appendReplacement(text, "");
            int start = text.codePointCount(0, text.length());
            values.addAll(append(text, checkedValue(variable, depth), depth + 1));
            values.add(new Pasted(variable, start, text.codePointCount(0, text.length())));
        }
        variables.appendTail(text);
        return values;
    }

    private static void checkComments(String text, List<Pasted> values) {
        var lexer = SqlLexer.of(text);
        for (Token token = lexer.nextToken(); token.getType() != Token.EOF; token = lexer.nextToken()) {
            if (!SetComments.isComment(token)) {
                continue;
            }
            for (Pasted value : values) {
                if (value.hidesTextIn(token)) {
                    throw refusal(
                            value.variable(),
                            "would begin a comment that hides a part of the statement. Take the comment out of its"
                                    + " value, put the variable in quotes, or put a space between it and a sign");
                }
            }
        }
    }

    private String checkedValue(MatchResult variable, int depth) {
        if (isSecure()) {
            throw refusal(variable, "cannot be used at a secure gateway. Write its value, or pass a parameter");
        } else if (depth > MOST_NESTED) {
            throw refusal(variable, "refers to itself. Give it a plain value");
        }
        return valueOf(variable)
                .orElseThrow(() -> refusal(variable, "has no value. Check its name, or set it, as with --set or SET"));
    }

    private Optional<String> valueOf(MatchResult variable) {
        return switch (Optional.ofNullable(variable.group(1)).orElse("spark")) {
            case "env" -> Optional.ofNullable(System.getenv(variable.group(2)));
            case "system" -> Optional.ofNullable(System.getProperty(variable.group(2)));
            case "spark", "sparkconf", "hivevar", "hiveconf" -> setting(variable);
            default -> Optional.empty();
        };
    }

    private Optional<String> setting(MatchResult variable) {
        String name = variable.group(2);
        Optional<String> value = OptionConverters.toJava(session.conf().getOption(name));
        if (value.isPresent() && isEnginesSecret(name, value.get())) {
            throw refusal(variable, "may be a secret of the engine's. Write the value that you mean");
        }
        return value.or(() -> HypercubeSettings.all().stream()
                .filter(setting -> setting.name().equals(name))
                .map(HypercubeSetting::defaultValue)
                .findFirst());
    }

    /** What a session has set for itself is no secret from it. */
    private boolean isEnginesSecret(String name, String value) {
        Map<String, String> setting = new Map.Map1<>(name, value);
        return session.sparkContext().getConf().contains(name)
                && !session.sessionState().conf().redactOptions(setting).equals(setting);
    }

    private static boolean isSecure() {
        // A site's own Spark has no context until the first of our statements comes.
        ServerContext context = ServerContext.current();
        return context != null && context.users().isPresent();
    }

    private static CodedException refusal(MatchResult variable, String why) {
        return new CodedException(
                ErrorCode.BAD_SQL,
                "The variable %s %s. If it is meant as text, split the string, as in '$' '{name}'."
                        .formatted(variable.group(), why));
    }
}
