package hypercube.gateway.query;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import org.apache.commons.lang3.ObjectUtils;

/** Keeps a store that changes all the time from keeping the cluster rebuilding its layout. */
final class RebuildPacing {
    /** Queries read small appends beside the layout meanwhile. */
    static final Duration BETWEEN_APPENDS = Duration.ofHours(1);

    static final Duration AFTER_A_FAILURE = Duration.ofMinutes(1);

    /** In the long run, rebuilding takes one part in so many of the time. */
    private static final int TIME_PER_REBUILD = 4;

    /** A day's changes come as a few statements in a row, and so many of them are followed without a pause. */
    private static final int IN_A_ROW = 3;

    private static final Duration SHORTEST_REBUILD = Duration.ofMillis(2500);

    private final InstantSource clock;
    private Instant paidUntil = Instant.EPOCH;
    private Instant next = Instant.EPOCH;
    private Instant nextForAppends = Instant.EPOCH;
    private Duration rest = AFTER_A_FAILURE;

    RebuildPacing(InstantSource clock) {
        this.clock = clock;
    }

    synchronized boolean mayRebuild() {
        return !clock.instant().isBefore(next);
    }

    /** Whether a table that has only had a few rows appended is worth rebuilding now. */
    synchronized boolean mayTakeInAppends() {
        return !clock.instant().isBefore(nextForAppends);
    }

    /** For a rebuild that ends now, or is stopped. */
    synchronized void rebuilt(Instant start) {
        Duration price = ObjectUtils.max(Duration.between(start, clock.instant()), SHORTEST_REBUILD)
                .multipliedBy(TIME_PER_REBUILD);
        paidUntil = ObjectUtils.max(paidUntil, start).plus(price);
        next = paidUntil.minus(price.multipliedBy(IN_A_ROW - 1));
        rest = AFTER_A_FAILURE;
    }

    synchronized void tookInAppends() {
        nextForAppends = clock.instant().plus(BETWEEN_APPENDS);
    }

    /** Each failure in a row doubles the pause, up to that between appends. */
    synchronized void failed() {
        next = clock.instant().plus(rest);
        rest = ObjectUtils.min(rest.multipliedBy(2), BETWEEN_APPENDS);
    }

    /**
     * The changes that come after a night are the next night's, and are followed at once.
     *
     * @param toleratesAppends such nights may follow each of a feed's appends, and need none of them taken in
     */
    synchronized void nightEnded(boolean toleratesAppends) {
        paidUntil = next = Instant.EPOCH;
        if (!toleratesAppends) {
            nextForAppends = Instant.EPOCH;
        } else if (mayTakeInAppends()) {
            tookInAppends();
        }
    }
}
