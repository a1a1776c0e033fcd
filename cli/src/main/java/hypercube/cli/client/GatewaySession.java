package hypercube.cli.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.node.ObjectNode;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.BackgroundThreads;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.Json;
import hypercube.gateway.client.SessionFactory;
import hypercube.gateway.sql.RequestKeys;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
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
    /**
     * The whole cluster's size, how many executors the active gateway holds, and whether it reaches the cluster.
     *
     * @param forwarded whether the session goes through a standby
     */
    public record ClusterSize(int machines, int cores, int executors, boolean ready, boolean forwarded) {}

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
                row.<Boolean>getAs("ready"),
                row.<Boolean>getAs("forwarded"));
    }

    /** The report of a query that has ended, well or not. */
    public ObjectNode report(String id) {
        return Json.read(call("report", Map.of("id", id)).get(0).getAs("report"), ObjectNode.class);
    }

    /** Calls one of the gateway's procedures with named arguments, in one round trip. */
    public List<Row> call(String procedure, Map<String, ?> arguments) {
        return unlessLost(() -> SessionFactory.callProcedure(session, procedure, Map.copyOf(arguments)));
    }

    public List<Row> execute(String sql, Map<String, ?> parameters) {
        return unlessLost(() -> SessionFactory.call(session, sql, Map.copyOf(parameters)));
    }

    /** Unlike a SET statement, this takes any text as it is. */
    public void configure(String setting, String value) {
        unlessLost(() -> {
            session.conf().set(setting, value);
            return null;
        });
    }

    /** Runs any statement, and hands over its result with the schema. */
    public <T> T withResultOf(String sql, Function<Dataset<Row>, T> reader) {
        return unlessLost(() -> SessionFactory.read(session, sql, reader));
    }

    /** The same, and a change or a load that names no key gets this one. */
    public <T> T withResultOf(String sql, String key, Function<Dataset<Row>, T> reader) {
        return unlessLost(() -> {
            session.addTag(RequestKeys.TAG + key);
            try {
                return SessionFactory.read(session, sql, reader);
            } finally {
                session.removeTag(RequestKeys.TAG + key);
            }
        });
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

    /** @param isStillActive asked when a heartbeat is overdue. If it says yes, the heartbeat gets as long again */
    void startHeartbeat(Supplier<CompletableFuture<Boolean>> isStillActive) {
        BackgroundThreads.run(() -> {
            while (!isLost()) {
                BackgroundThreads.pause(HEARTBEAT);
                CompletableFuture<Boolean> beat =
                        BackgroundThreads.supply(this::capacity).handle((size, failure) -> failure == null);
                boolean answered = isAnsweredInTime(beat);
                if (!beat.isDone()) {
                    answered = beat.applyToEither(isStillActive.get(), first -> first)
                                    .join()
                            && isAnsweredInTime(beat);
                }
                if (!answered && !beat.getNow(false)) {
                    giveUp("it did not answer a heartbeat within " + LONGEST_SILENCE.toSeconds() + " s");
                }
            }
        });
    }

    private static boolean isAnsweredInTime(CompletableFuture<Boolean> beat) {
        return beat.copy()
                .completeOnTimeout(false, LONGEST_SILENCE.toMillis(), MILLISECONDS)
                .join();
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
            var failure = session instanceof org.apache.spark.sql.classic.SparkSession embedded
                    ? CodedFailure.of(failed.getCause(), embedded.sparkContext())
                    : CodedFailure.of(failed.getCause());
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
