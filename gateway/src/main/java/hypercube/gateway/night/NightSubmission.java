package hypercube.gateway.night;

import hypercube.spark.night.BatchOptions;
import hypercube.spark.night.BatchQuery;
import java.util.List;
import java.util.Map;

/**
 * All that any gateway needs in order to run a night.
 *
 * @param user whose rights and limits apply. They are looked up anew for each query
 * @param out a URL, or if the client keeps the folder, the client's name for it
 * @param settings those that the submitter's session had changed
 */
public record NightSubmission(
        String user,
        String out,
        boolean clientKeepsFolder,
        Map<String, String> settings,
        List<BatchQuery> queries,
        BatchOptions options) {
    /** Whether the other asks for the same results, so that it may follow this night instead of starting one. */
    boolean asksTheSameAs(NightSubmission other) {
        return user.equals(other.user) && settings.equals(other.settings) && queries.equals(other.queries);
    }
}
