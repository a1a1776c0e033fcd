package hypercube.core.exchange;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Lends out a fixed amount of memory, first come first served, without blocking any thread. */
public final class MemoryQueue {
    private final long capacityBytes;
    private final Queue<Loan> waiting = new ArrayDeque<>();
    private long lentBytes;

    public MemoryQueue(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Closing it gives the memory back, or gives up the place in the queue. */
    public final class Loan implements AutoCloseable {
        private final long bytes;
        private final CompletableFuture<Void> granted = new CompletableFuture<>();
        private boolean isHeld;

        private Loan(long bytes) {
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

    public long capacityBytes() {
        return capacityBytes;
    }

    /** A loan that is larger than the whole is granted when no other is out. */
    public Loan borrow(long bytes) {
        var loan = new Loan(Math.min(bytes, capacityBytes));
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
