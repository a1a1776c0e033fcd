package hypercube.gateway.query;

import hypercube.gateway.access.User;

/**
 * A query or load as it was submitted: who asks, and for what.
 *
 * @param id unique among the user's queries
 * @param group those who get one fair share together: the user, or the analyst for whom an operator runs a query
 * @param action such as "run", "explain" or "load"
 * @param announce whether rows wait until the client has taken their estimate
 */
public record QuerySubmission(String id, User user, String group, String action, String text, boolean announce) {
    boolean mayJoin() {
        return !action.equals("load") && !action.equals("generate");
    }
}
