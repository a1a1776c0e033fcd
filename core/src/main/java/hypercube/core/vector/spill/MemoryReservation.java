package hypercube.core.vector.spill;

import hypercube.core.shuffle.MemoryBudget;

/** What one holder has reserved of a budget. One thread at a time uses it. */
public final class MemoryReservation implements AutoCloseable {
    /** An operator may keep so much without asking, so that it advances even when there is no memory to be had. */
    public static final long UNRESERVED_BYTES = 512 << 10;

    private final MemoryBudget budget;
    private long heldBytes;

    public MemoryReservation(MemoryBudget budget) {
        this.budget = budget;
    }

    /** Grows to at least so many bytes in all. If that is refused, it keeps what it had. */
    public boolean tryGrowTo(long bytes) {
        if (bytes > heldBytes && budget.tryReserve(bytes - heldBytes)) {
            heldBytes = bytes;
        }
        return bytes <= heldBytes;
    }

    /** Gives everything back. It may grow again afterwards. */
    @Override
    public void close() {
        if (heldBytes > 0) {
            budget.release(heldBytes);
            heldBytes = 0;
        }
    }
}
