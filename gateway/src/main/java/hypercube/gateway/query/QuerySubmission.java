package hypercube.gateway.query;

import hypercube.core.schedule.QueryLease;
import hypercube.gateway.access.User;
import java.util.Optional;

/**
 * A query or load as it was submitted: who asks, and for what.
 *
 * @param id unique among the user's queries
 * @param group those who get one fair share together: the user, or the analyst for whom an operator runs a query
 * @param action such as "run", "explain" or "load"
 * @param announce whether rows wait until the client has taken their estimate
 * @param turn present if it is a query of a batch, whose turn has come. The batch closes it
 */
public record QuerySubmission(
        String id, User user, String group, String action, String text, boolean announce, Optional<QueryLease> turn) {
    public QuerySubmission(String id, User user, String group, String action, String text, boolean announce) {
        this(id, user, group, action, text, announce, Optional.empty());
    }

    boolean mayJoin() {
        return !action.equals("load") && !action.equals("generate");
    }
}
