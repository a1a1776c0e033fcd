package hypercube.gateway.sql;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.TableDraft;
import java.util.Optional;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.Token;
import org.apache.spark.sql.catalyst.parser.SqlBaseLexer;
import org.apache.spark.sql.catalyst.plans.logical.DropTable;
import org.apache.spark.sql.classic.SparkSession;

/**
 * Refuses the changes by which dbt-spark loses data unless its project has our macros: a seed, whose values it has altered
 * before they arrive, and the drop of a model that it has yet to build again. dbt names its node in a comment.
 */
final class DbtGuard {
    /** The macros make this temporary view before their first statement. */
    private static final String SIGN_OF_MACROS = "session_in_which_dbt_began";

    private static final String APP = "\"app\": \"dbt\"";

    /** The lexer gives capitals. */
    private static final Pattern NODE = Pattern.compile("\"NODE_ID\": \"(\\w+)\\.");

    private DbtGuard() {}

    static void check(SparkSession session, ChangeStatement change, TableDraft draft) {
        if (!change.sql().contains(APP)
                || session.sessionState()
                        .catalog()
                        .getRawTempView(SIGN_OF_MACROS)
                        .isDefined()) {
            return;
        }
        String kind = kindOfNode(change.sql()).orElse("");
        if (kind.equals("SEED")) {
            throw refusal("would alter this seed's numbers, blanks and backslashes");
        } else if (kind.equals("MODEL") && change.plan() instanceof DropTable && draft.exists()) {
            throw refusal("drops %s before it knows that its model can be built"
                    .formatted(change.target().name()));
        }
    }

    private static Optional<String> kindOfNode(String sql) {
        return SqlLexer.of(sql).getAllTokens().stream()
                .filter(token -> token.getType() == SqlBaseLexer.BRACKETED_COMMENT)
                .map(Token::getText)
                .flatMap(comment -> NODE.matcher(comment).results())
                .map(node -> node.group(1))
                .findFirst();
    }

    private static CodedException refusal(String harm) {
        return new CodedException(
                ErrorCode.BAD_OPTION,
                "dbt-spark %s, so nothing has been changed. Copy packages/dbt/hypercube.sql into the project's macros, and run it again; see docs/guide/tools.md."
                        .formatted(harm));
    }
}
