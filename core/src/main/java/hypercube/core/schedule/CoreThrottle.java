package hypercube.core.schedule;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * On an executor, keeps the queries that the {@link Scheduler} holds to their shares within those shares.
 *
 * <p>Each has a token bucket of CPU time, and all share one more, which fills with what the rest of the process leaves
 * unused. Their threads pay for the time that they have used, and pause while both buckets are empty.
 */
public final class CoreThrottle {
    /** Shares that are not renewed end by themselves, in case the message that ends them is lost. */
    static final long LAPSE_NANOS = 10_000_000_000L;

    private static final long PERIOD_NANOS = 200_000_000;
    private static final double BURST_NANOS = 50e6;

    /** The others are left this much more than they have used, or they could never show that they want more. */
    private static final double HEADROOM = 1.2;

    private static final class Bucket {
        double cores;
        double nanos;

        void fill(long elapsedNanos) {
            nanos = Math.min(nanos + cores * elapsedNanos, Math.max(1, cores) * BURST_NANOS);
        }
    }

    private final LongSupplier clockNanos;
    private final LongSupplier processCpuNanos;
    private final Bucket spare = new Bucket();
    private volatile Map<String, Bucket> held = Map.of();
    private int cores;
    private long renewedNanos;
    private long filledNanos;
    private long periodBeganNanos;
    private long periodBeganCpuNanos;
    private long paidInPeriodNanos;

    public CoreThrottle(LongSupplier clockNanos, LongSupplier processCpuNanos) {
        this.clockNanos = clockNanos;
        this.processCpuNanos = processCpuNanos;
    }

    /** @param cores all that the executor has */
    public synchronized void hold(Map<String, Double> coresByQuery, int cores) {
        this.cores = cores;
        renewedNanos = clockNanos.getAsLong();
        if (held.isEmpty()) {
            filledNanos = renewedNanos;
            spare.cores = 0;
            beginPeriod();
        }
        var buckets = new HashMap<String, Bucket>();
        coresByQuery.forEach((query, share) -> {
            buckets.put(query, held.getOrDefault(query, new Bucket()));
            buckets.get(query).cores = share;
        });
        held = buckets;
    }

    /** This takes no lock, so it may be asked for every row. */
    public boolean holdsAny() {
        return !held.isEmpty();
    }

    public boolean holds(String query) {
        return held.containsKey(query);
    }

    /** Takes the CPU time that a thread has used since it last paid, and says whether it may go on. */
    public synchronized boolean pay(String query, long cpuNanos) {
        fill();
        Bucket own = held.get(query);
        if (own == null) {
            return true;
        }
        paidInPeriodNanos += cpuNanos;
        (own.nanos <= 0 && spare.nanos > 0 ? spare : own).nanos -= cpuNanos;
        return own.nanos > 0 || spare.nanos > 0;
    }

    private void fill() {
        long now = clockNanos.getAsLong();
        if (now - renewedNanos > LAPSE_NANOS) {
            held = Map.of();
        }
        for (Bucket bucket : held.values()) {
            bucket.fill(now - filledNanos);
        }
        spare.fill(now - filledNanos);
        filledNanos = now;
        if (now - periodBeganNanos >= PERIOD_NANOS) {
            double others = (double) (processCpuNanos.getAsLong() - periodBeganCpuNanos - paidInPeriodNanos)
                    / (now - periodBeganNanos);
            double shares =
                    held.values().stream().mapToDouble(bucket -> bucket.cores).sum();
            spare.cores = Math.max(0, cores - HEADROOM * Math.max(0, others) - shares);
            beginPeriod();
        }
    }

    private void beginPeriod() {
        periodBeganNanos = filledNanos;
        periodBeganCpuNanos = processCpuNanos.getAsLong();
        paidInPeriodNanos = 0;
    }
}
