package hypercube.cli;

import static java.util.concurrent.TimeUnit.SECONDS;

import hypercube.cli.client.FailoverSession;
import hypercube.cli.client.GatewayUrl;
import hypercube.cli.client.ProgressWatcher;
import hypercube.cli.terminal.ProgressLine;
import hypercube.cluster.local.LocalCluster;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.client.SessionFactory;
import java.nio.file.Files;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A command that works through a gateway: a remote one, one of the cluster in --home, or else an embedded one. */
abstract class ClientCommand extends Subcommand {
    private static final int FAREWELL_SECONDS = 2;
    private static final String OUT_OF_MEMORY = "hypercube: This process has run out of memory. Give it a larger heap "
            + "(HYPERCUBE_JAVA_OPTIONS=-Xmx...), or give a night fewer queries at once (--parallel).";

    /** No gateway is contacted or started until the command first asks for one. */
    abstract void run(Console console, FailoverSession gateways, ProgressWatcher watcher) throws Exception;

    @Override
    final void run(Console console) throws Exception {
        var gateways = gateways(console.progress());
        var watcher = new ProgressWatcher(console.progress());
        var ended = new CompletableFuture<Void>();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            if (gateways.isEmbedded() && SessionFactory.hasRunOutOfMemory()) {
                console.note(OUT_OF_MEMORY);
            }
            if (watcher.cancel()) {
                awaitBriefly(ended);
            }
            awaitBriefly(CompletableFuture.allOf(gateways.close(), ended));
        }));
        try {
            run(console, gateways, watcher);
        } finally {
            ended.complete(null);
        }
    }

    private FailoverSession gateways(ProgressLine progress) {
        if (connect != null) {
            var token = Optional.ofNullable(System.getenv("HYPERCUBE_TOKEN"))
                    .map(String::strip)
                    .filter(text -> !text.isEmpty());
            var urls = GatewayUrl.parseAll(connect).stream()
                    .map(url -> token.map(url::withToken).orElse(url))
                    .toList();
            return FailoverSession.remote(urls, progress);
        }
        if (Files.exists(home) && !Files.isDirectory(home)) {
            throw new CodedException(ErrorCode.BAD_OPTION, "--home must be a folder, and " + home + " is a file.");
        }
        return LocalCluster.at(home)
                .map(cluster ->
                        FailoverSession.local(GatewayUrl.parseAll(String.join(",", cluster.gatewayUrls())), progress))
                .orElseGet(() -> FailoverSession.embedded(home, progress));
    }

    private static void awaitBriefly(CompletableFuture<Void> end) {
        end.exceptionally(failed -> null)
                .completeOnTimeout(null, FAREWELL_SECONDS, SECONDS)
                .join();
    }
}
