package hypercube.core.shuffle;

import java.util.concurrent.atomic.AtomicLong;

/** One budget for holders that soon give their memory back, and for holders that keep it, which nobody may wait for. */
public final class SharedBudget {
    private final MemoryBudget whole;
    private final AtomicLong lastingBytes = new AtomicLong();

    public SharedBudget(MemoryBudget whole) {
        this.whole = whole;
    }

    public MemoryBudget lasting() {
        return new MemoryBudget() {
            @Override
            public boolean tryReserve(long bytes) {
                boolean granted = whole.tryReserve(bytes);
                lastingBytes.addAndGet(granted ? bytes : 0);
                return granted;
            }

            @Override
            public void release(long bytes) {
                lastingBytes.addAndGet(-bytes);
                whole.release(bytes);
            }
        };
    }

    /** Its limit is what the lasting holders have left. */
    public MemoryBudget passing() {
        return new MemoryBudget() {
            @Override
            public boolean tryReserve(long bytes) {
                return whole.tryReserve(bytes);
            }

            @Override
            public void release(long bytes) {
                whole.release(bytes);
            }

            @Override
            public long limit() {
                return whole.limit() - lastingBytes.get();
            }
        };
    }
}
