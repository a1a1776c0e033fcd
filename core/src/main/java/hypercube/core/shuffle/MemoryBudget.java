package hypercube.core.shuffle;

import java.util.concurrent.atomic.AtomicLong;

/** The host's account of an executor's memory. It never blocks; whoever is refused can work from disk. */
public interface MemoryBudget {
    boolean tryReserve(long bytes);

    void release(long bytes);

    /** The most that could be reserved if nobody else held any. */
    default long limit() {
        return Long.MAX_VALUE;
    }

    /** A part of this memory that never holds more than the limit. */
    default MemoryBudget capped(long limit) {
        var held = new AtomicLong();
        return new MemoryBudget() {
            @Override
            public boolean tryReserve(long bytes) {
                boolean granted = held.addAndGet(bytes) <= limit && MemoryBudget.this.tryReserve(bytes);
                held.addAndGet(granted ? 0 : -bytes);
                return granted;
            }

            @Override
            public void release(long bytes) {
                MemoryBudget.this.release(bytes);
                held.addAndGet(-bytes);
            }

            @Override
            public long limit() {
                return Math.min(limit, MemoryBudget.this.limit());
            }
        };
    }
}
