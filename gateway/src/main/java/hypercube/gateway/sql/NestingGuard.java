package hypercube.gateway.sql;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import org.antlr.v4.runtime.Token;
import org.apache.spark.sql.catalyst.parser.SqlBaseLexer;

/**
 * Refuses text that is nested too deeply to parse. At each level Spark's parser looks ahead to that level's end, and keeps
 * what it has seen, so its time and its heap grow with the square of the depth.
 */
final class NestingGuard {
    private static final int MOST_LEVELS = 1000;

    private NestingGuard() {}

    /** Gives the text as it is. */
    static String checked(String sql) {
        if (sql.length() <= MOST_LEVELS) {
            return sql;
        }
        int brackets = 0, cases = 0, types = 0, previous = Token.INVALID_TYPE;
        var lexer = SqlLexer.of(sql);
        for (Token token = lexer.nextToken(); token.getType() != Token.EOF; token = lexer.nextToken()) {
            switch (token.getType()) {
                case SqlBaseLexer.LEFT_PAREN, SqlBaseLexer.LEFT_BRACKET -> brackets++;
                case SqlBaseLexer.RIGHT_PAREN, SqlBaseLexer.RIGHT_BRACKET -> brackets = Math.max(0, brackets - 1);
                case SqlBaseLexer.CASE -> cases += previous == SqlBaseLexer.END ? 0 : 1;
                case SqlBaseLexer.END -> cases = Math.max(0, cases - 1);
                case SqlBaseLexer.LT -> types += hasElements(previous) ? 1 : 0;
                case SqlBaseLexer.GT -> types = Math.max(0, types - 1);
                default -> {}
            }
            if (brackets + cases + types > MOST_LEVELS) {
                throw new CodedException(
                        ErrorCode.BAD_SQL,
                        "Brackets, CASEs and types may be nested %,d levels deep. Name some of the parts in a WITH."
                                .formatted(MOST_LEVELS));
            }
            previous = token.getChannel() == Token.DEFAULT_CHANNEL ? token.getType() : previous;
        }
        return sql;
    }

    private static boolean hasElements(int type) {
        return type == SqlBaseLexer.ARRAY || type == SqlBaseLexer.MAP || type == SqlBaseLexer.STRUCT;
    }
}
