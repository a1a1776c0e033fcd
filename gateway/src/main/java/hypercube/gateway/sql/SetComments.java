package hypercube.gateway.sql;

import org.antlr.v4.runtime.Token;
import org.apache.spark.sql.catalyst.parser.SqlBaseLexer;

/** Takes the comments out of a SET. Spark takes the rest of that statement as it is, and so makes them a part of the value. */
final class SetComments {
    private SetComments() {}

    static String removeFrom(String sql) {
        int[] characters = sql.codePoints().toArray();
        var code = new StringBuilder();
        var lexer = SqlLexer.of(sql);
        boolean hasBegun = false;
        for (Token token = lexer.nextToken(); token.getType() != Token.EOF; token = lexer.nextToken()) {
            if (!hasBegun && token.getChannel() == Token.DEFAULT_CHANNEL) {
                if (token.getType() != SqlBaseLexer.SET) {
                    return sql;
                }
                hasBegun = true;
            }
            int length = token.getStopIndex() + 1 - token.getStartIndex();
            code.append(isComment(token) ? " " : new String(characters, token.getStartIndex(), length));
        }
        return lexer.has_unclosed_bracketed_comment ? sql : code.toString();
    }

    static boolean isComment(Token token) {
        return token.getType() == SqlBaseLexer.SIMPLE_COMMENT || token.getType() == SqlBaseLexer.BRACKETED_COMMENT;
    }
}
