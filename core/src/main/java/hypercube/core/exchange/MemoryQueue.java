package hypercube.core.exchange;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Lends out a fixed amount of memory, by urgency and then in the order of arrival, without blocking any thread. */
public final class MemoryQueue {
    private final long capacityBytes;
    private final Queue<Loan> waiting = new PriorityQueue<>(
            Comparator.comparing((Loan loan) -> loan.urgency).thenComparingLong(loan -> loan.arrival));
    private final AtomicLong arrivals = new AtomicLong();
    private long lentBytes;

    public MemoryQueue(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Closing it gives the memory back, or gives up the place in the queue. */
    public final class Loan implements AutoCloseable {
        private final long bytes;
        private final Urgency urgency;
        private final long arrival = arrivals.incrementAndGet();
        private final CompletableFuture<Void> granted = new CompletableFuture<>();
        private boolean isHeld;

        private Loan(long bytes, Urgency urgency) {
            this.urgency = urgency;
            this.bytes = bytes;
        }

        public CompletableFuture<Void> granted() {
            return granted.copy();
        }

        @Override
        public void close() {
            synchronized (MemoryQueue.this) {
                waiting.remove(this);
                lentBytes -= isHeld ? bytes : 0;
                isHeld = false;
            }
            granted.cancel(false);
            grant();
        }
    }

    /** A loan that is larger than the whole is granted when no other is out. */
    public Loan borrow(long bytes, Urgency urgency) {
        var loan = new Loan(Math.min(bytes, capacityBytes), urgency);
        synchronized (this) {
            waiting.add(loan);
        }
        grant();
        return loan;
    }

    private void grant() {
        List<Loan> granted = new ArrayList<>();
        synchronized (this) {
            while (!waiting.isEmpty() && lentBytes + waiting.peek().bytes <= capacityBytes) {
                Loan next = waiting.remove();
                next.isHeld = true;
                lentBytes += next.bytes;
                granted.add(next);
            }
        }
        granted.forEach(loan -> loan.granted.complete(null));
    }
}
