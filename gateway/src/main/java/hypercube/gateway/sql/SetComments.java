package hypercube.gateway.sql;

import org.antlr.v4.runtime.Token;
import org.apache.commons.lang3.StringUtils;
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
            code.append(isComment(token, characters) ? " " : new String(characters, token.getStartIndex(), length));
        }
        return lexer.has_unclosed_bracketed_comment ? sql : code.toString();
    }

    /** What looks like one within a word is a part of the value, as in {@code a--b} or a pattern of paths. */
    private static boolean isComment(Token token, int[] characters) {
        if (token.getType() != SqlBaseLexer.SIMPLE_COMMENT && token.getType() != SqlBaseLexer.BRACKETED_COMMENT) {
            return false;
        }
        String text = token.getText();
        if (isBlank(characters, token.getStartIndex() - 1) || StringUtils.containsWhitespace(text)) {
            return true;
        }
        return token.getType() == SqlBaseLexer.BRACKETED_COMMENT
                && StringUtils.countMatches(text, '/') == 2
                && isBlank(characters, token.getStopIndex() + 1);
    }

    private static boolean isBlank(int[] characters, int at) {
        return at < 0 || at >= characters.length || Character.isWhitespace(characters[at]) || characters[at] == ';';
    }
}
