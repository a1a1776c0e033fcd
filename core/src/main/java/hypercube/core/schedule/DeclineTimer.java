package hypercube.core.schedule;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Limits how long a task may be declined in the hope that the host starts it on a better executor.
 *
 * <p>Waiting costs time, but the wrong executor may exhaust the retry budget and fail the query. So the limits are long,
 * and only serve to prevent a deadlock.
 */
public final class DeclineTimer {
    /** For a host that could start the task elsewhere, and does not. */
    private static final long UNOFFERED_MILLIS = 600_000;

    /** For executors whose slots are all taken. The task then waits as any other does, for those tasks to end. */
    private static final long QUEUED_MILLIS = 12 * 3_600_000;

    private final Set<String> tried = new HashSet<>();
    private long firstMillis;
    private long queuedMillis;

    /** Whether the task may be declined on this executor, which is among the {@code living}. */
    public boolean allows(String executor, Set<String> living, Predicate<String> isFull, long nowMillis) {
        if (tried.isEmpty()) {
            firstMillis = nowMillis;
            queuedMillis = nowMillis;
        }
        tried.add(executor);
        if (!tried.containsAll(living) && living.stream().allMatch(any -> tried.contains(any) || isFull.test(any))) {
            queuedMillis = nowMillis;
        }
        return nowMillis - queuedMillis < UNOFFERED_MILLIS && nowMillis - firstMillis < QUEUED_MILLIS;
    }

    /** The task has been given work. */
    public void reset() {
        tried.clear();
    }
}
