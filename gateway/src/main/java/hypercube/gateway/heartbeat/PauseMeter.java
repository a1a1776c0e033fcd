package hypercube.gateway.heartbeat;

import java.io.Serializable;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Measures for how long this process was not run at all, as when its host has paused it. A timer ticks often, and a tick
 * that comes late has found such a pause. Time that the process spent computing or collecting garbage is none, so that a
 * heavy shard or a long collection is not taken for a fault of the machine.
 */
final class PauseMeter {
    static final Duration TICK = Duration.ofMillis(20);

    /** A processor quota stops a healthy process for up to its period of 100 ms, and a busy machine a thread for less. */
    private static final long SHORTEST_NANOS = 7 * TICK.toNanos();

    /** The time since the reading before, and how much of it was paused. */
    record Reading(long elapsedNanos, long pausedNanos) implements Serializable {}

    private final LongSupplier clock;
    private final LongSupplier cpu;
    private final LongSupplier collector;
    private long lastNanos;
    private long lastCpuNanos;
    private long lastCollectorNanos;
    private long elapsedNanos;
    private long pausedNanos;

    /** All three count nanoseconds. */
    PauseMeter(LongSupplier clock, LongSupplier cpu, LongSupplier collector) {
        this.clock = clock;
        this.cpu = cpu;
        this.collector = collector;
        this.lastNanos = clock.getAsLong();
        this.lastCpuNanos = cpu.getAsLong();
        this.lastCollectorNanos = collector.getAsLong();
    }

    static PauseMeter ofThisProcess() {
        List<GarbageCollectorMXBean> collectors = ManagementFactory.getGarbageCollectorMXBeans();
        return new PauseMeter(
                System::nanoTime,
                ExecutorCpuCounter::nanosOfThisProcess,
                () -> collectors.stream()
                        .mapToLong(collector -> collector.getCollectionTime() * 1_000_000)
                        .sum());
    }

    synchronized void tick() {
        long gap = clock.getAsLong() - lastNanos;
        long computed = cpu.getAsLong() - lastCpuNanos;
        long collected = collector.getAsLong() - lastCollectorNanos;
        lastNanos += gap;
        lastCpuNanos += computed;
        lastCollectorNanos += collected;
        elapsedNanos += gap;
        if (gap - collected >= SHORTEST_NANOS && 2 * computed < gap) {
            pausedNanos += gap - collected - TICK.toNanos();
        }
    }

    /** A pause that has just ended is in this reading, whichever thread has woken first. */
    synchronized Reading take() {
        tick();
        var reading = new Reading(elapsedNanos, pausedNanos);
        elapsedNanos = 0;
        pausedNanos = 0;
        return reading;
    }
}
