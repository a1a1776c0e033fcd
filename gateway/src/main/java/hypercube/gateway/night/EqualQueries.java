package hypercube.gateway.night;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A batch in groups of equal queries. The first of each group is run, and the others are its repeats. */
final class EqualQueries {
    /** A group is here until its first query has ended. */
    private final Map<String, Group> groupsByDigest = new HashMap<>();

    private record Group(PendingQuery first, List<PendingQuery> repeats) {}

    /** Returns those that are to be run, or to get a copy of a result that is there already. The others wait for one. */
    synchronized List<PendingQuery> add(List<PendingQuery> queries) {
        var firsts = new ArrayList<PendingQuery>();
        for (PendingQuery query : queries) {
            query.digest()
                    .map(digest -> groupsByDigest.putIfAbsent(digest, new Group(query, new ArrayList<>())))
                    .ifPresentOrElse(group -> group.repeats.add(query), () -> firsts.add(query));
        }
        return firsts;
    }

    /** Those that have waited for this query. There are none if it is itself a repeat. */
    synchronized List<PendingQuery> takeRepeatsOf(PendingQuery ended) {
        return ended.digest()
                .filter(digest -> groupsByDigest.containsKey(digest)
                        && groupsByDigest.get(digest).first.equals(ended))
                .map(digest -> groupsByDigest.remove(digest).repeats)
                .orElse(List.of());
    }

    static long countDistinct(List<PendingQuery> queries) {
        return queries.stream()
                .map(query -> query.digest().map(Object.class::cast).orElse(query))
                .distinct()
                .count();
    }
}
