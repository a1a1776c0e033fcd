package hypercube.core.vector.spill;

import hypercube.core.shuffle.MemoryBudget;

/** Grants everything, and keeps count. */
public final class CountingMemory implements MemoryBudget {
    long heldBytes;
    long mostHeldBytes;

    @Override
    public boolean tryReserve(long bytes) {
        heldBytes += bytes;
        mostHeldBytes = Math.max(mostHeldBytes, heldBytes);
        return true;
    }

    @Override
    public void release(long bytes) {
        heldBytes -= bytes;
    }
}
