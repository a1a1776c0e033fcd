package hypercube.cli.night;

import hypercube.cli.client.FailoverSession;
import hypercube.cli.client.GatewaySession;
import hypercube.cli.client.LocalResultFolder;
import hypercube.cli.client.ResultDestination;
import hypercube.cli.terminal.ProgressLine;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.BackgroundThreads;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.Json;
import hypercube.gateway.client.SessionFactory;
import hypercube.gateway.night.BatchOptions;
import hypercube.gateway.night.BatchSummary;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.spark.sql.Row;

/**
 * Submits a night to the engine and shows its progress. If the gateway is lost, it submits the same night to the next one,
 * which goes on where the first stopped.
 */
public final class NightClient {
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(500);
    private static final Duration BETWEEN_SUBMISSIONS = Duration.ofMillis(250);

    /** The files are read while the engine starts. */
    private final CompletableFuture<BatchTexts> batch;

    private final BatchOptions terms;
    private final FailoverSession gateways;
    private final ProgressLine progress;
    private final Set<String> notesShown = ConcurrentHashMap.newKeySet();

    /** That of the night which this client follows, so that it cannot begin one anew that has ended while it was away. */
    private volatile String id;

    /** When the night was last seen to run, or else when this client began. */
    private volatile long aliveNanos = System.nanoTime();

    public NightClient(List<BatchQuery> batch, BatchOptions terms, FailoverSession gateways, ProgressLine progress) {
        this.batch = BackgroundThreads.supply(() -> BatchTexts.of(batch));
        this.terms = terms;
        this.id = terms.id();
        this.gateways = gateways;
        this.progress = progress;
    }

    /** Returns once the night has been accepted, and needs no client any more. */
    public BatchSummary detach(NightPlace place) {
        return persist(gateway -> summaryIn(submit(gateway, place, Optional.empty(), true)));
    }

    /** Throws if the night cannot begin, or if its end cannot be learnt. Otherwise the summary tells how it has ended. */
    public BatchSummary run(NightPlace place) {
        return persist(gateway -> follow(gateway, place, Optional.empty(), new CompletableFuture<>()));
    }

    /** The same for a folder that may be on this machine. */
    public BatchSummary run(ResultDestination out) throws IOException {
        if (!(out instanceof LocalResultFolder local)) {
            return run(NightPlace.out(out.toString()));
        }
        try (var folder = new LocalNightFolder(local)) {
            try {
                return persist(gateway -> serve(gateway, folder));
            } catch (CodedException failure) {
                return folder.stop(CodedFailure.of(failure)).orElseThrow(() -> failure);
            }
        }
    }

    public static BatchSummary cancel(NightPlace place, FailoverSession gateways) {
        return summaryIn(gateways.withFailover(gateway -> gateway.call("cancel_night", place.with(Map.of())))
                .get(0));
    }

    /** Each submission has a name of its own, so that no request of an earlier one can be taken for its own. */
    private BatchSummary serve(GatewaySession gateway, LocalNightFolder folder) {
        String name = "client-" + UUID.randomUUID();
        try (var requests = new FolderRequestLoop(folder, gateway, name)) {
            return follow(gateway, NightPlace.out(name), Optional.of(folder.toString()), requests.start());
        }
    }

    /** @param serving fails if this client can no longer serve the night's folder */
    private BatchSummary follow(
            GatewaySession gateway, NightPlace place, Optional<String> folder, CompletableFuture<?> serving) {
        CompletableFuture<Row> end = BackgroundThreads.supply(() -> submit(gateway, place, folder, false));
        CompletableFuture<?> either = CompletableFuture.anyOf(end, serving);
        for (int seen = 0; !BackgroundThreads.awaitAtMost(either, BETWEEN_LOOKS); ) {
            seen += showProgress(gateway, place, seen);
        }
        either.join();
        show(end.join().getList(1));
        return summaryIn(end.join());
    }

    private Row submit(GatewaySession gateway, NightPlace place, Optional<String> folder, boolean detach) {
        String queries = Json.write(batch.join().texts());
        String options = Json.write(terms.sentWith(id, folder, batch.join().unreadable()));
        return gateway.call("night", place.with(Map.of("queries", queries, "detach", detach, "options", options)))
                .get(0);
    }

    /** Returns how many more notes it has seen. */
    private int showProgress(GatewaySession gateway, NightPlace place, int notesSeen) {
        try {
            for (Row night : gateway.call("nights", place.with(Map.of("notes_seen", notesSeen, "id", id)))) {
                aliveNanos = System.nanoTime();
                id = night.getAs("id");
                List<String> notes = night.getList(night.fieldIndex("notes"));
                show(notes);
                progress.show(night.<Double>getAs("progress"), night.getAs("activity"));
                return notes.size();
            }
        } catch (CodedException unanswered) {
            // If it matters, the submission fails too.
        }
        return 0;
    }

    private void show(List<String> notes) {
        notes.stream().filter(notesShown::add).forEach(progress::note);
    }

    /** Submits until the night has ended or is refused for good, or until it has run nowhere for the whole of its patience. */
    private BatchSummary persist(Function<GatewaySession, BatchSummary> submission) {
        while (true) {
            try {
                return submission.apply(gateways.current());
            } catch (RuntimeException thrown) {
                CodedException failure = CodedException.in(thrown)
                        .orElseGet(() -> CodedFailure.of(thrown).exception());
                if (gateways.isEmbedded() && SessionFactory.hasRunOutOfMemory()) {
                    throw new CodedException(
                            ErrorCode.OUT_OF_MEMORY,
                            "The night ran out of memory. Run the same command again to go on.");
                } else if (gateways.isClosed()) {
                    throw new CodedException(
                            ErrorCode.CANCELLED,
                            "The night's client was interrupted. Run the same command again to go on.");
                } else if (!isPassing(failure)
                        || System.nanoTime() - aliveNanos > TimeUnit.SECONDS.toNanos(terms.patienceSeconds())) {
                    throw failure;
                }
            }
            BackgroundThreads.pause(BETWEEN_SUBMISSIONS);
        }
    }

    private static BatchSummary summaryIn(Row answer) {
        return Json.read(answer.getString(0), BatchSummary.class);
    }

    /** A reply that was damaged on its way says nothing of the night. */
    private static boolean isPassing(CodedException failure) {
        return failure.code() == ErrorCode.GATEWAY_UNAVAILABLE
                || failure.code() == ErrorCode.STORAGE_UNAVAILABLE
                || failure.code() == ErrorCode.FAILED
                        && failure.getCause() != null
                        && !GatewaySession.isAnswer(failure);
    }
}
