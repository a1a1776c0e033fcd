package hypercube.gateway.query;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.access.User;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Lets only as many of an analyst's queries be parsed and analysed at once as the analyst may run. That work comes
 * before the scheduler can know of a query, and a burst of it would take all of the gateway's cores.
 */
public final class PlanningTurns {
    private final int mostWaiting;
    private final Duration longestWait;

    /** By user, the threads that have a turn, and then those that wait for one. */
    private final Map<String, List<Thread>> lines = new HashMap<>();

    PlanningTurns(int mostWaiting, Duration longestWait) {
        this.mostWaiting = mostWaiting;
        this.longestWait = longestWait;
    }

    /** Returns when this thread has one of the user's turns. However that ends, the thread must {@link #leave}. */
    public void await(User user) {
        try {
            if (!user.mayDoAnything()) {
                awaitInLine(user);
            }
        } catch (InterruptedException cancelled) {
            Thread.currentThread().interrupt();
            throw new CodedException(ErrorCode.CANCELLED, "The request was cancelled while it waited to be planned.");
        }
    }

    private synchronized void awaitInLine(User user) throws InterruptedException {
        List<Thread> line = lines.computeIfAbsent(user.name(), name -> new ArrayList<>());
        if (line.size() - user.queries() >= mostWaiting) {
            throw new CodedException(
                    ErrorCode.LIMIT_REACHED,
                    "%s already has %d queries waiting. Try again when some have ended."
                            .formatted(user.name(), mostWaiting));
        }
        line.add(Thread.currentThread());
        long deadlineNanos = System.nanoTime() + longestWait.toNanos();
        while (line.indexOf(Thread.currentThread()) >= user.queries()) {
            if (deadlineNanos - System.nanoTime() <= 0) {
                throw new CodedException(
                        ErrorCode.LIMIT_REACHED,
                        "The query waited %d s while others of %s were being planned. Try later."
                                .formatted(longestWait.toSeconds(), user.name()));
            }
            TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
        }
    }

    /** Does nothing if the thread has left already. */
    public synchronized void leave(Thread thread) {
        lines.values().removeIf(line -> line.remove(thread) && line.isEmpty());
        notifyAll();
    }
}
