package hypercube.store.catalog;

import hypercube.store.version.LoadVersion;
import hypercube.store.version.VersionPin;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.apache.commons.lang3.concurrent.BasicThreadFactory;
import org.apache.spark.sql.execution.SQLExecution$;

/**
 * Keeps the holds of this process's queries. A catalog is not told which query asks or when it ends, so a hold lasts for
 * a grace after it was last asked for, and then until every query that is running at that moment has ended.
 */
final class QueryVersionPins {
    private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final Map<LoadVersion, PinnedVersion> COVERS = new HashMap<>();

    static {
        Executors.newSingleThreadScheduledExecutor(BasicThreadFactory.builder()
                        .namingPattern("hypercube-holds")
                        .daemon(true)
                        .build())
                .scheduleWithFixedDelay(() -> ended().forEach(VersionPin::close), 1, 1, TimeUnit.SECONDS);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> all().forEach(VersionPin::close)));
    }

    /** @param queries those that may be reading the version */
    private record PinnedVersion(VersionPin hold, long graceEndsNanos, Set<Object> queries) {
        boolean isOver(Set<Object> running) {
            if (System.nanoTime() - graceEndsNanos < 0) {
                queries.addAll(running);
                return false;
            }
            queries.retainAll(running);
            return queries.isEmpty();
        }
    }

    private QueryVersionPins() {}

    /** Takes over a hold, and returns its version. */
    static LoadVersion cover(VersionPin hold) {
        PinnedVersion earlier;
        synchronized (COVERS) {
            earlier = COVERS.put(hold.version(), new PinnedVersion(hold, System.nanoTime() + GRACE_NANOS, running()));
        }
        if (earlier != null) {
            earlier.hold.close();
        }
        return hold.version();
    }

    private static List<VersionPin> ended() {
        synchronized (COVERS) {
            Set<Object> running = running();
            List<VersionPin> ended = new ArrayList<>();
            COVERS.values().removeIf(cover -> cover.isOver(running) && ended.add(cover.hold));
            return ended;
        }
    }

    private static List<VersionPin> all() {
        synchronized (COVERS) {
            return COVERS.values().stream().map(PinnedVersion::hold).toList();
        }
    }

    private static Set<Object> running() {
        return new HashSet<>(SQLExecution$.MODULE$.executionIdToQueryExecution().keySet());
    }
}
