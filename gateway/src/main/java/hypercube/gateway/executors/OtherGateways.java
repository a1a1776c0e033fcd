package hypercube.gateway.executors;

import hypercube.gateway.Json;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The other gateways, as they last answered. Asking never waits, so a frozen one holds nobody up. */
final class OtherGateways {
    private static final Duration PATIENCE = Duration.ofSeconds(4);

    private record LastDemand(ExecutorDemand demand, long nanos) {}

    private final String self;
    private final List<URI> addresses;
    private final HttpClient http = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();
    private final Set<URI> asked = ConcurrentHashMap.newKeySet();
    private final Map<URI, LastDemand> heard = new ConcurrentHashMap<>();

    /** @param addresses as host:port; this gateway's own may be among them */
    OtherGateways(String self, List<String> addresses) {
        this.self = self;
        this.addresses = addresses.stream()
                .map(address -> URI.create("http://" + address + "/demand"))
                .toList();
    }

    void ask() {
        addresses.stream()
                .filter(asked::add)
                .forEach(address -> http.sendAsync(
                                HttpRequest.newBuilder(address)
                                        .timeout(PATIENCE)
                                        .build(),
                                HttpResponse.BodyHandlers.ofString())
                        .thenAccept(reply -> heard.put(
                                address,
                                new LastDemand(Json.read(reply.body(), ExecutorDemand.class), System.nanoTime())))
                        .whenComplete((done, failure) -> {
                            if (failure != null) {
                                heard.remove(address);
                            }
                            asked.remove(address);
                        }));
    }

    /** Those that have answered lately. */
    List<ExecutorDemand> answering() {
        return heardLately().filter(demand -> !demand.name().equals(self)).toList();
    }

    /** Whether this gateway is listed before all others that answer. */
    boolean isFirst() {
        return heardLately().limit(1).anyMatch(demand -> demand.name().equals(self));
    }

    private Stream<ExecutorDemand> heardLately() {
        return addresses.stream()
                .map(heard::get)
                .filter(last -> last != null && System.nanoTime() - last.nanos() < PATIENCE.toNanos())
                .map(LastDemand::demand);
    }
}
