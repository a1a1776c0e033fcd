package hypercube.gateway.quarantine;

import hypercube.gateway.Json;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/**
 * Asks the supervisor of another gateway what that gateway's crashes say about a query. A client can fail over in
 * milliseconds, so the question is put after the query has arrived, and no answer is cached.
 *
 * <p>A machine that has fallen silent is not waited for again until it has answered in the background.
 */
public final class SupervisorClient {
    public static final String PASSWORD_HEADER = "Hypercube-Password";
    public static final String PATH = "quarantine/";

    private final HttpClient http;
    private final String address;
    private final String password;
    private final Duration timeout;
    private volatile boolean silent;

    SupervisorClient(HttpClient http, String address, String password, Duration timeout) {
        this.http = http;
        this.address = address;
        this.password = password;
        this.timeout = timeout;
    }

    /** Empty also if the supervisor does not answer: a lost machine must hold up no query. */
    CompletableFuture<Optional<QuarantineEntry>> find(String fingerprint) {
        return silent ? CompletableFuture.completedFuture(Optional.empty()) : ask(fingerprint);
    }

    /** Learns whether the machine is silent, so that queries seldom have to find that out by waiting. */
    void ping() {
        ask("").join();
    }

    private CompletableFuture<Optional<QuarantineEntry>> ask(String fingerprint) {
        var request = HttpRequest.newBuilder(URI.create("http://" + address + "/" + PATH + fingerprint))
                .header(PASSWORD_HEADER, password)
                .timeout(timeout)
                .build();
        return http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
                .orTimeout(2 * timeout.toMillis(), TimeUnit.MILLISECONDS)
                .whenComplete((reply, failure) ->
                        setSilent(failure != null && failure.getCause() instanceof HttpTimeoutException))
                .thenApply(reply -> Optional.ofNullable(Json.read(reply.body(), QuarantineEntry.class)))
                .exceptionally(unanswered -> Optional.empty());
    }

    private void setSilent(boolean now) {
        if (now && !silent) {
            LoggerFactory.getLogger(SupervisorClient.class)
                    .warn("The supervisor at {} is silent, so what it has quarantined may run here", address);
        }
        silent = now;
    }
}
