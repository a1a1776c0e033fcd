package hypercube.cli.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.joining;

import hypercube.gateway.CodedFailure;
import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Finds a gateway that answers. All are tried at once, so one that is frozen delays nobody. An unready one comes last. */
final class GatewayFinder implements Supplier<GatewaySession> {
    enum Preference {
        /** One that holds executors, since moving them to another costs seconds. */
        WARM,
        FIRST_LISTED
    }

    private static final Duration FIRST_ANSWER = Duration.ofSeconds(20);
    private static final Duration GRACE_FOR_PREFERRED = Duration.ofSeconds(2);
    private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(500);
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    private final List<GatewayUrl> urls;
    private final Preference preference;
    private final InstantSource clock;
    private final Consumer<Duration> pause;
    /** The gateway that was chosen last. It has let us down since, so it is chosen again only if no other answers. */
    private volatile String previous = "";

    private record Connecting(GatewaySession gateway, CompletableFuture<GatewaySession.ClusterSize> answer) {
        static Connecting to(GatewayUrl url) {
            var gateway = GatewaySession.remote(url);
            return new Connecting(
                    gateway,
                    BackgroundThreads.supply(gateway::capacity).orTimeout(FIRST_ANSWER.toMillis(), MILLISECONDS));
        }

        boolean answered() {
            return answer.isDone() && !answer.isCompletedExceptionally();
        }

        boolean isUnready() {
            return !answer.join().ready();
        }

        CodedFailure failure() {
            return answer.handle((capacity, thrown) -> CodedFailure.of(thrown)).join();
        }
    }

    GatewayFinder(List<GatewayUrl> urls, Preference preference) {
        this(urls, preference, InstantSource.system(), BackgroundThreads::pause);
    }

    GatewayFinder(List<GatewayUrl> urls, Preference preference, InstantSource clock, Consumer<Duration> pause) {
        this.clock = clock;
        this.pause = pause;
        this.urls = urls;
        this.preference = preference;
    }

    @Override
    public GatewaySession get() {
        Instant limit = null;
        while (true) {
            var calls = urls.stream().map(Connecting::to).toList();
            var chosen = choose(calls);
            calls.stream().filter(call -> call != chosen.orElse(null)).forEach(GatewayFinder::hangUp);
            if (chosen.isPresent()) {
                previous = chosen.get().gateway.name();
                chosen.get().gateway.startHeartbeat();
                return chosen.get().gateway;
            }
            rejectBadCredentials(calls);
            // A frozen gateway holds the first calls for as long as the whole patience, so that begins only now.
            if (limit == null) {
                limit = clock.instant().plus(PATIENCE);
            } else if (clock.instant().isAfter(limit)) {
                throw new CodedException(
                        ErrorCode.GATEWAY_UNAVAILABLE,
                        "No gateway answers at %s, or none reaches the cluster. Check the address and `hypercube cluster status`, and try again. A secure gateway answers only with HYPERCUBE_TOKEN set."
                                .formatted(
                                        urls.stream().map(GatewayUrl::address).collect(joining(", "))));
            }
            pause.accept(BETWEEN_ROUNDS);
        }
    }

    private Optional<Connecting> choose(List<Connecting> calls) {
        var preferred = new CompletableFuture<Optional<Connecting>>();
        var ends = calls.stream()
                .map(call -> call.answer.thenAccept(capacity -> {
                    boolean suits = preference == Preference.WARM ? capacity.executors() > 0 : call == calls.get(0);
                    if (suits && capacity.ready() && !isPrevious(call)) {
                        preferred.complete(Optional.of(call));
                    }
                    preferred.completeOnTimeout(Optional.empty(), GRACE_FOR_PREFERRED.toMillis(), MILLISECONDS);
                }));
        CompletableFuture.allOf(ends.toArray(CompletableFuture[]::new))
                .whenComplete((all, failed) -> preferred.complete(Optional.empty()));
        return preferred
                .join()
                .or(() -> calls.stream()
                        .filter(Connecting::answered)
                        .min(Comparator.comparing(Connecting::isUnready).thenComparing(this::isPrevious)));
    }

    private boolean isPrevious(Connecting call) {
        return call.gateway.name().equals(previous);
    }

    private static void hangUp(Connecting call) {
        call.answer.whenComplete((capacity, failed) -> call.gateway.giveUp("it was not chosen"));
    }

    private static void rejectBadCredentials(List<Connecting> failed) {
        for (Connecting call : failed) {
            if (call.failure().exitCode() == ErrorCode.BAD_CREDENTIALS.exitCode()) {
                throw call.failure().exception();
            }
        }
    }
}
