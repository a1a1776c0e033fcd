package hypercube.gateway.query;

import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The queries that wait or run, and the latest that have ended. Each user's ids are their own. */
public final class Queries {
    private static final int REMEMBERED = 1000;

    private record Key(String user, String id) {
        static Key of(Query query) {
            return new Key(query.request().user().name(), query.request().id());
        }
    }

    private final Map<Key, Query> live = new LinkedHashMap<>();
    private final Map<Key, Query> ended = new LinkedHashMap<>() {
        @Override
        protected boolean removeEldestEntry(Map.Entry<Key, Query> eldest) {
            return size() > REMEMBERED;
        }
    };

    public synchronized List<Query> live() {
        return List.copyOf(live.values());
    }

    /** In the order of their arrival. */
    public synchronized List<Query> all() {
        return Stream.concat(live.values().stream(), ended.values().stream())
                .sorted(Comparator.comparing(Query::arrived))
                .toList();
    }

    public int count(Query.State state) {
        return (int) live().stream().filter(query -> query.state() == state).count();
    }

    public synchronized Optional<Query> find(String user, String id) {
        var key = new Key(user, id);
        return Optional.ofNullable(live.getOrDefault(key, ended.get(key)));
    }

    /** A client asks about its query from another thread, so the question may overtake it. */
    public synchronized Optional<Query> await(String user, String id, Duration wait) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + wait.toNanos();
        while (find(user, id).isEmpty() && deadlineNanos - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
        }
        return find(user, id);
    }

    public synchronized Optional<Query> latest(String session) {
        return Stream.concat(live.values().stream(), ended.values().stream())
                .filter(query -> query.session().equals(session))
                .max(Comparator.comparing(Query::arrived));
    }

    synchronized void add(Query query) {
        if (live.putIfAbsent(Key.of(query), query) != null) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION,
                    "A query with the id '%s' is still running."
                            .formatted(query.request().id()));
        }
        ended.remove(Key.of(query));
        notifyAll();
    }

    synchronized void retire(Query query) {
        live.remove(Key.of(query));
        ended.put(Key.of(query), query);
    }
}
