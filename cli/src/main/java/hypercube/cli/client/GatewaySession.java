package hypercube.cli.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.node.ObjectNode;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.Json;
import hypercube.gateway.client.SessionFactory;
import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/**
 * One session on one gateway, embedded or remote, which any number of threads may share.
 *
 * <p>A frozen gateway keeps its sockets open, and a query may rightly take hours, so no time-out on a call can tell
 * the two apart. A heartbeat can: once it goes unanswered, or the gateway answers that it is cut off, the gateway is
 * <em>lost</em> for good, and every call that waits for it fails.
 */
public final class GatewaySession {
    /** The whole cluster's size, how many of its executors this gateway holds, and whether it reaches the cluster. */
    public record ClusterSize(int machines, int cores, int executors, boolean ready) {}

    private static final Duration HEARTBEAT = Duration.ofSeconds(1);
    private static final Duration LONGEST_SILENCE = Duration.ofSeconds(8);

    private final String name;
    private final SparkSession session;
    private final Set<CompletableFuture<?>> awaited = ConcurrentHashMap.newKeySet();
    private volatile CodedException loss;

    private GatewaySession(String name, SparkSession session) {
        this.name = name;
        this.session = session;
    }

    static GatewaySession embedded(Path home) {
        return new GatewaySession("embedded", SessionFactory.embedded(home));
    }

    /** Makes no contact yet. */
    static GatewaySession remote(GatewayUrl url) {
        return new GatewaySession(url.address(), SessionFactory.remote(url.text()));
    }

    public String name() {
        return name;
    }

    public ClusterSize capacity() {
        Row row = call("gateway", Map.of()).get(0);
        return new ClusterSize(
                row.<Integer>getAs("machines"),
                row.<Integer>getAs("cores"),
                row.<Integer>getAs("executors"),
                row.<Boolean>getAs("ready"));
    }

    /** The report of a query that has ended, well or not. */
    public ObjectNode report(String id) {
        return Json.read(call("report", Map.of("id", id)).get(0).getAs("report"), ObjectNode.class);
    }

    /** Calls one of the gateway's procedures with named arguments, in one round trip. */
    public List<Row> call(String procedure, Map<String, ?> arguments) {
        var names = arguments.keySet().stream().map(key -> key + " => :" + key).collect(joining(", "));
        return execute("CALL %s(%s)".formatted(procedure, names), arguments);
    }

    /** Empty if there is no answer in time. The gateway may then still be working on the call. */
    public Optional<List<Row>> callWithin(Duration wait, String procedure, Map<String, ?> arguments) {
        try {
            return BackgroundThreads.supply(() -> Optional.of(call(procedure, arguments)))
                    .completeOnTimeout(Optional.empty(), wait.toMillis(), MILLISECONDS)
                    .join();
        } catch (CompletionException failed) {
            throw failed.getCause() instanceof CodedException coded ? coded : failed;
        }
    }

    public List<Row> execute(String sql, Map<String, ?> parameters) {
        return unlessLost(() -> SessionFactory.call(session, sql, Map.copyOf(parameters)));
    }

    /** Runs any statement, and hands over its result with the schema. */
    public <T> T withResultOf(String sql, Function<Dataset<Row>, T> reader) {
        return unlessLost(() -> SessionFactory.read(session, sql, reader));
    }

    /** Interrupts every statement of a remote session. An embedded one has only Spark jobs to stop. */
    public void cancelAll() {
        if (session instanceof org.apache.spark.sql.classic.SparkSession embedded) {
            embedded.sparkContext().cancelAllJobs();
        } else {
            BackgroundThreads.run(session::interruptAll);
        }
    }

    /**
     * Whether a request's failure is the gateway's own coded answer to it. Any other failure, such as a broken connection,
     * a damaged reply or an interruption, says nothing about what became of the request.
     */
    public static boolean isAnswer(RuntimeException failed) {
        return failed.getCause() != null
                && CodedFailure.statedBy(failed.getCause()).isPresent();
    }

    public boolean isLost() {
        return loss != null;
    }

    void startHeartbeat() {
        BackgroundThreads.run(() -> {
            while (!isLost()) {
                BackgroundThreads.pause(HEARTBEAT);
                BackgroundThreads.supply(this::capacity)
                        .orTimeout(LONGEST_SILENCE.toMillis(), MILLISECONDS)
                        .exceptionally(silence -> {
                            giveUp("it did not answer a heartbeat within " + LONGEST_SILENCE.toSeconds() + " s");
                            return null;
                        })
                        .join();
            }
        });
    }

    /** Closing the session stops whatever it still runs, should the gateway be there to hear it. */
    synchronized CompletableFuture<Void> giveUp(String reason) {
        if (isLost()) {
            return CompletableFuture.completedFuture(null);
        }
        loss = new CodedException(ErrorCode.GATEWAY_UNAVAILABLE, "Lost the gateway " + name + ": " + reason);
        awaited.forEach(reply -> reply.completeExceptionally(loss));
        return BackgroundThreads.run(session::stop);
    }

    private <T> T unlessLost(Supplier<T> request) {
        if (isLost()) {
            throw loss;
        }
        var reply = BackgroundThreads.supply(request);
        awaited.add(reply);
        try {
            if (isLost()) {
                throw loss;
            }
            return reply.join();
        } catch (CompletionException failed) {
            var failure = CodedFailure.of(failed.getCause());
            if (failure.code() == ErrorCode.GATEWAY_UNAVAILABLE) {
                giveUp(failure.message());
                throw loss;
            }
            throw failure.exception(failed.getCause());
        } finally {
            awaited.remove(reply);
        }
    }
}
