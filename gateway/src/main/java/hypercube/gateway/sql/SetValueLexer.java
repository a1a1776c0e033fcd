package hypercube.gateway.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.CharStream;
import org.antlr.v4.runtime.CommonToken;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.Interval;
import org.apache.commons.lang3.StringUtils;
import org.apache.spark.sql.catalyst.parser.SqlBaseLexer;

/**
 * Spark's lexer, except in the value of {@code SET key = value}, which Spark takes as plain text. There the signs of a
 * comment start none within a word, as in {@code INV--17} or a pattern of paths.
 */
final class SetValueLexer extends SqlBaseLexer {
    private static final Pattern SPACED = Pattern.compile("--++\\h++[^-;\\s]|/\\*\\s++[^-;\\s]");
    private static final Pattern SEVERAL_WORDS = Pattern.compile("[^;\\s]++\\s");

    /** The types of the statement's first three tokens. */
    private final List<Integer> opening = new ArrayList<>();

    private boolean isInValue;

    SetValueLexer(CharStream capitals) {
        super(capitals);
    }

    @Override
    public Token nextToken() {
        var token = (CommonToken) super.nextToken();
        int type = token.getType();
        if (type == SEMICOLON) {
            opening.clear();
            isInValue = false;
        } else if (token.getChannel() == Token.DEFAULT_CHANNEL) {
            if (opening.size() < 3) {
                opening.add(type);
            }
            isInValue |= type == EQ && isSetting();
        } else if (isInValue && type != WS && !isComment(token)) {
            token.setType(UNRECOGNIZED);
            token.setChannel(Token.DEFAULT_CHANNEL);
            token.setStopIndex(token.getStartIndex());
            _input.seek(token.getStartIndex() + 1);
            _hitEOF = false;
            has_unclosed_bracketed_comment = false;
        }
        return token;
    }

    /** {@code SET VAR name = 1} is ordinary SQL, but a setting may be called {@code var}. */
    private boolean isSetting() {
        return opening.size() == 3
                && opening.get(0) == SET
                && (!List.of(VAR, VARIABLE).contains(opening.get(1))
                        || List.of(EQ, DOT).contains(opening.get(2)));
    }

    private boolean isComment(Token token) {
        String text = token.getText();
        if (endsWord(token.getStartIndex() - 1) || SPACED.matcher(text).lookingAt()) {
            return true;
        }
        return token.getType() == BRACKETED_COMMENT
                && !has_unclosed_bracketed_comment
                && (SEVERAL_WORDS.matcher(text).lookingAt()
                        || (StringUtils.countMatches(text, '/') == 2 && endsWord(token.getStopIndex() + 1)));
    }

    private boolean endsWord(int at) {
        String character = _input.getText(Interval.of(at, at));
        return character.isBlank() || ";'\"`".contains(character);
    }
}
