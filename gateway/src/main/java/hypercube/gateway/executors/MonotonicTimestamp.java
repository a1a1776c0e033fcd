package hypercube.gateway.executors;

import java.time.Duration;

/** The last time that some condition was true, on a clock that never jumps. */
final class MonotonicTimestamp {
    private volatile long nanos = System.nanoTime();

    static MonotonicTimestamp longAgo() {
        var moment = new MonotonicTimestamp();
        moment.nanos -= Duration.ofDays(1).toNanos();
        return moment;
    }

    void markIf(boolean holds) {
        if (holds) {
            nanos = System.nanoTime();
        }
    }

    Duration age() {
        return Duration.ofNanos(System.nanoTime() - nanos);
    }

    boolean olderThan(Duration age) {
        return age().compareTo(age) > 0;
    }

    boolean after(MonotonicTimestamp other) {
        return nanos - other.nanos > 0;
    }
}
