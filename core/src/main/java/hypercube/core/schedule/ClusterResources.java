package hypercube.core.schedule;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The executors that the scheduler knows of, and its latest measurement of them. */
final class ClusterResources {
    private static final long MEASURE_EVERY_MILLIS = 1000;
    private static final long FRESH_MILLIS = 2500;

    private final Map<String, Integer> coresByExecutor = new HashMap<>();
    private int cores;
    private ClusterReading reading = new ClusterReading(List.of(), 0, 0, 0);
    private long measuredMillis = Long.MIN_VALUE / 2;
    private boolean isMeasuring;

    /** After an executor has come or gone, the last measurement is of another cluster. */
    void changed(MembershipEvent change) {
        if (change instanceof MembershipEvent.Joined joined) {
            coresByExecutor.put(joined.executor(), joined.cores());
        } else if (change instanceof MembershipEvent.Lost) {
            coresByExecutor.remove(change.executor());
        }
        cores = coresByExecutor.values().stream().mapToInt(Integer::intValue).sum();
        expireReading();
    }

    void expireReading() {
        measuredMillis = Long.MIN_VALUE / 2;
    }

    int executors() {
        return Math.max(1, coresByExecutor.size());
    }

    int cores() {
        return Math.max(1, cores);
    }

    /**
     * The slots that long joins may hold together while other queries want the cluster. A running task cannot be
     * pre-empted, so a quarter is kept for short work. No core idles for that, since a join also works on idle cores.
     */
    int slotsForLongJoins() {
        return Math.max(executors(), cores() * 3 / 4);
    }

    ClusterReading reading() {
        return reading;
    }

    boolean isFresh(long nowMillis) {
        return nowMillis - measuredMillis <= FRESH_MILLIS;
    }

    /** Whether half of the cores and half of the slots were unused. */
    boolean wasIdle() {
        return reading.ownLoad() < 0.5 && reading.runningTasks() <= cores() / 2;
    }

    /** Returns whether a measurement is due, and takes it to have begun. */
    boolean beginMeasuring(long nowMillis) {
        boolean isDue = !isMeasuring && nowMillis - measuredMillis >= MEASURE_EVERY_MILLIS;
        isMeasuring |= isDue;
        return isDue;
    }

    void measured(ClusterReading latest, long nowMillis) {
        reading = latest;
        measuredMillis = nowMillis;
        isMeasuring = false;
    }
}
