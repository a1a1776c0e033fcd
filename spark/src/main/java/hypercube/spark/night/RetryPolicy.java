package hypercube.spark.night;

import hypercube.core.error.ErrorCode;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Decides what is worth another try.
 *
 * <p>A refusal says nothing against the query, so it is tried again for as long as the cluster shows any sign of life;
 * when it has shown none for the whole of the patience, the batch halts rather than refuse 2,000 queries one by one.
 * Any other failure counts against its query, which gets a few runs.
 */
final class RetryPolicy {
    static final int MOST_RUNS_AFTER_LOSSES = 6;
    private static final int MOST_RUNS = 3;
    private static final Duration FIRST_PAUSE = Duration.ofMillis(100);
    private static final int MOST_DOUBLINGS = 6;

    /** After these, no query of the batch can succeed here. */
    private static final Set<ErrorCode> HALTING =
            Set.of(ErrorCode.BAD_CREDENTIALS, ErrorCode.UNKNOWN_VERSION, ErrorCode.GATEWAY_UNAVAILABLE);

    private final Duration patience;
    private final InstantSource clock;
    private final CompletableFuture<BatchError> halted = new CompletableFuture<>();
    private final AtomicReference<Instant> refusedSince = new AtomicReference<>();

    RetryPolicy(Duration patience, InstantSource clock) {
        this.patience = patience;
        this.clock = clock;
    }

    void succeeded() {
        refusedSince.set(null);
    }

    /**
     * How long to wait before the next try; empty if there is to be none.
     *
     * @param failures all that this query has met so far, the newest last
     */
    Optional<Duration> pauseAfter(List<BatchError> failures) {
        var latest = failures.get(failures.size() - 1);
        if (HALTING.contains(latest.code()) || isRefusal(latest) && isOutOfPatience()) {
            haltFor(latest);
        }
        long runs = failures.stream()
                .filter(failure -> !isRefusal(failure) && failure.code() != ErrorCode.OPTIMISTIC_PLAN_FAILED)
                .count();
        boolean worthIt = switch (latest.code()) {
            // The next run does without the optimistic plan, so this can happen only once.
            case OPTIMISTIC_PLAN_FAILED ->
                failures.stream()
                                .filter(failure -> failure.code() == latest.code())
                                .count()
                        == 1;
            case FAILED -> runs < MOST_RUNS;
            default -> latest.code().isPassing() && runs < MOST_RUNS_AFTER_LOSSES;
        };
        var pause = FIRST_PAUSE.multipliedBy(1L << Math.min(failures.size() - 1, MOST_DOUBLINGS));
        return !halted.isDone() && worthIt ? Optional.of(pause) : Optional.empty();
    }

    /** The first reason stands. */
    void haltFor(BatchError why) {
        halted.complete(why);
    }

    /** Why no query should run any more. */
    Optional<BatchError> halt() {
        return Optional.ofNullable(halted.getNow(null));
    }

    CompletableFuture<BatchError> halted() {
        return halted;
    }

    void failIfHalted() {
        if (halted.isDone()) {
            throw halted.join().exception();
        }
    }

    private boolean isOutOfPatience() {
        Instant now = clock.instant();
        return !now.isBefore(
                refusedSince.updateAndGet(since -> since == null ? now : since).plus(patience));
    }

    /** A query may itself be too large for the disks, and must then neither be tried for ever nor halt the batch. */
    private static boolean isRefusal(BatchError failure) {
        return failure.code().exitCode() == ErrorCode.TOO_FEW_WORKERS.exitCode()
                && failure.code() != ErrorCode.DISK_FULL;
    }
}
