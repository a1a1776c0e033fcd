package hypercube.core.cache;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;

/**
 * Keeps one account of the bytes that cached items hold, and decides which of them must go. The items hold their own data,
 * and can all be computed again.
 *
 * <p>There is one rule. While the items hold more than the capacity, the one whose last lease ended longest ago is evicted.
 * An item with a lease is never evicted, so the account can be overdrawn until leases end. Lower ranks go first, and
 * no item is evicted to make room for those of a lower rank.
 *
 * <p>Any thread may call it. It calls the items under no lock.
 */
public final class AccountedCache {

    /** Items are told apart by {@code equals}. */
    public interface Item {
        /** Frees what it holds. Another thread may already have leased it again, as {@link #holds} then tells. */
        void evicted();

        /** If not, it is evicted as soon as its last lease ends. */
        default boolean isWorthKeeping() {
            return true;
        }

        /** It may change at any time. */
        default int rank() {
            return 0;
        }
    }

    /** Pins an item until it is closed. Only the first closing counts. */
    public interface Lease extends AutoCloseable {
        @Override
        void close();
    }

    private static final class Entry {
        long bytes;
        int leases;
    }

    /** In the order of eviction. */
    private final Map<Item, Entry> entries = new LinkedHashMap<>();

    private long capacityBytes;
    private long heldBytes;

    public AccountedCache(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Adds the item, with no bytes, unless it is there. */
    public Lease lease(Item item) {
        Entry entry;
        synchronized (this) {
            entry = entries.computeIfAbsent(item, any -> new Entry());
            entry.leases++;
        }
        var isClosed = new AtomicBoolean();
        return () -> {
            if (isClosed.compareAndSet(false, true)) {
                release(item, entry);
            }
        };
    }

    /** Sets what an item holds, and evicts others to make room. It does nothing if the item is not there. */
    public void charge(Item item, long bytes) {
        synchronized (this) {
            Entry entry = entries.get(item);
            if (entry != null) {
                heldBytes += bytes - entry.bytes;
                entry.bytes = bytes;
            }
        }
        makeRoom();
    }

    /** Takes an item that has been lost off the account, whatever leases it has. The item is not told. */
    public synchronized void forget(Item item) {
        Entry entry = entries.remove(item);
        heldBytes -= entry == null ? 0 : entry.bytes;
    }

    /** It takes effect with the next charge, or when the next lease ends. */
    public synchronized void resize(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    public synchronized boolean holds(Item item) {
        return entries.containsKey(item);
    }

    public synchronized boolean isLeased(Item item) {
        return holds(item) && entries.get(item).leases > 0;
    }

    /** Those that would be evicted last come first. */
    public synchronized List<Item> items() {
        var items = new ArrayList<>(entries.keySet());
        Collections.reverse(items);
        return items;
    }

    public synchronized long heldBytes() {
        return heldBytes;
    }

    private void release(Item item, Entry entry) {
        boolean isKept = item.isWorthKeeping();
        boolean isEvicted;
        synchronized (this) {
            entry.leases--;
            if (entries.remove(item, entry)) {
                entries.put(item, entry);
            }
            isEvicted = !isKept && entries.get(item) == entry && removeIfIdle(item);
        }
        if (isEvicted) {
            item.evicted();
        }
        makeRoom();
    }

    private void makeRoom() {
        List<Item> all;
        synchronized (this) {
            if (heldBytes <= capacityBytes) {
                return;
            }
            all = List.copyOf(entries.keySet());
        }
        var byRank = all.stream().collect(Collectors.groupingBy(Item::rank, TreeMap::new, Collectors.toList()));
        List<Item> evicted = new ArrayList<>();
        synchronized (this) {
            long lowerBytes = 0;
            for (List<Item> peers : byRank.values()) {
                for (Item item : peers) {
                    if (heldBytes - lowerBytes > capacityBytes && removeIfIdle(item)) {
                        evicted.add(item);
                    }
                }
                lowerBytes += bytesOf(peers);
            }
        }
        evicted.forEach(Item::evicted);
    }

    private boolean removeIfIdle(Item item) {
        boolean isIdle = holds(item) && !isLeased(item);
        if (isIdle) {
            forget(item);
        }
        return isIdle;
    }

    private long bytesOf(List<Item> items) {
        return items.stream()
                .filter(this::holds)
                .mapToLong(item -> entries.get(item).bytes)
                .sum();
    }
}
