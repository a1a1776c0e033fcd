package hypercube.cli.night;

import hypercube.cli.client.BackgroundThreads;
import hypercube.cli.client.FailoverSession;
import hypercube.cli.client.GatewaySession;
import hypercube.cli.client.LocalResultFolder;
import hypercube.cli.client.ResultDestination;
import hypercube.cli.terminal.ProgressLine;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.Json;
import hypercube.spark.night.BatchError;
import hypercube.spark.night.BatchSummary;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.spark.sql.Row;

/**
 * A night as the gateway's procedure takes it. The gateway runs it; this client only waits, shows its progress, and keeps its
 * folder if that is on this machine. When the gateway is lost, the same request goes to the next.
 *
 * @param queries as {@link QueryFiles} gives them
 * @param options further arguments of the procedure
 * @param patience how long the gateways may refuse a night that has begun
 */
public record NightRequest(String queries, ResultDestination out, Map<String, ?> options, Duration patience) {
    private static final Duration BETWEEN_TRIES = Duration.ofMillis(500);
    private static final BatchError INTERRUPTED =
            new BatchError(ErrorCode.CANCELLED, "The night was interrupted. Run the same command again to go on.");

    /** Returns once the cluster has accepted the night. */
    public void detach(FailoverSession gateways) {
        var arguments = arguments();
        arguments.put("detach", true);
        gateways.withFailover(gateway -> gateway.call("night", arguments));
    }

    /** Throws if the night cannot begin, or cannot be heard of any more. Otherwise the summary says how it ended. */
    public BatchSummary run(FailoverSession gateways, ProgressLine line) throws IOException {
        BatchSummary summary;
        if (out instanceof LocalResultFolder local) {
            try (var folder = new LocalNightFolder(local)) {
                summary = persist(gateways, line, Optional.of(folder));
            }
        } else {
            summary = persist(gateways, line, Optional.empty());
        }
        Optional.ofNullable(summary.deadlineEpochMillis())
                .map(deadline -> new FinishTimeForecast(Instant.now(), Optional.of(Instant.ofEpochMilli(deadline))))
                .ifPresent(end -> line.note("Ended at " + end.text() + "."));
        return summary;
    }

    private BatchSummary persist(FailoverSession gateways, ProgressLine line, Optional<LocalNightFolder> folder) {
        var arguments = arguments();
        Instant giveUp = null;
        while (true) {
            var progress = new NightProgress(line);
            GatewaySession gateway = null;
            try {
                gateway = gateways.current();
                return attend(gateway, arguments, progress, folder);
            } catch (RuntimeException thrown) {
                var failure = CodedFailure.of(thrown);
                if (progress.hasBegun() || giveUp == null && gateway != null && gateway.isLost()) {
                    giveUp = Instant.now().plus(patience);
                }
                if (gateways.isClosed()
                        || !failure.passing()
                        || giveUp == null
                        || Instant.now().isAfter(giveUp)) {
                    var why = gateways.isClosed() ? INTERRUPTED : new BatchError(failure.code(), failure.message());
                    return folder.flatMap(kept -> kept.finish(why)).orElseThrow(why::exception);
                }
                BackgroundThreads.pause(
                        gateway != null && gateway.isLost() && progress.hasBegun() ? Duration.ZERO : BETWEEN_TRIES);
            }
        }
    }

    /** The night lasts as long as the call does, unless it was detached. */
    private BatchSummary attend(
            GatewaySession gateway,
            Map<String, Object> arguments,
            NightProgress progress,
            Optional<LocalNightFolder> folder) {
        CompletableFuture<Row> answer =
                BackgroundThreads.supply(() -> gateway.call("night", arguments).get(0));
        BackgroundThreads.run(() -> progress.followUntil(
                answer, gateway, Optional.of(out.toString()).filter(url -> folder.isEmpty())));
        var serving = BackgroundThreads.run(
                () -> folder.ifPresent(kept -> new FolderRequestLoop(kept, gateway).runUntil(answer)));
        serving.exceptionally(failure -> {
            answer.completeExceptionally(failure);
            return null;
        });
        try {
            Row ended = answer.join();
            progress.end(ended.getList(ended.fieldIndex("notes")));
            return Json.read(ended.<String>getAs("night"), BatchSummary.class);
        } catch (RuntimeException failed) {
            serving.exceptionally(alike -> null).join();
            throw failed;
        }
    }

    /** The id stays the same at every gateway, which so knows that it is taking the night over. */
    private Map<String, Object> arguments() {
        var arguments = new HashMap<String, Object>(options);
        arguments.put("queries", queries);
        arguments.put("id", UUID.randomUUID().toString());
        arguments.put("patience_seconds", (int) patience.toSeconds());
        arguments.put("on_client", out instanceof LocalResultFolder);
        arguments.put(
                "out",
                out instanceof LocalResultFolder local
                        ? local.path().toAbsolutePath().normalize().toString()
                        : out.toString());
        return arguments;
    }
}
