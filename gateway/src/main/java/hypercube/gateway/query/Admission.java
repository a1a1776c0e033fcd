package hypercube.gateway.query;

import hypercube.gateway.access.User;
import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Decides whose query runs next: of those within their user's limit, the oldest from a group that runs fewest. So
 * however much one group asks for, a newcomer gets the next free slot.
 *
 * <p>Each running group also gets a pool of Spark's fair scheduler, which shares the cores equally among them. Spark
 * never forgets a pool and sorts them all for every offer, so pools are numbered and reused rather than named.
 */
public final class Admission {
    private final int slots;
    private final int waitingPerAnalyst;
    private final List<Ticket> waiting = new ArrayList<>();
    private final Map<String, Integer> runningByUser = new HashMap<>();
    private final Map<String, Integer> runningByGroup = new HashMap<>();
    private final Map<String, Integer> poolByGroup = new HashMap<>();
    private final BitSet pools = new BitSet();
    private int running;
    private boolean paused;

    /** A place in the queue, and then a slot, until it is closed. */
    final class Ticket implements AutoCloseable {
        private final User user;
        private final String group;
        private final CompletableFuture<Integer> pool = new CompletableFuture<>();

        private Ticket(User user, String group) {
            this.user = user;
            this.group = group;
        }

        /** Completes with the group's pool when the query may run. */
        CompletableFuture<Integer> turn() {
            return pool.copy();
        }

        @Override
        public void close() {
            leave(this);
        }
    }

    Admission(int slots, int waitingPerAnalyst) {
        this.slots = slots;
        this.waitingPerAnalyst = waitingPerAnalyst;
    }

    synchronized Ticket enter(User user, String group) {
        long own = waiting.stream()
                .filter(ticket -> ticket.user.name().equals(user.name()))
                .count();
        if (!user.mayDoAnything() && own >= waitingPerAnalyst) {
            throw new CodedException(
                    ErrorCode.LIMIT_REACHED,
                    "%s already has %d queries waiting. Try again when some have ended.".formatted(user.name(), own));
        }
        var ticket = new Ticket(user, group);
        waiting.add(ticket);
        admit();
        return ticket;
    }

    /** Admits nothing more until {@link #resume}, and tells whether all that was admitted has ended. */
    public synchronized boolean pause() {
        paused = true;
        return running == 0;
    }

    public synchronized void resume() {
        paused = false;
        admit();
    }

    public synchronized int running() {
        return running;
    }

    private synchronized void leave(Ticket ticket) {
        if (waiting.remove(ticket)) {
            return;
        }
        running--;
        runningByUser.compute(ticket.user.name(), (user, count) -> count == 1 ? null : count - 1);
        if (runningByGroup.compute(ticket.group, (group, count) -> count == 1 ? null : count - 1) == null) {
            pools.clear(poolByGroup.remove(ticket.group));
        }
        admit();
    }

    private void admit() {
        for (Ticket next; !paused && running < slots && (next = fairest()) != null; running++) {
            waiting.remove(next);
            runningByUser.merge(next.user.name(), 1, Integer::sum);
            runningByGroup.merge(next.group, 1, Integer::sum);
            int pool = poolByGroup.computeIfAbsent(next.group, group -> pools.nextClearBit(0));
            pools.set(pool);
            next.pool.complete(pool);
        }
    }

    private Ticket fairest() {
        return waiting.stream()
                .filter(ticket -> runningByUser.getOrDefault(ticket.user.name(), 0) < ticket.user.queries())
                .reduce((older, newer) -> share(newer) < share(older) ? newer : older)
                .orElse(null);
    }

    private int share(Ticket ticket) {
        return runningByGroup.getOrDefault(ticket.group, 0);
    }
}
