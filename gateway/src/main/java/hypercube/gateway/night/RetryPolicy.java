package hypercube.gateway.night;

import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.Restarts;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;

/**
 * Decides what is worth another try.
 *
 * <p>A refusal says nothing against the query, so it is tried again for as long as the cluster shows any sign of life;
 * when it has shown none for the whole of the patience, the night halts rather than refuse 2,000 queries one by one.
 * Any other failure counts against its query, which gets a few runs.
 */
final class RetryPolicy {
    private static final int MOST_RUNS = 3;
    private static final Duration FIRST_PAUSE = Duration.ofMillis(100);
    private static final int MOST_DOUBLINGS = 6;

    private final Duration patience;
    private final InstantSource clock;
    private Instant refusedSince;
    private int longRunsRefused;
    private CodedFailure halt;

    RetryPolicy(Duration patience, InstantSource clock) {
        this.patience = patience;
        this.clock = clock;
    }

    synchronized void succeeded() {
        refusedSince = null;
        longRunsRefused = 0;
    }

    /**
     * Notes how long a run that failed had been running. Refusals before and after a long one are of two outages, unless
     * that is how every run ends.
     */
    synchronized void ranFor(Duration time) {
        if (time.compareTo(patience) > 0 && longRunsRefused < Restarts.MOST_RUNS) {
            longRunsRefused++;
            refusedSince = null;
        }
    }

    /**
     * How long to wait before the next try; empty if there is to be none.
     *
     * @param failures all that this query has met so far, the newest last
     */
    synchronized Optional<Duration> pauseAfter(List<CodedFailure> failures) {
        var latest = failures.get(failures.size() - 1);
        var pause = FIRST_PAUSE.multipliedBy(1L << Math.min(failures.size() - 1, MOST_DOUBLINGS));
        if (latest.code() == ErrorCode.BAD_CREDENTIALS) {
            halt = latest;
        } else if (isRefusal(latest)) {
            refusedSince = refusedSince == null ? clock.instant() : refusedSince;
            if (!clock.instant().isBefore(refusedSince.plus(patience))) {
                halt = latest;
            }
        }
        long runs = failures.stream().filter(failure -> !isRefusal(failure)).count();
        boolean worthIt =
                latest.passing() ? runs < Restarts.MOST_RUNS : latest.code() == ErrorCode.FAILED && runs < MOST_RUNS;
        return halt == null && worthIt ? Optional.of(pause) : Optional.empty();
    }

    /** Why no query should be started any more. */
    synchronized Optional<CodedFailure> halt() {
        return Optional.ofNullable(halt);
    }

    /** A query may itself be too large for the disks, and must then neither be tried for ever nor halt the night. */
    private static boolean isRefusal(CodedFailure failure) {
        return failure.exitCode() == ErrorCode.TOO_FEW_WORKERS.exitCode() && failure.code() != ErrorCode.DISK_FULL;
    }
}
