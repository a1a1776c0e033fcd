package hypercube.gateway.sql;

import hypercube.gateway.access.User;
import hypercube.gateway.query.ServerContext;
import java.util.Optional;
import org.apache.spark.sql.catalyst.analysis.UnresolvedIdentifier;
import org.apache.spark.sql.catalyst.plans.logical.DropView;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.util.QuotingUtils;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.execution.command.DropTempViewCommand;

/**
 * Confines an analyst's {@code DROP VIEW} outside the store to their session's temporary views. Spark would go on to look
 * for the name in the current catalog, whose views are everybody's.
 */
final class TemporaryViewDrop {
    private TemporaryViewDrop() {}

    /** For a statement that has passed the guards, and changes nothing in the store. Empty if it is of another kind. */
    static Optional<LogicalPlan> of(SparkSession session, LogicalPlan parsed) {
        if (!(parsed instanceof DropView drop && drop.child() instanceof UnresolvedIdentifier view)) {
            return Optional.empty();
        }
        ServerContext serverContext = ServerContext.current();
        User user = serverContext.caller(session);
        if (user.mayDoAnything()) {
            return Optional.empty();
        }
        String name = view.nameParts().head();
        if (session.sessionState().catalog().isTempView(view.nameParts())
                || drop.ifExists() && !session.catalog().tableExists(QuotingUtils.quoteIdentifier(name))) {
            return Optional.of(new DropTempViewCommand(Identifier.of(new String[0], name)));
        }
        throw serverContext
                .audit()
                .refused(
                        user.name(),
                        "sql",
                        user.forbidden("drop %s, which is none of their temporary views".formatted(name)));
    }
}
