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
 * Keeps the version pins of this process's queries. A catalog is not told which query asks or when it ends, so a pin
 * lasts for a grace period after it was last asked for, and then until every query that is running at that moment has
 * ended.
 */
final class QueryVersionPins {
    private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final Map<LoadVersion, PinnedVersion> COVERS = new HashMap<>();

    static {
        Executors.newSingleThreadScheduledExecutor(BasicThreadFactory.builder()
                        .namingPattern("hypercube-pins")
                        .daemon(true)
                        .build())
                .scheduleWithFixedDelay(() -> ended().forEach(VersionPin::close), 1, 1, TimeUnit.SECONDS);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> all().forEach(VersionPin::close)));
    }

    /** @param queries those that may be reading the version */
    private record PinnedVersion(VersionPin pin, long graceEndsNanos, Set<Object> queries) {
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

    /** Takes over a pin, and returns its version. */
    static LoadVersion cover(VersionPin pin) {
        PinnedVersion earlier;
        synchronized (COVERS) {
            earlier = COVERS.put(pin.version(), new PinnedVersion(pin, System.nanoTime() + GRACE_NANOS, running()));
        }
        if (earlier != null) {
            earlier.pin.close();
        }
        return pin.version();
    }

    private static List<VersionPin> ended() {
        synchronized (COVERS) {
            Set<Object> running = running();
            List<VersionPin> ended = new ArrayList<>();
            COVERS.values().removeIf(cover -> cover.isOver(running) && ended.add(cover.pin));
            return ended;
        }
    }

    private static List<VersionPin> all() {
        synchronized (COVERS) {
            return COVERS.values().stream().map(PinnedVersion::pin).toList();
        }
    }

    private static Set<Object> running() {
        return new HashSet<>(SQLExecution$.MODULE$.executionIdToQueryExecution().keySet());
    }
}
