package hypercube.gateway.sql;

import org.antlr.v4.runtime.CharStreams;
import org.apache.spark.sql.catalyst.parser.SqlBaseLexer;

/** Spark's own lexer, for code that must agree with Spark on what is quoted and what is commented out. */
public final class SqlLexer {
    private SqlLexer() {}

    /** The lexer expects capitals. Each code point is changed by itself, so that all keep their positions. */
    public static SqlBaseLexer of(String text) {
        int[] capitals = text.codePoints().map(Character::toUpperCase).toArray();
        return new SetValueLexer(CharStreams.fromString(new String(capitals, 0, capitals.length)));
    }
}
