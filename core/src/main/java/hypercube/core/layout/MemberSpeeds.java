package hypercube.core.layout;

import java.util.HashMap;
import java.util.Map;

/**
 * How fast each executor's cores work on a layout, where 1 is as fast as the fastest third. So where processors differ by a
 * factor of 2, no member gets over 1.5 times an even share. Every member runs every pass on each of its
 * shards, so the time for a shard can be compared. It is not safe for several threads.
 */
public final class MemberSpeeds {
    /** What a measurement still weighs when the next comes. */
    private static final double DECAY = 0.6;

    /** Smaller differences are noise, for which no shard should move. */
    private static final double NORMAL = 0.85;

    /** By executor, the time that it took, and that the usual member took meanwhile. */
    private final Map<String, Times> times = new HashMap<>();

    private record Times(double own, double usual) {}

    public double of(String executor) {
        Times known = times.get(executor);
        return known == null || known.usual >= NORMAL * known.own ? 1 : known.usual / known.own;
    }

    /** @param nanosPerShard by executor, over the same passes. All are positive */
    public void measure(Map<String, Double> nanosPerShard) {
        var sorted = nanosPerShard.values().stream().sorted().toList();
        double usual = sorted.get(Math.min(sorted.size() / 3, (sorted.size() - 1) / 2));
        times.keySet().retainAll(nanosPerShard.keySet());
        nanosPerShard.forEach((executor, nanos) -> times.merge(
                executor,
                new Times(nanos, usual),
                (before, now) -> new Times(DECAY * before.own + now.own, DECAY * before.usual + now.usual)));
    }
}
