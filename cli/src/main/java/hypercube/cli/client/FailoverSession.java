package hypercube.cli.client;

import hypercube.cli.terminal.ProgressLine;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.BackgroundThreads;
import hypercube.gateway.Restarts;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** A session that outlives its gateway: when one is lost it goes on at another, set up in the same way. */
public final class FailoverSession {
    private static final int MOST_LOSSES = 3;

    private enum Connection {
        THIS_PROCESS,
        THIS_MACHINE,
        ELSEWHERE
    }

    private final Connection place;
    private final List<GatewayUrl> urls;
    private final Supplier<GatewaySession> opener;
    private final ProgressLine progress;
    private final List<Consumer<GatewaySession>> setUp = new CopyOnWriteArrayList<>();
    private CompletableFuture<GatewaySession> current;
    private boolean closed;

    private FailoverSession(
            Connection place, List<GatewayUrl> urls, Supplier<GatewaySession> opener, ProgressLine progress) {
        this.place = place;
        this.urls = urls;
        this.opener = opener;
        this.progress = progress;
    }

    public static FailoverSession embedded(Path home, ProgressLine progress) {
        return new FailoverSession(Connection.THIS_PROCESS, List.of(), () -> GatewaySession.embedded(home), progress);
    }

    public static FailoverSession remote(List<GatewayUrl> urls, ProgressLine progress) {
        return new FailoverSession(Connection.ELSEWHERE, urls, new GatewayFinder(urls), progress);
    }

    /** A session on the gateways of a cluster that {@code cluster up} started. */
    public static FailoverSession local(List<GatewayUrl> urls, ProgressLine progress) {
        return new FailoverSession(Connection.THIS_MACHINE, urls, new GatewayFinder(urls), progress);
    }

    public boolean isEmbedded() {
        return place == Connection.THIS_PROCESS;
    }

    boolean seeLocalFiles() {
        return place != Connection.ELSEWHERE;
    }

    ProgressLine progress() {
        return progress;
    }

    /** A gateway that is not known to be lost. Threads that ask at once share one search, and its failure. */
    public GatewaySession current() {
        return search().join();
    }

    /** Runs work that is safe to repeat, again at another gateway if this one is lost meanwhile. */
    public <T> T withFailover(Function<GatewaySession, T> work) {
        for (int losses = 0; ; losses++) {
            var gateway = current();
            try {
                return work.apply(gateway);
            } catch (RuntimeException failed) {
                if (!gateway.isLost() || losses == MOST_LOSSES) {
                    throw failed;
                }
            }
        }
    }

    /** Runs a query at one gateway. If workers are lost under it, it runs again there, on the same version. */
    public <T> T withRestarts(String sql, Function<QueryRequest, T> run) {
        var latest = new AtomicReference<QueryRequest>();
        return Restarts.afterLosses(
                progress::note,
                () -> run.apply(latest.updateAndGet(earlier -> earlier == null
                        ? QueryRequest.of(sql)
                        : QueryRequest.of(sql).with("after", earlier.id()))));
    }

    /** Changes the session now, and every session that replaces it. */
    public void prepare(Consumer<GatewaySession> change) {
        withFailover(gateway -> {
            change.accept(gateway);
            return null;
        });
        setUp.add(change);
    }

    public void set(String setting, Object value) {
        prepare(gateway -> gateway.execute("SET %s=`%s`".formatted(setting, value), Map.of()));
    }

    public void readVersion(long version) {
        set("spark.hypercube.version", version);
    }

    /** Ends this session, with whatever it is running. */
    public synchronized CompletableFuture<Void> close() {
        closed = true;
        return current == null
                ? CompletableFuture.completedFuture(null)
                : current.thenCompose(gateway -> gateway.giveUp("the client was stopped"));
    }

    public synchronized boolean isClosed() {
        return closed;
    }

    private synchronized CompletableFuture<GatewaySession> search() {
        if (closed) {
            throw new CodedException(ErrorCode.CANCELLED, "Interrupted.");
        } else if (current == null || current.isCompletedExceptionally()) {
            current = BackgroundThreads.supply(this::open);
        } else if (current.isDone() && current.join().isLost()) {
            progress.note("Lost the gateway " + current.join().name() + "; looking for another.");
            current = BackgroundThreads.supply(this::open);
        }
        return current;
    }

    private GatewaySession open() {
        var gateway = opener.get();
        try {
            setUp.forEach(change -> change.accept(gateway));
        } catch (RuntimeException failed) {
            if (!gateway.isLost()) {
                gateway.giveUp("its session could not be set up");
                throw failed;
            }
        }
        return gateway;
    }
}
