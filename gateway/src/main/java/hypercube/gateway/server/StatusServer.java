package hypercube.gateway.server;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import hypercube.gateway.GatewaySetting;
import hypercube.gateway.http.HttpAnswer;
import hypercube.gateway.http.SmallHttpServer;
import hypercube.gateway.query.ServerContext;
import hypercube.gateway.query.TrackedQuery;
import hypercube.gateway.sql.GatewayNights;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.spark.SparkConf;

/** Counts for supervisors and Prometheus. It shows no name, query or data, and changes nothing. */
final class StatusServer {
    private static final Duration LONGEST_REQUEST = Duration.ofSeconds(10);

    private StatusServer() {}

    /**
     * @param damage follows the first line of the answer, since the gateway still takes the calls that mend the store
     * @param notReady why the gateway cannot serve now; empty if it can
     */
    static void start(
            ServerContext serverContext, StoreMetrics store, StoreDamage damage, Supplier<Optional<String>> notReady)
            throws IOException {
        SparkConf conf = serverContext.conf();
        var address = new InetSocketAddress(GatewaySetting.HOST.text(conf), GatewaySetting.HTTP_PORT.count(conf));
        SmallHttpServer.Handler pages = request -> switch (request.path()) {
            case "/ready" ->
                notReady.get()
                        .map(why -> page(HTTP_UNAVAILABLE, why + "\n"))
                        .orElse(page(
                                HTTP_OK,
                                (serverContext.leadership().isActive() ? "ready\n" : "ready to take over\n")
                                        + damage.notice()));
            case "/metrics" ->
                page(HTTP_OK, metrics(serverContext) + gauges(GatewayNights.gauges()) + gauges(store.gauges()));
            case "/layout" ->
                page(
                        HTTP_OK,
                        serverContext
                                        .layoutFollower()
                                        .status()
                                        .map(layout -> "layout of version %d, %d bytes"
                                                .formatted(layout.version(), layout.bytes()))
                                        .orElse("")
                                + "\n");
            default -> HttpAnswer.empty(HTTP_NOT_FOUND);
        };
        new SmallHttpServer(address, LONGEST_REQUEST, Optional.empty(), pages).start();
    }

    private static HttpAnswer page(int status, String text) {
        return new HttpAnswer.Text(status, "text/plain; version=0.0.4", text);
    }

    private static String metrics(ServerContext serverContext) {
        return serverContext.totals().prometheus()
                + gauge("queries_running", serverContext.queries().count(TrackedQuery.State.RUNNING))
                + gauge("queries_queued", serverContext.queries().count(TrackedQuery.State.QUEUED))
                + gauge("active", serverContext.leadership().isActive() ? 1 : 0)
                + gauge("executors", serverContext.workers().held())
                + gauge("machines", serverContext.workers().machines())
                + gauge(
                        "heap_bytes",
                        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed());
    }

    private static String gauges(Map<String, Long> values) {
        return values.keySet().stream()
                .sorted()
                .map(name -> gauge(name, values.get(name)))
                .collect(Collectors.joining());
    }

    private static String gauge(String name, long value) {
        return "# TYPE hypercube_%1$s gauge\nhypercube_%1$s %2$s\n".formatted(name, value);
    }
}
