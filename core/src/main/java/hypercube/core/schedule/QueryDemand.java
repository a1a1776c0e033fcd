package hypercube.core.schedule;

import java.util.Optional;

/**
 * A query that asks to start.
 *
 * @param analyst those who get one fair share together: the user, or the person for whom an operator runs the query
 * @param batch empty for an interactive query, which somebody is waiting for
 * @param shape equal for the queries of a batch that differ only in their constants, and so take about equally long
 * @param weight a guess at its work, by which a batch orders the shapes that have not yet run
 */
public record QueryDemand(
        String name, UserLimits user, String analyst, Optional<BatchTerms> batch, String shape, double weight) {
    public static QueryDemand interactive(String name, UserLimits user, String analyst) {
        return new QueryDemand(name, user, analyst, Optional.empty(), "", 0);
    }
}
