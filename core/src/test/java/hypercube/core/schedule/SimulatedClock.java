package hypercube.core.schedule;

import java.time.Instant;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.PriorityQueue;

/** Runs actions in the order of their times, and of their arrival within one millisecond. */
final class SimulatedClock implements InstantSource {
    private record Alarm(long millis, long serial, Runnable action) {}

    private final PriorityQueue<Alarm> alarms =
            new PriorityQueue<>(Comparator.comparingLong(Alarm::millis).thenComparingLong(Alarm::serial));
    private long now = 1;
    private long serials;

    void after(long millis, Runnable action) {
        alarms.add(new Alarm(now + millis, serials++, action));
    }

    void runNext() {
        Alarm next = alarms.remove();
        now = next.millis();
        next.action().run();
    }

    @Override
    public long millis() {
        return now;
    }

    @Override
    public Instant instant() {
        return Instant.ofEpochMilli(now);
    }
}
