package hypercube.gateway.night;

import hypercube.core.error.ErrorCode;
import hypercube.gateway.page.ReportPage;
import hypercube.spark.night.BatchCoordinator;
import hypercube.spark.night.BatchError;
import hypercube.spark.night.BatchProgress;
import hypercube.spark.night.BatchSummary;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A night at this gateway. Unless it is detached, it lasts only while some client's call waits for it. */
public final class RunningNight {
    private static final BatchError CLIENT_GONE =
            new BatchError(ErrorCode.CANCELLED, "The night was interrupted. Run the same command again to go on.");

    private final NightSubmission submission;
    private final ResultFolder folder;
    private final GatewayBatchEngine engine;
    private final BatchCoordinator coordinator;
    private final CompletableFuture<Void> claimed = new CompletableFuture<>();
    private final CompletableFuture<BatchSummary> ended = new CompletableFuture<>();
    private int clients;
    private boolean isDetached;
    private boolean isStopping;

    RunningNight(NightHost host, NightSubmission submission) {
        this.submission = submission;
        this.folder = host.folderOf(submission);
        this.engine = new GatewayBatchEngine(host, submission, folder);
        var page = new ReportPage(submission.queries().size());
        this.coordinator = new BatchCoordinator(submission.queries(), submission.options(), engine, folder, page);
    }

    public NightSubmission submission() {
        return submission;
    }

    public BatchProgress progress() {
        return coordinator.progress();
    }

    public List<String> notes() {
        return coordinator.notes();
    }

    public Optional<ClientFolder> clientFolder() {
        return folder instanceof ClientFolder kept ? Optional.of(kept) : Optional.empty();
    }

    /** Gives the last log. It fails if the night could not begin, or is left for another gateway. */
    public CompletableFuture<BatchSummary> ended() {
        return ended.copy();
    }

    public synchronized boolean isDetached() {
        return isDetached;
    }

    public void stop(BatchError why) {
        synchronized (this) {
            isStopping = true;
        }
        coordinator.stop(why);
    }

    /** @param atTheEnd runs before anybody hears of the end, with the last log if there is one */
    void start(boolean isTakeover, Consumer<Optional<BatchSummary>> atTheEnd) {
        (isTakeover ? coordinator.takeOver() : coordinator.claim())
                .thenCompose(log -> {
                    claimed.complete(null);
                    return coordinator.run();
                })
                .whenComplete((summary, thrown) -> {
                    try {
                        engine.close();
                        atTheEnd.accept(Optional.ofNullable(summary));
                    } finally {
                        if (thrown == null) {
                            ended.complete(summary);
                        } else {
                            var why = engine.describe(thrown).exception();
                            claimed.completeExceptionally(why);
                            ended.completeExceptionally(why);
                        }
                    }
                });
    }

    CompletableFuture<Void> claimed() {
        return claimed;
    }

    synchronized void detach() {
        isDetached = true;
    }

    /** False if it is too late, because the night is stopping. */
    synchronized boolean addClient() {
        clients += isStopping ? 0 : 1;
        return !isStopping;
    }

    void removeClient() {
        synchronized (this) {
            if (--clients > 0 || isDetached) {
                return;
            }
            isStopping = true;
        }
        coordinator.stop(CLIENT_GONE);
        clientFolder().ifPresent(kept -> kept.close(CLIENT_GONE));
    }
}
