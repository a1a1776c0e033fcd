package hypercube.spark.night;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A batch in groups of equal queries. The first of each group is run, and the others are its repeats. */
final class EqualQueries {
    private final Map<CheckedQuery, List<CheckedQuery>> repeatsByFirst = new LinkedHashMap<>();

    EqualQueries(List<CheckedQuery> queries) {
        var firstByDigest = new HashMap<String, CheckedQuery>();
        for (CheckedQuery query : queries) {
            query.digest()
                    .map(digest -> firstByDigest.putIfAbsent(digest, query))
                    .ifPresentOrElse(
                            first -> repeatsByFirst.get(first).add(query),
                            () -> repeatsByFirst.put(query, new ArrayList<>()));
        }
    }

    List<CheckedQuery> firsts() {
        return List.copyOf(repeatsByFirst.keySet());
    }

    List<CheckedQuery> repeatsOf(CheckedQuery first) {
        return repeatsByFirst.get(first);
    }
}
