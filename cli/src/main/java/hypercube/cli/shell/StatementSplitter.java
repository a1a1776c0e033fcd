package hypercube.cli.shell;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.sql.SqlLexer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.antlr.v4.runtime.Token;
import org.apache.commons.lang3.StringUtils;
import org.apache.spark.sql.catalyst.parser.SqlBaseLexer;

/**
 * Typed text, cut at the semicolons that stand outside quotes and comments. Spark's own lexer finds them, so that the
 * shell and the gateway agree on what is quoted and what is commented out.
 *
 * @param rest what follows the last semicolon; empty if it is only space and comments that have ended
 */
record StatementSplitter(List<String> whole, String rest) {
    private static final List<String> QUOTES = List.of("'", "\"", "`");
    private static final int QUOTED_CHARACTERS = 80;

    /** In an outline, a WITH clause ends at the first closing parenthesis that no more of the clause follows. */
    private static final Pattern LATE_CHANGE =
            Pattern.compile("with (?>.*?\\) (?![,(]|as |max ))(delete|update|merge) |.*? (insert) (?:into|overwrite) ");

    static StatementSplitter in(String text) {
        int[] characters = text.codePoints().toArray();
        var lexer = SqlLexer.of(text);
        var whole = new ArrayList<String>();
        int start = 0;
        boolean hasBegun = false;
        for (var token = lexer.nextToken(); token.getType() != Token.EOF; token = lexer.nextToken()) {
            if (isLeftOpen(token, lexer) || continuesOnNextLine(token)) {
                hasBegun = true;
                break;
            } else if (token.getType() == SqlBaseLexer.SEMICOLON) {
                if (hasBegun) {
                    whole.add(new String(characters, start, token.getStartIndex() - start).strip());
                }
                start = token.getStopIndex() + 1;
                hasBegun = false;
            } else {
                hasBegun |= isCode(token);
            }
        }
        return new StatementSplitter(
                List.copyOf(whole), hasBegun ? new String(characters, start, characters.length - start) : "");
    }

    /**
     * Hands over each statement of a text that has ended, whose last needs no semicolon. It throws on reaching one that
     * leaves a quote or a comment open.
     */
    static void forEachIn(String text, Consumer<String> action) {
        // The space ends a comment that would continue on the next line.
        var split = in(text + " \n;");
        split.whole.forEach(action);
        if (!split.rest.isEmpty()) {
            String beginning = split.rest.strip().lines().findFirst().orElseThrow();
            throw new CodedException(
                    ErrorCode.BAD_SQL,
                    "A quote or a comment is never closed, so nothing was run from here on: "
                            + StringUtils.abbreviate(beginning, QUOTED_CHARACTERS));
        }
    }

    /** A statement's first word in lower case, such as "select"; empty if it begins with a parenthesis. */
    static String verbOf(String statement) {
        Optional<Token> first = Stream.generate(SqlLexer.of(statement)::nextToken)
                .filter(StatementSplitter::isCode)
                .findFirst();
        return first.filter(token -> token.getType() != Token.EOF)
                .map(token -> token.getText().split("\\W", 2)[0].toLowerCase(Locale.ROOT))
                .orElse("");
    }

    /** As {@link #verbOf}, but a change that follows a WITH or a FROM clause gives its own verb. */
    static String mainVerbOf(String statement) {
        String verb = verbOf(statement);
        if (!verb.equals("with") && !verb.equals("from")) {
            return verb;
        }
        Matcher change = LATE_CHANGE.matcher(outline(statement));
        return change.lookingAt() ? StringUtils.firstNonEmpty(change.group(1), change.group(2)) : verb;
    }

    /** The tokens outside parentheses, in lower case and each with a space after it. A quoted one becomes a "?". */
    private static String outline(String statement) {
        var outline = new StringBuilder();
        int depth = 0;
        for (Token token : SqlLexer.of(statement).getAllTokens()) {
            depth -= token.getType() == SqlBaseLexer.RIGHT_PAREN ? 1 : 0;
            if (depth == 0 && isCode(token)) {
                String text = token.getText();
                outline.append(QUOTES.stream().anyMatch(text::endsWith) ? "?" : text)
                        .append(' ');
            }
            depth += token.getType() == SqlBaseLexer.LEFT_PAREN ? 1 : 0;
        }
        return outline.toString().toLowerCase(Locale.ROOT);
    }

    private static boolean isCode(Token token) {
        return token.getChannel() == Token.DEFAULT_CHANNEL;
    }

    private static boolean isLeftOpen(Token token, SqlBaseLexer lexer) {
        return lexer.has_unclosed_bracketed_comment
                || token.getType() == SqlBaseLexer.UNRECOGNIZED && QUOTES.contains(token.getText());
    }

    /** In Spark SQL a backslash at the end of a comment's line makes the next line a part of the comment. */
    private static boolean continuesOnNextLine(Token token) {
        return token.getType() == SqlBaseLexer.SIMPLE_COMMENT
                && token.getText().endsWith("\\\n")
                && token.getStopIndex() + 1 == token.getInputStream().size();
    }
}
