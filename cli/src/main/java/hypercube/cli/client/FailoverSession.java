package hypercube.cli.client;

import hypercube.cli.terminal.ProgressLine;
import hypercube.gateway.CodedFailure;
import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** A session that outlives its gateway: when one is lost it goes on at another, set up in the same way. */
public final class FailoverSession {
    private static final int MOST_LOSSES = 3;

    /** Each waits for the gateways that are down as long as a {@link GatewayFinder} does. */
    private static final int MOST_ROUNDS_FOR_A_TRIAL = 15;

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
    private final List<Consumer<GatewaySession>> hints = new CopyOnWriteArrayList<>();
    private final List<FailoverSession> trials = new CopyOnWriteArrayList<>();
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
        return new FailoverSession(
                Connection.ELSEWHERE, urls, new GatewayFinder(urls, GatewayFinder.Preference.WARM), progress);
    }

    /** A session on the gateways of a cluster that {@code cluster up} started. */
    public static FailoverSession local(List<GatewayUrl> urls, ProgressLine progress) {
        return new FailoverSession(
                Connection.THIS_MACHINE, urls, new GatewayFinder(urls, GatewayFinder.Preference.WARM), progress);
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
                return whereAllowed(gateway, work);
            } catch (RuntimeException failed) {
                if (!gateway.isLost() || losses == MOST_LOSSES) {
                    throw failed;
                }
            }
        }
    }

    /**
     * Runs work at the gateway given. If its query is suspected of having crashed another gateway, it runs there instead,
     * in a session of its own, so that this session's other work stays where it is.
     */
    public <T> T whereAllowed(GatewaySession gateway, Function<GatewaySession, T> work) {
        try {
            return work.apply(gateway);
        } catch (RuntimeException refusal) {
            if (CodedFailure.of(refusal).code() != ErrorCode.QUERY_SUSPECTED || urls.size() == 1) {
                throw refusal;
            }
            progress.note("A query was running when a gateway crashed, and waits to run there alone.");
            return atItsTrial(work, refusal);
        }
    }

    /** Changes the session now, and every session that replaces it. */
    public void prepare(Consumer<GatewaySession> change) {
        withFailover(gateway -> {
            change.accept(gateway);
            return null;
        });
        setUp.add(change);
    }

    /** Does something that only speeds queries up in every session that replaces this one, but not in a trial's. */
    public void rememberHint(Consumer<GatewaySession> hint) {
        hints.add(hint);
    }

    public void set(String setting, Object value) {
        prepare(gateway -> gateway.execute("SET %s=`%s`".formatted(setting, value), Map.of()));
    }

    public void readVersion(long version) {
        set("spark.hypercube.version", version);
    }

    /** Leaves a gateway that answers but cannot work, such as one that is cut off from the cluster, if there is another. */
    public void moveOnFrom(GatewaySession gateway, String reason) {
        if (urls.size() > 1) {
            gateway.giveUp(reason);
        }
    }

    /** Ends this session and those of its trials, with whatever they are running. */
    public synchronized CompletableFuture<Void> close() {
        closed = true;
        var ends = new ArrayList<>(trials.stream().map(FailoverSession::close).toList());
        if (current != null) {
            ends.add(current.thenCompose(gateway -> gateway.giveUp("the client was stopped")));
        }
        return CompletableFuture.allOf(ends.toArray(CompletableFuture[]::new));
    }

    public synchronized boolean isClosed() {
        return closed;
    }

    /** Offers the work to each gateway in turn. All refuse it but the one that crashed, once that is back. */
    private <T> T atItsTrial(Function<GatewaySession, T> work, RuntimeException refusal) {
        for (int offers = 0; offers < MOST_ROUNDS_FOR_A_TRIAL * urls.size() && !isClosed(); offers++) {
            var one = List.of(urls.get(offers % urls.size()));
            var session = new FailoverSession(
                    place, one, new GatewayFinder(one, GatewayFinder.Preference.FIRST_LISTED), progress);
            session.setUp.addAll(setUp);
            trials.add(session);
            try {
                return work.apply(session.current());
            } catch (RuntimeException failed) {
                ErrorCode code = CodedFailure.of(failed).code();
                if (code != ErrorCode.QUERY_SUSPECTED && code != ErrorCode.GATEWAY_UNAVAILABLE) {
                    throw failed;
                }
            } finally {
                session.close();
                trials.remove(session);
            }
        }
        throw refusal;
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
            hints.forEach(hint -> hint.accept(gateway));
        } catch (RuntimeException failed) {
            if (!gateway.isLost()) {
                gateway.giveUp("its session could not be set up");
                throw failed;
            }
        }
        return gateway;
    }
}
