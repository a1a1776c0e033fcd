package hypercube.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import hypercube.cluster.local.LocalCluster;
import hypercube.gateway.client.SessionFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two gateways of a real cluster, and its three executors. */
@Tag("slow")
class GatewaysTest {
    private static final String ENDLESS = "SELECT sum(hash(id)) FROM range(1000000000000000)";

    /** Only a guard against hanging, on the slowest machine. */
    private static final Duration LIMIT = Duration.ofMinutes(5);

    @Test
    void executorsGoWhereTheQueriesAre(@TempDir Path folder) throws Exception {
        var terminal = new Terminal(folder);
        try {
            var cluster = terminal.json("cluster", "up", "--machines", "3", "--cores", "4", "--memory", "1g");
            List<String> urls =
                    LocalCluster.at(folder.resolve(".hypercube")).orElseThrow().gatewayUrls();
            SparkSession first = SessionFactory.remote(urls.get(0));
            SparkSession second = SessionFactory.remote(urls.get(1));

            queryUntil(List.of(second), () -> executors(second) == 3 && executors(first) == 0);
            queryUntil(List.of(first, second), () -> executors(first) * executors(second) == 2);
            queryUntil(List.of(first), () -> executors(first) == 3 && executors(second) == 0);

            var client = terminal.start("query", ENDLESS, "--connect", urls.get(0));
            await(() -> gateway(first).<Integer>getAs("running") == 1);
            client.process().destroyForcibly();
            await(() -> gateway(first).<Integer>getAs("running") == 0);

            var stranded = terminal.start("query", ENDLESS, "--connect", urls.get(0));
            await(() -> gateway(first).<Integer>getAs("running") == 1);
            // Gateways hear of each other five times a second.
            Thread.sleep(2000);
            kill(urls.get(0), cluster);
            stranded.process().destroyForcibly();
            // No query has asked for them.
            await(() -> executors(second) == 3);
        } finally {
            terminal.json("cluster", "down");
        }
    }

    /** Keeps each of the gateways busy, and checks every answer. */
    private static void queryUntil(List<SparkSession> busy, Callable<Boolean> condition) throws Exception {
        var done = new AtomicBoolean();
        ExecutorService threads = Executors.newCachedThreadPool();
        var clients = busy.stream()
                .map(session -> threads.submit(() -> {
                    do {
                        assertEquals(
                                4950,
                                session.sql("SELECT sum(id) FROM range(100)")
                                        .first()
                                        .getLong(0));
                    } while (!done.get());
                }))
                .toList();
        try {
            await(() -> condition.call() || clients.stream().anyMatch(Future::isDone));
        } finally {
            done.set(true);
            threads.shutdown();
        }
        for (Future<?> client : clients) {
            client.get();
        }
    }

    private static void kill(String url, JsonNode cluster) {
        for (JsonNode process : cluster.get("processes")) {
            if (process.get("role").asText().equals("gateway")
                    && url.contains(process.get("address").asText() + ":")) {
                ProcessHandle.of(process.get("pid").asLong()).orElseThrow().destroyForcibly();
            }
        }
    }

    private static int executors(SparkSession session) {
        return gateway(session).getAs("executors");
    }

    private static Row gateway(SparkSession session) {
        return SessionFactory.call(session, "CALL gateway()", Map.of()).get(0);
    }

    private static void await(Callable<Boolean> condition) throws Exception {
        for (var limit = Instant.now().plus(LIMIT); !condition.call(); Thread.sleep(50)) {
            assertTrue(Instant.now().isBefore(limit), "It never came to that");
        }
    }
}
