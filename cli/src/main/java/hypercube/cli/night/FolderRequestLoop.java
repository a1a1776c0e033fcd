package hypercube.cli.night;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import hypercube.cli.client.BackgroundThreads;
import hypercube.cli.client.GatewaySession;
import hypercube.gateway.Json;
import hypercube.gateway.night.FolderRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Fetches a night's requests from its gateway, has them carried out side by side, and takes the replies back. */
final class FolderRequestLoop {
    private static final int AT_ONCE = 16;

    /** Each call costs the gateway some milliseconds, so requests and replies travel in groups. */
    private static final Duration GATHERING = Duration.ofMillis(100);

    private static final Duration IDLE_WAIT = Duration.ofMillis(500);

    private final LocalNightFolder folder;
    private final GatewaySession gateway;
    private final List<CompletableFuture<FolderRequest.Reply>> inHand = new ArrayList<>();

    FolderRequestLoop(LocalNightFolder folder, GatewaySession gateway) {
        this.folder = folder;
        this.gateway = gateway;
    }

    /** Returns or throws only when nothing is being written any more, so that the next gateway finds the folder at rest. */
    void runUntil(CompletableFuture<?> end) {
        var threads = Executors.newFixedThreadPool(
                AT_ONCE, new ThreadFactoryBuilder().setDaemon(true).build());
        try {
            while (!end.isDone()) {
                List<FolderRequest> requests = exchange();
                requests.forEach(request ->
                        inHand.add(CompletableFuture.supplyAsync(() -> folder.carryOut(request, gateway), threads)));
                if (requests.stream().anyMatch(request -> request.action() == FolderRequest.Action.PUBLISH)) {
                    BackgroundThreads.pause(GATHERING);
                } else {
                    allInHand()
                            .completeOnTimeout(null, GATHERING.toMillis(), TimeUnit.MILLISECONDS)
                            .join();
                }
            }
        } finally {
            allInHand().join();
            threads.shutdown();
        }
    }

    private List<FolderRequest> exchange() {
        var done = inHand.stream().filter(CompletableFuture::isDone).toList();
        inHand.removeAll(done);
        String replies = Json.write(done.stream().map(CompletableFuture::join).toList());
        long waitMillis = inHand.isEmpty() ? IDLE_WAIT.toMillis() : 0;
        return gateway.call("serve_night", Map.of("replies", replies, "wait_millis", waitMillis)).stream()
                .map(row -> new FolderRequest(
                        row.<Long>getAs("number"),
                        FolderRequest.Action.valueOf(row.getAs("action")),
                        row.getAs("name"),
                        List.of(Json.read(row.<String>getAs("sources"), String[].class)),
                        row.getAs("text"),
                        row.getAs("parquet")))
                .toList();
    }

    private CompletableFuture<Void> allInHand() {
        return CompletableFuture.allOf(inHand.toArray(CompletableFuture[]::new));
    }
}
