package hypercube.core.exchange;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;

/**
 * Lends out a fixed amount of memory, first come first served, without blocking any thread. It may have a side lane: a
 * little more memory for loans that would otherwise wait, so that small ones pass large ones and never delay them.
 */
public final class MemoryQueue {
    private final Lane main;
    private final Lane side;
    private final Queue<Loan> waiting = new ArrayDeque<>();

    private static final class Lane {
        final long capacityBytes;
        long lentBytes;

        Lane(long capacityBytes) {
            this.capacityBytes = capacityBytes;
        }

        boolean hasRoom(long bytes) {
            return bytes <= capacityBytes - lentBytes;
        }
    }

    public MemoryQueue(long capacityBytes) {
        this(capacityBytes, 0);
    }

    public MemoryQueue(long capacityBytes, long sideBytes) {
        this.main = new Lane(capacityBytes);
        this.side = new Lane(sideBytes);
    }

    /** Closing it gives the memory back, or gives up the place in the queue. */
    public final class Loan implements AutoCloseable {
        private long bytes;
        private final CompletableFuture<Void> granted = new CompletableFuture<>();

        /** Null unless it is held. */
        private Lane lane;

        private Loan(long bytes) {
            this.bytes = bytes;
        }

        public CompletableFuture<Void> granted() {
            return granted.copy();
        }

        /** Gives back what it holds beyond so many bytes. */
        public void shrinkTo(long fewerBytes) {
            resize(held -> Math.min(held, fewerBytes));
        }

        /** For memory that is taken in any case. It may overdraw the queue, and later loans then wait for longer. */
        public void resizeTo(long takenBytes) {
            resize(held -> takenBytes);
        }

        private void resize(LongUnaryOperator change) {
            synchronized (MemoryQueue.this) {
                long changed = change.applyAsLong(bytes);
                if (lane == null || changed == bytes) {
                    return;
                }
                lane.lentBytes += changed - bytes;
                bytes = changed;
            }
            grant();
        }

        @Override
        public void close() {
            synchronized (MemoryQueue.this) {
                waiting.remove(this);
                if (lane != null) {
                    lane.lentBytes -= bytes;
                }
                lane = null;
            }
            granted.cancel(false);
            grant();
        }
    }

    public long capacityBytes() {
        return main.capacityBytes;
    }

    /** How many loans have yet to be granted. */
    public synchronized int waiting() {
        return waiting.size();
    }

    /** A loan that is larger than the whole is granted when no other is out. */
    public Loan borrow(long bytes) {
        var loan = new Loan(Math.min(bytes, main.capacityBytes));
        synchronized (this) {
            waiting.add(loan);
        }
        grant();
        return loan;
    }

    private void grant() {
        List<Loan> granted = new ArrayList<>();
        synchronized (this) {
            boolean isFirst = true;
            for (var loans = waiting.iterator(); loans.hasNext(); ) {
                Loan next = loans.next();
                Lane lane = isFirst && main.hasRoom(next.bytes) ? main : side;
                if (lane.hasRoom(next.bytes)) {
                    loans.remove();
                    next.lane = lane;
                    lane.lentBytes += next.bytes;
                    granted.add(next);
                } else {
                    isFirst = false;
                }
            }
        }
        granted.forEach(loan -> loan.granted.complete(null));
    }
}
