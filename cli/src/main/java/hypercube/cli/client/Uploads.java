package hypercube.cli.client;

import hypercube.cli.client.LoadSourceArgument.Located;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.BackgroundThreads;
import hypercube.gateway.CodedFailure;
import hypercube.store.input.FileListing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;

/** The folders that one request uploads. They take room in the store, so they are released as soon as it has ended. */
final class Uploads {
    /** The request's answer must not wait for a gateway that has gone. The gateway's sweep removes what is left. */
    private static final Duration LONGEST_RELEASE = Duration.ofSeconds(30);

    private final FailoverSession gateways;
    private final List<String> folders = new ArrayList<>();

    private Uploads(FailoverSession gateways) {
        this.gateways = gateways;
    }

    /** Runs a request on its sources. If its outcome is unknown they stay, since a gateway may still be reading them. */
    static <T> T during(
            List<LoadSourceArgument> sources, FailoverSession gateways, Function<List<Located>, T> request) {
        var uploads = new Uploads(gateways);
        try {
            return request.apply(LoadSourceArgument.locate(sources, gateways, uploads));
        } catch (RuntimeException failure) {
            if (CodedFailure.of(failure).code() == ErrorCode.OUTCOME_UNKNOWN) {
                uploads.folders.clear();
            }
            throw failure;
        } finally {
            uploads.release();
        }
    }

    /** Returns the URL of the copy. Each gateway that is tried gets a folder of its own. */
    String send(FileListing listing) {
        return gateways.withFailover(gateway -> {
            String folder = UUID.randomUUID().toString();
            folders.add(folder);
            return FileUpload.of(listing, folder, gateway, gateways.progress());
        });
    }

    private void release() {
        Runnable all = () -> folders.forEach(
                folder -> gateways.withFailover(gateway -> gateway.call("release", Map.of("id", folder))));
        if (!folders.isEmpty()) {
            BackgroundThreads.awaitAtMost(BackgroundThreads.run(all), LONGEST_RELEASE);
        }
    }
}
