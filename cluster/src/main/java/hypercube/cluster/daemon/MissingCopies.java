package hypercube.cluster.daemon;

import java.time.Duration;

/**
 * Steadies a NameNode's count of the blocks that lack a copy. A block whose copying has timed out is in none of HDFS's
 * counts until it is queued again, a second later. So after a lack that was long enough for a time-out, a count of zero
 * is believed only once it has lasted.
 */
final class MissingCopies {
    private static final Duration SETTLING = Duration.ofSeconds(3);

    private final Duration copyTimeout;
    private long lastCount;
    private long lackingSinceNanos;
    private long heldCount;
    private long heldSinceNanos;

    MissingCopies(Duration copyTimeout) {
        this.copyTimeout = copyTimeout;
    }

    long steady(long count, long nowNanos) {
        if (lastCount == 0) {
            lackingSinceNanos = nowNanos;
        } else if (nowNanos - lackingSinceNanos >= copyTimeout.toNanos() / 2) {
            heldCount = lastCount;
            heldSinceNanos = nowNanos;
        }
        lastCount = count;
        return count == 0 && nowNanos - heldSinceNanos < SETTLING.toNanos() ? heldCount : count;
    }
}
