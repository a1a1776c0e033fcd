package hypercube.gateway.sql;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.Token;
import org.apache.spark.sql.catalyst.parser.SqlBaseLexer;

/** Spark's own lexer, for code that must agree with Spark on what is quoted and what is commented out. */
public final class SqlLexer {
    private static final Pattern LEADING_COMMENT = Pattern.compile("\\s*+(--|/\\*)");

    private SqlLexer() {}

    /** A matcher whose {@code lookingAt} starts after the comments that precede the statement. */
    public static Matcher afterComments(Pattern pattern, String sql) {
        Matcher matcher = pattern.matcher(sql);
        if (!LEADING_COMMENT.matcher(sql).lookingAt()) {
            return matcher;
        }
        var lexer = of(sql);
        Token first = lexer.nextToken();
        while (first.getChannel() != Token.DEFAULT_CHANNEL) {
            first = lexer.nextToken();
        }
        return matcher.region(sql.offsetByCodePoints(0, first.getStartIndex()), sql.length());
    }

    /** The lexer expects capitals. Each code point is changed by itself, so that all keep their positions. */
    public static SqlBaseLexer of(String text) {
        int[] capitals = text.codePoints().map(Character::toUpperCase).toArray();
        return new SetValueLexer(CharStreams.fromString(new String(capitals, 0, capitals.length)));
    }
}
