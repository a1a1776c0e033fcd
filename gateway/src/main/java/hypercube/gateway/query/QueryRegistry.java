package hypercube.gateway.query;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The queries that wait or run, and the latest that have ended. Each user's ids are their own. */
public final class QueryRegistry {
    private static final int REMEMBERED = 1000;

    private record QueryKey(String user, String id) {
        static QueryKey of(TrackedQuery query) {
            return new QueryKey(query.request().user().name(), query.request().id());
        }
    }

    private final Map<QueryKey, TrackedQuery> live = new LinkedHashMap<>();
    private final Map<QueryKey, TrackedQuery> ended = new LinkedHashMap<>() {
        @Override
        protected boolean removeEldestEntry(Map.Entry<QueryKey, TrackedQuery> eldest) {
            return size() > REMEMBERED;
        }
    };

    public synchronized List<TrackedQuery> live() {
        return List.copyOf(live.values());
    }

    /** In the order of their arrival. */
    public synchronized List<TrackedQuery> all() {
        return Stream.concat(live.values().stream(), ended.values().stream())
                .sorted(Comparator.comparing(TrackedQuery::arrived))
                .toList();
    }

    public int count(TrackedQuery.State state) {
        return (int) live().stream().filter(query -> query.state() == state).count();
    }

    public synchronized Optional<TrackedQuery> find(String user, String id) {
        var key = new QueryKey(user, id);
        return Optional.ofNullable(live.getOrDefault(key, ended.get(key)));
    }

    /** A client asks about its query from another thread, so the question may overtake it. */
    public synchronized Optional<TrackedQuery> await(String user, String id, Duration wait)
            throws InterruptedException {
        long deadlineNanos = System.nanoTime() + wait.toNanos();
        while (find(user, id).isEmpty() && deadlineNanos - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
        }
        return find(user, id);
    }

    public synchronized Optional<TrackedQuery> latest(String session) {
        return Stream.concat(live.values().stream(), ended.values().stream())
                .filter(query -> query.session().equals(session))
                .max(Comparator.comparing(TrackedQuery::arrived));
    }

    synchronized void add(TrackedQuery query) {
        if (live.putIfAbsent(QueryKey.of(query), query) != null) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION,
                    "A query with the id '%s' is still running."
                            .formatted(query.request().id()));
        }
        ended.remove(QueryKey.of(query));
        notifyAll();
    }

    synchronized void retire(TrackedQuery query) {
        live.remove(QueryKey.of(query));
        ended.put(QueryKey.of(query), query);
    }
}
