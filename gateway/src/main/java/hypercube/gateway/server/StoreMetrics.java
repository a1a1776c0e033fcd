package hypercube.gateway.server;

import hypercube.store.Store;
import hypercube.store.version.LoadVersion;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The store's gauges. One reading is under way at a time, and nobody waits long for it, since the store may be down. */
final class StoreMetrics {
    private static final long PATIENCE_MILLIS = 1000;

    private final CompletableFuture<Store> store;
    private CompletableFuture<Optional<LoadVersion>> reading;

    /** @param store completes once it has been opened */
    StoreMetrics(CompletableFuture<Store> store) {
        this.store = store;
    }

    /** By name. Before the first load the version and its time are 0. */
    Map<String, Long> gauges() {
        var unanswered = Map.of("store_up", 0L);
        return latest().thenApply(latest -> Map.of(
                        "store_up", 1L,
                        "store_version", latest.map(LoadVersion::number).orElse(0L),
                        "store_published_timestamp_seconds",
                                latest.map(version -> version.publishedAt().getEpochSecond())
                                        .orElse(0L)))
                .exceptionally(failure -> unanswered)
                .completeOnTimeout(unanswered, PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
                .join();
    }

    private synchronized CompletableFuture<Optional<LoadVersion>> latest() {
        if (reading == null || reading.isDone()) {
            reading = store.thenApplyAsync(Store::latest, StoreMetrics::inBackground);
        }
        return reading;
    }

    private static void inBackground(Runnable work) {
        var thread = new Thread(work, "store-metrics");
        thread.setDaemon(true);
        thread.start();
    }
}
