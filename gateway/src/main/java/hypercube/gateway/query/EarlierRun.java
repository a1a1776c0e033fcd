package hypercube.gateway.query;

import hypercube.store.catalog.VersionScope;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.spark.SparkContext;
import org.apache.spark.connect.proto.ExecutePlanRequest;

/**
 * The run that a query repeats because workers were lost under it. The new run has an estimate of its own, reads the same
 * version, and reports the runs before it.
 */
public record EarlierRun(TrackedQuery query) {
    /** The report's field that lists them. */
    public static final String FIELD = "earlier_runs";

    /** Followed by the run's id, this is a tag of a request. A procedure takes the id as {@code after}. */
    private static final String TAG = "hypercube-after:";

    private static final List<String> REPORTED = List.of("id", "error", "estimated_rows", "shuffled_rows");

    /** Empty if the gateway has forgotten it, in which case the query is a new one. */
    public static Optional<EarlierRun> of(QueryRegistry queries, String user, String id) {
        return queries.find(user, id).map(EarlierRun::new);
    }

    /** @param request must have its token's owner as its user */
    public static Optional<EarlierRun> namedBy(Object request, ServerContext server) {
        if (!(request instanceof ExecutePlanRequest execution)) {
            return Optional.empty();
        }
        return execution.getTagsList().stream()
                .filter(tag -> tag.startsWith(TAG))
                .findFirst()
                .flatMap(tag -> of(
                        server.queries(),
                        server.userCalled(execution.getUserContext().getUserId())
                                .name(),
                        tag.substring(TAG.length())));
    }

    /** This thread's plans read the run's version until the result is closed. Empty if the run read none. */
    public Optional<VersionScope> readItsVersion(SparkContext spark) {
        return query.fact("version").map(version -> VersionScope.open(spark, (Long) version));
    }

    public void reportIn(TrackedQuery next) {
        var runs = new ArrayList<Object>((List<?>) query.fact(FIELD).orElse(List.of()));
        Map<String, Object> fields = query.fields(TrackedQuery.State.FAILED);
        fields.keySet().retainAll(REPORTED);
        runs.add(fields);
        next.note(FIELD, runs);
    }
}
