package hypercube.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import hypercube.cli.terminal.ProgressLine;
import hypercube.gateway.BackgroundThreads;
import hypercube.gateway.Json;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.spark.sql.Row;

/** Follows the one query or load that a person is waiting for: shows its estimate and progress, and can cancel it. */
public final class ProgressWatcher {
    private static final int POLL_MILLIS = 500;
    private static final Duration UNTIL_IT_ARRIVES = Duration.ofMillis(20);

    private static final long COSTLY_ROWS = 10_000_000;
    private static final Duration COSTLY_TIME = Duration.ofSeconds(5);

    private final ProgressLine progress;
    private volatile boolean showsOnlyCostlyPlans;
    private volatile Watched watched;

    private static final class Watched {
        final GatewaySession gateway;
        final String id;
        volatile boolean cancelled;
        volatile boolean hasEnded;
        boolean isCostly;
        List<String> printedParagraphs = List.of();

        Watched(GatewaySession gateway, String id) {
            this.gateway = gateway;
            this.id = id;
        }
    }

    public ProgressWatcher(ProgressLine progress) {
        this.progress = progress;
    }

    /** If so, a cheap query's estimate is still told before its rows move, but in one line. */
    public void showOnlyCostlyPlans(boolean only) {
        showsOnlyCostlyPlans = only;
    }

    /** Does the work, which the gateway knows by {@code id}. */
    public <T> T follow(GatewaySession gateway, String id, Supplier<T> work) {
        var job = new Watched(gateway, id);
        watched = job;
        CompletableFuture<Void> polling = BackgroundThreads.run(() -> poll(job));
        try {
            T result = work.get();
            job.hasEnded = true;
            polling.exceptionally(lostAfterTheEnd -> null).join();
            return result;
        } finally {
            synchronized (this) {
                watched = null;
                progress.clear();
            }
        }
    }

    /** Asks the gateway to stop what is being followed, and tells whether anything is. */
    public boolean cancel() {
        var job = watched;
        if (job != null) {
            job.cancelled = true;
        }
        return job != null;
    }

    private void poll(Watched job) {
        long startedNanos = System.nanoTime();
        while (watched == job) {
            // A busy gateway may have forgotten work that has ended, and would then call it unknown for ever.
            boolean isLastLook = job.hasEnded;
            Row status = job.gateway
                    .call("status", Map.of("id", job.id, "wait_millis", POLL_MILLIS, "confirm", true))
                    .get(0);
            String state = status.getAs("state");
            show(job, status, Duration.ofNanos(System.nanoTime() - startedNanos));
            if (isLastLook || state.equals("complete") || state.equals("failed")) {
                return;
            } else if (state.equals("unknown")) {
                BackgroundThreads.pause(UNTIL_IT_ARRIVES);
            } else if (job.cancelled) {
                job.gateway.call("cancel", Map.of("id", job.id));
            }
        }
    }

    private synchronized void show(Watched job, Row status, Duration elapsed) {
        if (watched != job) {
            return;
        }
        long rows = Optional.ofNullable(status.<String>getAs("estimate"))
                .map(estimate -> Json.read(estimate, JsonNode.class)
                        .path("estimated_rows")
                        .asLong())
                .orElse(0L);
        job.isCostly |= rows >= COSTLY_ROWS || elapsed.compareTo(COSTLY_TIME) > 0 && !job.hasEnded;
        if (!showsOnlyCostlyPlans || job.isCostly) {
            Optional.ofNullable(status.<String>getAs("text")).ifPresent(estimate -> printWhatIsNew(job, estimate));
        } else if (rows > 0) {
            printWhatIsNew(job, "Estimate: %,d rows will be shuffled.".formatted(rows));
        }
        switch (status.<String>getAs("state")) {
            case "queued" -> progress.show("not yet started, " + elapsed.toSeconds() + " s");
            case "running" ->
                progress.show(
                        status.<Double>getAs("progress"), status.getAs("phase") + ", " + elapsed.toSeconds() + " s");
            default -> {}
        }
    }

    /** An estimate grows as its blocks are planned, and not only at its end. Two blocks may read the same. */
    private void printWhatIsNew(Watched job, String estimate) {
        var paragraphs = List.of(estimate.strip().split("\n\n"));
        var news = new ArrayList<>(paragraphs);
        job.printedParagraphs.forEach(news::remove);
        news.forEach(progress::note);
        job.printedParagraphs = paragraphs;
    }
}
