package hypercube.core.shuffle;

import hypercube.core.join.IndexSchema;
import hypercube.core.join.LocalJoin;
import hypercube.core.join.TrieIndex;
import hypercube.core.tile.TileRows;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The indexes of a cell that are in memory, for all the threads that join it. An index is reserved before it is built,
 * and the first thread that needs it builds it. It stays until a lease is asked for that does not need it, so a region
 * finds the indexes that it has in common with the one before.
 */
final class IndexCache {
    /** An index, or a heap of strings that several indexes may point into. */
    private static final class Entry {
        private long bytes;
        private int leases;
        private Object built;

        Entry(long bytes) {
            this.bytes = bytes;
        }

        synchronized <T> T get(Class<T> type, Supplier<T> build) {
            built = built == null ? build.get() : built;
            return type.cast(built);
        }
    }

    /** Keeps some indexes from being dropped. */
    final class Lease implements AutoCloseable {
        private final Map<Object, Entry> held = new HashMap<>();

        LocalJoin.AtomInput input(IndexSchema schema) {
            TileRows rows = schema.rows();
            return cores -> held.get(schema).get(TrieIndex.class, () -> {
                byte[] heap =
                        schema.needsHeap() ? held.get(rows).get(byte[].class, () -> rows.unpackHeap(cores)) : null;
                return new TrieIndex(schema, heap, bytes -> tryGrow(schema, held.get(schema), bytes), cores);
            });
        }

        @Override
        public void close() {
            synchronized (IndexCache.this) {
                held.values().forEach(entry -> entry.leases--);
                if (held.values().stream().anyMatch(entry -> entry.leases == 0)) {
                    IndexCache.this.notifyAll();
                }
                held.clear();
            }
        }
    }

    private static final long WAIT_MILLIS = 50;
    private static final int MAX_WAITS = 4000;

    /** Joining this much of the indexes out of core would take about as long as one wait. */
    private static final long BYTES_PER_WAIT = 256 << 10;

    private final MemoryBudget memory;
    /** An index by its schema, and a heap by its rows. */
    private final Map<Object, Entry> entries = new HashMap<>();

    private int waitsForOtherCells;

    IndexCache(MemoryBudget memory) {
        this.memory = memory;
    }

    /** The memory that these indexes take together. */
    static long bytes(Collection<IndexSchema> schemas) {
        return parts(schemas).values().stream().mapToLong(bytes -> bytes).sum();
    }

    /** Null if there is no memory for those of the indexes that it lacks. It then keeps only what others have leased. */
    synchronized Lease tryLease(Collection<IndexSchema> schemas) {
        Map<Object, Long> parts = parts(schemas);
        dropIdleExcept(parts.keySet());
        long missing = parts.keySet().stream()
                .filter(part -> !entries.containsKey(part))
                .mapToLong(parts::get)
                .sum();
        if (missing > 0 && !memory.tryReserve(missing)) {
            dropIdle();
            return null;
        }
        var lease = new Lease();
        parts.forEach((part, bytes) -> lease.held.put(part, entries.computeIfAbsent(part, none -> new Entry(bytes))));
        lease.held.values().forEach(entry -> entry.leases++);
        return lease;
    }

    /**
     * Waits a moment for memory, or returns false if that has been done for too long. All threads share one allowance
     * for waiting on other cells. Each has its own for waiting on this cell's other slices, which happens at every region.
     *
     * @param waits how often this thread has waited for its present lease
     * @param wantedBytes of that lease. A large one is worth a longer wait
     */
    synchronized boolean awaitRoom(int waits, long wantedBytes) throws InterruptedException {
        if ((entries.isEmpty() ? waitsForOtherCells++ : waits) >= MAX_WAITS + wantedBytes / BYTES_PER_WAIT) {
            return false;
        }
        wait(WAIT_MILLIS);
        return true;
    }

    synchronized void dropIdle() {
        dropIdleExcept(Set.of());
    }

    /** Gives back all its memory, whoever has leased it. */
    synchronized void clear() {
        entries.values().forEach(entry -> memory.release(entry.bytes));
        entries.clear();
    }

    private synchronized boolean tryGrow(IndexSchema schema, Entry entry, long bytes) {
        boolean granted = entries.get(schema) == entry && memory.tryReserve(bytes);
        entry.bytes += granted ? bytes : 0;
        return granted;
    }

    /** The bytes of each entry that these indexes need. */
    private static Map<Object, Long> parts(Collection<IndexSchema> schemas) {
        Map<Object, Long> parts = new HashMap<>();
        for (IndexSchema schema : schemas) {
            parts.put(schema, schema.bytes());
            if (schema.needsHeap()) {
                parts.put(schema.rows(), schema.rows().heapBytes());
            }
        }
        return parts;
    }

    private void dropIdleExcept(Set<Object> wanted) {
        for (var all = entries.entrySet().iterator(); all.hasNext(); ) {
            var next = all.next();
            if (next.getValue().leases == 0 && !wanted.contains(next.getKey())) {
                memory.release(next.getValue().bytes);
                all.remove();
            }
        }
    }
}
