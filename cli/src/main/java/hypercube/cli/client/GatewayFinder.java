package hypercube.cli.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.joining;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.BackgroundThreads;
import hypercube.gateway.CodedFailure;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Finds the active gateway, or else a standby that reaches it. All are tried at once, so one that is frozen delays nobody. */
final class GatewayFinder implements Supplier<GatewaySession> {
    private static final Duration FIRST_ANSWER = Duration.ofSeconds(20);
    private static final Duration STANDBYS_ANSWER = Duration.ofSeconds(50);
    private static final Duration GRACE_FOR_PREFERRED = Duration.ofSeconds(2);
    private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(500);
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    private final List<GatewayUrl> urls;
    private final InstantSource clock;
    private final Consumer<Duration> pause;
    /** The gateway that was chosen last. It has let us down since, so it is chosen again only if no other answers. */
    private volatile String previous = "";

    private record Connecting(GatewaySession gateway, CompletableFuture<GatewaySession.ClusterSize> answer) {
        static Connecting to(GatewayUrl url, Duration longest) {
            var gateway = GatewaySession.remote(url);
            return new Connecting(
                    gateway, BackgroundThreads.supply(gateway::capacity).orTimeout(longest.toMillis(), MILLISECONDS));
        }

        boolean answered() {
            return answer.isDone() && !answer.isCompletedExceptionally();
        }

        boolean isUnready() {
            return !answer.join().ready();
        }

        boolean isForwarded() {
            return answer.join().forwarded();
        }

        CodedFailure failure() {
            return answer.handle((capacity, thrown) -> CodedFailure.of(thrown)).join();
        }
    }

    GatewayFinder(List<GatewayUrl> urls) {
        this(urls, InstantSource.system(), BackgroundThreads::pause);
    }

    GatewayFinder(List<GatewayUrl> urls, InstantSource clock, Consumer<Duration> pause) {
        this.clock = clock;
        this.pause = pause;
        this.urls = urls;
    }

    @Override
    public GatewaySession get() {
        Instant limit = null;
        while (true) {
            var calls =
                    urls.stream().map(url -> Connecting.to(url, FIRST_ANSWER)).toList();
            var chosen = choose(calls);
            calls.stream().filter(call -> call != chosen.orElse(null)).forEach(GatewayFinder::hangUp);
            if (chosen.isPresent()) {
                previous = chosen.get().gateway.name();
                String name = previous;
                chosen.get().gateway.startHeartbeat(() -> answersThroughStandby(name));
                return chosen.get().gateway;
            }
            rejectBadCredentials(calls);
            // A frozen gateway holds the first calls for as long as the whole patience, so that begins only now.
            if (limit == null) {
                limit = clock.instant().plus(PATIENCE);
            } else if (clock.instant().isAfter(limit)) {
                passOnLimit(calls);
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
                    if (!capacity.forwarded() && capacity.ready() && !isPrevious(call)) {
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
                        .min(Comparator.comparing(Connecting::isUnready)
                                .thenComparing(Connecting::isForwarded)
                                .thenComparing(this::isPrevious)));
    }

    /**
     * Whether a gateway that has fallen silent is still active, and answers a standby. A standby holds the question until
     * it does, or has been replaced. So the client waits for a busy gateway for just as long as the cluster does.
     */
    private CompletableFuture<Boolean> answersThroughStandby(String silent) {
        List<Connecting> calls = urls.stream()
                .filter(url -> !url.address().equals(silent))
                .map(url -> Connecting.to(url, STANDBYS_ANSWER))
                .toList();
        calls.forEach(GatewayFinder::hangUp);
        var verdict = new CompletableFuture<Boolean>();
        var ends =
                calls.stream().map(call -> call.answer.thenAccept(capacity -> verdict.complete(capacity.forwarded())));
        CompletableFuture.allOf(ends.toArray(CompletableFuture[]::new))
                .whenComplete((all, failed) -> verdict.complete(false));
        return verdict;
    }

    private boolean isPrevious(Connecting call) {
        return call.gateway.name().equals(previous);
    }

    private static void hangUp(Connecting call) {
        call.answer.whenComplete((capacity, failed) -> call.gateway.giveUp("it was not chosen"));
    }

    private static void passOnLimit(List<Connecting> failed) {
        for (Connecting call : failed) {
            if (call.failure().code() == ErrorCode.LIMIT_REACHED) {
                throw call.failure().exception();
            }
        }
    }

    private static void rejectBadCredentials(List<Connecting> failed) {
        for (Connecting call : failed) {
            if (call.failure().exitCode() == ErrorCode.BAD_CREDENTIALS.exitCode()) {
                throw call.failure().exception();
            }
        }
    }
}
