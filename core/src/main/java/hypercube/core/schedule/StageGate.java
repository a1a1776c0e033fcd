package hypercube.core.schedule;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Limits the scratch space that the stages of running queries take together. A stage's rows are kept until its query ends.
 *
 * <p>Queries pass in the order of their coming, and one that is too large by itself passes alone. A query that has passed
 * never waits here again, so none waits for another in a circle. Small stages pass at once.
 */
public final class StageGate {
    /** The rest is for the rounds and the shuffles that compute the stages. */
    private static final double USABLE = 0.5;

    /** Of the room. */
    private static final double SMALL_PART = 0.01;

    private final Duration longestWait;
    private final Map<String, Long> bytesByQuery = new HashMap<>();
    private final Queue<Object> waiting = new ArrayDeque<>();
    private double roomBytes = Double.POSITIVE_INFINITY;

    /** @param longestWait after which a stage passes anyway, since a query that has passed may wait for its client */
    public StageGate(Duration longestWait) {
        this.longestWait = longestWait;
    }

    /** Stages that have been written are missing from the free space too, which errs on the safe side. */
    public synchronized void measured(ClusterReading reading) {
        var byDisk = new HashMap<String, Long>();
        reading.executors().forEach(executor -> byDisk.put(executor.disk(), executor.freeBytes()));
        if (!byDisk.isEmpty()) {
            roomBytes = USABLE
                    * byDisk.values().stream().mapToDouble(Long::doubleValue).sum();
            notifyAll();
        }
    }

    /** Lets the query's stage in if it need not wait. */
    public synchronized boolean tryEnter(String query, long bytes) {
        boolean passes =
                bytesByQuery.containsKey(query) || bytes <= SMALL_PART * roomBytes || waiting.isEmpty() && fits(bytes);
        if (passes) {
            add(query, bytes);
        }
        return passes;
    }

    /** Waits until the stage may be computed. */
    public synchronized void enter(String query, long bytes) throws InterruptedException {
        var place = new Object();
        long end = System.nanoTime() + longestWait.toNanos();
        waiting.add(place);
        try {
            while (!bytesByQuery.containsKey(query)
                    && !(waiting.peek() == place && fits(bytes))
                    && end - System.nanoTime() > 0) {
                TimeUnit.NANOSECONDS.timedWait(this, end - System.nanoTime());
            }
            add(query, bytes);
        } finally {
            waiting.remove(place);
            notifyAll();
        }
    }

    /** A stage that has passed has been stored, and takes so much more than its forecast, or less. */
    public synchronized void correct(String query, long moreBytes) {
        bytesByQuery.computeIfPresent(query, (own, bytes) -> Math.max(0, bytes + moreBytes));
        notifyAll();
    }

    /** The query has ended. */
    public synchronized void leave(String query) {
        bytesByQuery.remove(query);
        notifyAll();
    }

    /** A query with only small stages is not noted, so that a large one of its own still has to wait. */
    private void add(String query, long bytes) {
        if (bytesByQuery.containsKey(query) || bytes > SMALL_PART * roomBytes) {
            bytesByQuery.merge(query, bytes, Long::sum);
        }
    }

    private boolean fits(long bytes) {
        double taken =
                bytesByQuery.values().stream().mapToDouble(Long::doubleValue).sum();
        return bytesByQuery.isEmpty() || taken + bytes <= roomBytes;
    }
}
