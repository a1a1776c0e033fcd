package hypercube.core.shuffle;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/**
 * Hands what arrives from the network to the one thread that stores it. While it is full, whoever delivers waits, and so
 * stops reading from the network. That lasts only until the thread takes the next piece, or closes the queue.
 */
public final class ArrivalQueue<T> implements AutoCloseable {
    private final long capacityBytes;
    private final ToLongFunction<T> bytesOf;
    private final Queue<T> pieces = new ArrayDeque<>();
    private long heldBytes;
    private boolean isClosed;

    public ArrivalQueue(long capacityBytes, ToLongFunction<T> bytesOf) {
        this.capacityBytes = capacityBytes;
        this.bytesOf = bytesOf;
    }

    /** The last piece may overshoot the capacity. One that comes after the queue is closed is dropped. */
    public synchronized void put(T piece) throws InterruptedException {
        while (!isClosed && heldBytes >= capacityBytes) {
            wait();
        }
        if (!isClosed) {
            pieces.add(piece);
            heldBytes += bytesOf.applyAsLong(piece);
            notifyAll();
        }
    }

    /** Null if nothing has come in that time. */
    public synchronized T poll(long timeout, TimeUnit unit) throws InterruptedException {
        long end = System.nanoTime() + unit.toNanos(timeout);
        while (pieces.isEmpty() && end - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, end - System.nanoTime());
        }
        T piece = pieces.poll();
        if (piece != null) {
            heldBytes -= bytesOf.applyAsLong(piece);
            notifyAll();
        }
        return piece;
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        pieces.clear();
        notifyAll();
    }
}
