package hypercube.cli.night;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A batch in groups of equal queries. The first of each group is run, and the others are its repeats. */
final class EqualQueries {
    private final Map<PendingQuery, List<PendingQuery>> repeatsByFirst = new LinkedHashMap<>();

    EqualQueries(List<PendingQuery> queries) {
        var firstByDigest = new HashMap<String, PendingQuery>();
        for (PendingQuery query : queries) {
            query.digest()
                    .map(digest -> firstByDigest.putIfAbsent(digest, query))
                    .ifPresentOrElse(
                            first -> repeatsByFirst.get(first).add(query),
                            () -> repeatsByFirst.put(query, new ArrayList<>()));
        }
    }

    List<PendingQuery> firsts() {
        return List.copyOf(repeatsByFirst.keySet());
    }

    /** Empty for a query that is itself a repeat. */
    List<PendingQuery> repeatsOf(PendingQuery query) {
        return repeatsByFirst.getOrDefault(query, List.of());
    }
}
