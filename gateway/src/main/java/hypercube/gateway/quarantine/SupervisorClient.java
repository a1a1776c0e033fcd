package hypercube.gateway.quarantine;

import hypercube.gateway.Json;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/**
 * Asks the supervisor of another gateway what that gateway's crashes say about a query. A client can fail over in
 * milliseconds, so the question is put after the query has arrived.
 *
 * <p>A machine that has fallen silent is not waited for again until it has answered in the background. Meanwhile
 * its entries are taken from its last report, so that they outlive the machine.
 */
public final class SupervisorClient {
    public static final String PATH = "quarantine/";

    private final HttpClient http;
    private final String address;
    private final Duration timeout;
    private final Map<String, QuarantineEntry> lastEntries = new ConcurrentHashMap<>();
    private volatile long lastReportNanos = System.nanoTime();
    private volatile boolean silent;

    /** @param address with its scheme, host and port */
    SupervisorClient(HttpClient http, String address, Duration timeout) {
        this.http = http;
        this.address = address;
        this.timeout = timeout;
    }

    CompletableFuture<Optional<QuarantineEntry>> find(String fingerprint) {
        return askUnlessSilent("GET", fingerprint).thenApply(answer -> {
            answer.ifPresent(report -> lastEntries.compute(
                    fingerprint, (same, old) -> report.entries().get(fingerprint)));
            return answer.isPresent()
                    ? answer.map(report -> report.entries().get(fingerprint))
                    : Optional.ofNullable(lastEntries.get(fingerprint))
                            .map(entry -> entry.olderBy(Duration.ofNanos(System.nanoTime() - lastReportNanos)));
        });
    }

    /** Has the supervisor forget that the query is a suspect. If it does not hear, the query gets another trial. */
    void acquit(String fingerprint) {
        askUnlessSilent("POST", fingerprint).join();
        lastEntries.remove(fingerprint);
    }

    boolean gatewayIsReady() {
        return askUnlessSilent("GET", "")
                .join()
                .filter(SupervisorReport::gatewayIsReady)
                .isPresent();
    }

    /** Copies all entries, and learns whether the machine is silent, so that queries seldom have to find that out by waiting. */
    void ping() {
        ask("GET", "").join().ifPresent(report -> {
            lastReportNanos = System.nanoTime();
            lastEntries.putAll(report.entries());
            lastEntries.keySet().retainAll(report.entries().keySet());
        });
    }

    private CompletableFuture<Optional<SupervisorReport>> askUnlessSilent(String method, String fingerprint) {
        return silent ? CompletableFuture.completedFuture(Optional.empty()) : ask(method, fingerprint);
    }

    private CompletableFuture<Optional<SupervisorReport>> ask(String method, String fingerprint) {
        var request = HttpRequest.newBuilder(URI.create(address + "/" + PATH + fingerprint))
                .method(method, HttpRequest.BodyPublishers.noBody())
                .timeout(timeout)
                .build();
        return http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
                .orTimeout(2 * timeout.toMillis(), TimeUnit.MILLISECONDS)
                .whenComplete((reply, failure) ->
                        setSilent(failure != null && failure.getCause() instanceof HttpTimeoutException))
                .thenApply(reply -> Optional.ofNullable(Json.read(reply.body(), SupervisorReport.class)))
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
