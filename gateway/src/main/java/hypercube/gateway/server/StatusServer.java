package hypercube.gateway.server;

import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import com.sun.net.httpserver.HttpServer;
import hypercube.gateway.GatewaySetting;
import hypercube.gateway.Json;
import hypercube.gateway.executors.ExecutorDemand;
import hypercube.gateway.query.ServerContext;
import hypercube.gateway.query.TrackedQuery;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.apache.spark.SparkConf;

/** Counts for supervisors, Prometheus and the other gateways. It shows no name, query or data, and changes nothing. */
final class StatusServer {
    private record Page(int status, String text) {}

    private StatusServer() {}

    /** @param notReady why the gateway cannot serve now; empty if it can */
    static void start(ServerContext serverContext, Supplier<ExecutorDemand> demand, Supplier<Optional<String>> notReady)
            throws IOException {
        SparkConf conf = serverContext.conf();
        var http = HttpServer.create(
                new InetSocketAddress(GatewaySetting.HOST.text(conf), GatewaySetting.HTTP_PORT.count(conf)), 0);
        serve(
                http,
                "/ready",
                () -> notReady.get()
                        .map(why -> new Page(HTTP_UNAVAILABLE, why + "\n"))
                        .orElse(new Page(HTTP_OK, "ready\n")));
        serve(http, "/metrics", () -> new Page(HTTP_OK, metrics(serverContext)));
        serve(http, "/demand", () -> new Page(HTTP_OK, Json.write(demand.get())));
        http.setExecutor(Executors.newCachedThreadPool());
        http.start();
    }

    private static void serve(HttpServer http, String path, Supplier<Page> pages) {
        http.createContext(path, exchange -> {
            try (exchange) {
                Page page = pages.get();
                byte[] body = page.text().getBytes(StandardCharsets.UTF_8);
                exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4");
                exchange.sendResponseHeaders(page.status(), body.length);
                exchange.getResponseBody().write(body);
            }
        });
    }

    private static String metrics(ServerContext serverContext) {
        return serverContext.totals().prometheus()
                + gauge("queries_running", serverContext.queries().count(TrackedQuery.State.RUNNING))
                + gauge("queries_queued", serverContext.queries().count(TrackedQuery.State.QUEUED))
                + gauge("executors", serverContext.workers().held())
                + gauge("machines", serverContext.workers().machines())
                + gauge(
                        "heap_bytes",
                        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed());
    }

    private static String gauge(String name, long value) {
        return "# TYPE hypercube_%1$s gauge\nhypercube_%1$s %2$s\n".formatted(name, value);
    }
}
