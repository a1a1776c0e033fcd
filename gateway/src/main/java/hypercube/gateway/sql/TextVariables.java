package hypercube.gateway.sql;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.query.ServerContext;
import hypercube.spark.driver.HypercubeSetting;
import hypercube.spark.driver.HypercubeSettings;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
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

    String pasteInto(String sql) {
        if (!sql.contains("${") || !isSecure() && !session.sessionState().conf().variableSubstituteEnabled()) {
            return sql;
        }
        Set<String> used = VARIABLE.matcher(SqlLexer.withoutComments(sql))
                .results()
                .map(MatchResult::group)
                .collect(Collectors.toSet());
        return replace(sql, variable -> used.contains(variable.group()) ? expand(variable, 0) : variable.group());
    }

    private String expand(MatchResult variable, int depth) {
        if (isSecure()) {
            throw refusal(variable, "cannot be used at a secure gateway. Write its value, or pass a parameter");
        } else if (depth > MOST_NESTED) {
            throw refusal(variable, "refers to itself. Give it a plain value");
        }
        String value = valueOf(variable)
                .orElseThrow(() -> refusal(variable, "has no value. Check its name, or set it, as with --set or SET"));
        return replace(value, inner -> expand(inner, depth + 1));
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

    private static String replace(String text, Function<MatchResult, String> value) {
        return VARIABLE.matcher(text).replaceAll(value.andThen(Matcher::quoteReplacement));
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
