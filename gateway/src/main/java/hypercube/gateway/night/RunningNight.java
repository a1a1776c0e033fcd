package hypercube.gateway.night;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import hypercube.core.error.ErrorCode;
import hypercube.core.schedule.QueryLease;
import hypercube.gateway.BackgroundThreads;
import hypercube.gateway.CodedFailure;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;

/** A night in this driver, from its submission to its end. Unless it is detached, it stops when its last client has gone. */
public final class RunningNight {
    private final NightFolder folder;
    private final Optional<StoredNights> stored;
    private final CompletableFuture<BatchRunner> accepted = new CompletableFuture<>();
    private final CompletableFuture<BatchSummary> ended = new CompletableFuture<>();
    private final CompletableFuture<CodedFailure> stopped = new CompletableFuture<>();

    /** The ids of the submissions that wait for its end. */
    private final Multiset<String> clients = ConcurrentHashMultiset.create();

    private volatile NightSubmission submission;

    /** @param stored present if another gateway could take the night over */
    RunningNight(NightSubmission submission, NightFolder folder, Optional<StoredNights> stored) {
        this.submission = submission;
        this.folder = folder;
        this.stored = stored;
    }

    public NightSubmission submission() {
        return submission;
    }

    public Optional<ClientNightFolder> clientFolder() {
        return folder instanceof ClientNightFolder served ? Optional.of(served) : Optional.empty();
    }

    public NightProgress progress() {
        return runner().map(BatchRunner::progress).orElse(NightProgress.BEGINNING);
    }

    public boolean hasQuery(String name) {
        return submission.queries().containsKey(name)
                || submission.options().unreadable().containsKey(name);
    }

    /** Whether the night has published that query's result, or has found it published and accepted it. */
    public boolean hasCompleted(String query) {
        return runner().filter(running -> running.logbook().statusOf(query) == BatchQueryRecord.Status.COMPLETE)
                .isPresent();
    }

    /** Whether the submission with this id has begun the night, or follows it. */
    public boolean answers(String id) {
        return submission.options().id().equals(id) || clients.contains(id);
    }

    /** Lets the night go on without a client. Returns once it would also survive this gateway. */
    public BatchSummary detach() throws IOException, InterruptedException, ExecutionException {
        CompletableFuture.anyOf(accepted, ended).get();
        if (ended.isDone()) {
            return ended.get();
        }
        if (!submission.detached()) {
            submission = submission.asDetached();
            store();
        }
        if (stopped.isDone()) {
            throw stopped.join().exception();
        }
        return accepted.get().logbook().soFar();
    }

    /** Waits for the night's end as one of its clients, which has gone if the thread is interrupted. */
    public BatchSummary attend(String client) throws InterruptedException, ExecutionException {
        clients.add(client);
        try {
            return ended.get();
        } finally {
            clients.remove(client);
            stopIfUnattended();
        }
    }

    /** Returns once the log says that the night has ended, so that no gateway takes it up again. */
    public BatchSummary cancel(CodedFailure why) throws InterruptedException, ExecutionException {
        stopped.complete(why);
        return ended.get();
    }

    void stopIfUnattended() {
        if (clients.isEmpty() && !submission.detached()) {
            abandon(BatchLog.CLIENT_GONE);
        }
    }

    /** Stops the night, which asks nothing more of its client. */
    void abandon(CodedFailure why) {
        stopped.complete(why);
        clientFolder().ifPresent(served -> served.close(why));
    }

    boolean isEnding() {
        return stopped.isDone() || ended.isDone();
    }

    CompletableFuture<BatchSummary> ended() {
        return ended;
    }

    /** Whether its client or the next gateway goes on with the night if this gateway cannot. */
    boolean outlivesGateway() {
        return stored.isPresent() || clientFolder().isPresent();
    }

    List<QueryLease> leases() {
        return runner().map(BatchRunner::leases).orElse(List.of());
    }

    void start(Supplier<BatchEngine> engine, InstantSource clock, Duration pinRenewal) {
        BackgroundThreads.run(() -> {
            try {
                // A client that has missed the night's end submits it again, which must not begin it again.
                Optional<BatchSummary> last = folder.log()
                        .filter(log -> log.isLastOf(submission.options().id()));
                ended.complete(last.isPresent() ? last.get() : runOn(engine.get(), clock, pinRenewal));
            } catch (Throwable failure) {
                ended.completeExceptionally(failure);
            }
        });
    }

    private BatchSummary runOn(BatchEngine engine, InstantSource clock, Duration pinRenewal) throws IOException {
        try (engine) {
            return run(new BatchRunner(submission, engine, folder, clock, stopped), pinRenewal);
        }
    }

    private BatchSummary run(BatchRunner runner, Duration pinRenewal) throws IOException {
        try {
            store();
        } catch (IOException unstored) {
            stopped.complete(CodedFailure.of(unstored));
        }
        accepted.complete(runner);
        BatchSummary summary = runner.run(pinRenewal);
        if (summary.error() != null && summary.error().code() == ErrorCode.GATEWAY_UNAVAILABLE && outlivesGateway()) {
            throw summary.error().exception();
        }
        runner.conclude(summary);
        return summary;
    }

    /** The {@link NightRegistry} removes it again when it finds that the log has ended. */
    private void store() throws IOException {
        if (stored.isPresent()) {
            stored.get().add(submission);
        }
    }

    private Optional<BatchRunner> runner() {
        return Optional.ofNullable(accepted.getNow(null));
    }
}
