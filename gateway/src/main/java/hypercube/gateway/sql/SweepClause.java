package hypercube.gateway.sql;

import com.google.common.hash.Hashing;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.spark.sweep.Sweep;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.lang3.function.Failable;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.SparkSession;

/**
 * {@code SWEEP (VALUES ...)} in front of a query, which is what {@code --sweep} sends. As a part of the text it is audited,
 * and tells a night's results from those of another.
 *
 * @param values the table of parameters, without its brackets
 * @param query the rest of the text
 */
public record SweepClause(String values, String query) {
    private static final Pattern START = Pattern.compile("(?i)\\s*+SWEEP\\s*+\\(");
    private static final Pattern TOKEN =
            Pattern.compile("(?s)'(?:[^'\\\\]++|\\\\.)*+'|\"(?:[^\"\\\\]++|\\\\.)*+\"|`[^`]*+`|[()]");

    static boolean begins(String sql) {
        return SqlLexer.afterComments(START, sql).lookingAt();
    }

    static Optional<SweepClause> in(String sql) {
        Matcher start = SqlLexer.afterComments(START, sql);
        if (!start.lookingAt()) {
            return Optional.empty();
        }
        Matcher token = TOKEN.matcher(sql).region(start.end(), sql.length());
        for (int open = 1; token.find(); ) {
            open += token.group().equals("(") ? 1 : token.group().equals(")") ? -1 : 0;
            if (open == 0) {
                return Optional.of(
                        new SweepClause(sql.substring(start.end(), token.start()), sql.substring(token.end())));
            }
        }
        throw new CodedException(ErrorCode.BAD_SQL, "The bracket after SWEEP is never closed.");
    }

    List<String> parameters(SparkSession session) {
        return session.withActive(() -> Sweep.parametersOf(parsedValues(session)));
    }

    /** It is the same for the same rows, in any order and spacing. */
    String digestOfValues(SparkSession session) {
        String rows = session.withActive(() -> Sweep.rowsOf(parsedValues(session)));
        return Hashing.sha256().hashString(rows, StandardCharsets.UTF_8).toString();
    }

    private LogicalPlan parsedValues(SparkSession session) {
        return Failable.get(() -> session.sessionState().sqlParser().parseQuery(values));
    }

    public String text() {
        return "SWEEP (" + values + ") " + query;
    }
}
