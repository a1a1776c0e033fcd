package hypercube.core.reduce;

import hypercube.core.layout.KeyGroups;
import hypercube.core.layout.KeyedShard;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongConsumer;

/**
 * What reductions have learnt of a member's shards, within a budget of bytes. A <i>fact</i> follows from a shard's rows
 * alone, and can be made again. So no result depends on which of them are kept, and those that were used longest ago
 * give way. Any thread may call it.
 */
final class ShardFacts {
    /** Rows that are picked here and there cost so many times as much as rows that are read in order. */
    static final int WORTH_EVALUATING_ALL = 4;

    /** What a fact takes before it has any array. */
    private static final int ENTRY_BYTES = 512;

    /** Finding the oldest takes a sort, so a part of the budget is freed at once. */
    private static final double KEPT_PART = 0.875;

    /** A shard is known by its keys' index, which stays the same when it gets more columns. */
    private record Key(KeyGroups shard, Object name) {}

    private static final class Entry {
        Object fact;
        volatile long lastUse;

        /** Guarded by the cache. */
        long bytes;
    }

    private final long budgetBytes;
    private final Map<Key, Entry> entries = new ConcurrentHashMap<>();
    private final AtomicLong clock = new AtomicLong();
    private long bytes;

    ShardFacts(long budgetBytes) {
        this.budgetBytes = budgetBytes;
    }

    /**
     * @param name is equal for facts that are the same in every shard, and is of another class for each type of fact
     * @param start makes the fact, and does no costly work. It is given the way to charge for what the fact later keeps
     */
    @SuppressWarnings("unchecked")
    <T> T of(KeyedShard shard, Object name, Function<LongConsumer, T> start) {
        var key = new Key(shard.groups(), name);
        Entry known = entries.get(key);
        if (known == null) {
            var added = new Entry();
            added.lastUse = clock.incrementAndGet();
            added.fact = start.apply(more -> charge(key, added, more));
            known = entries.computeIfAbsent(key, any -> added);
            charge(key, added, ENTRY_BYTES);
        }
        known.lastUse = clock.get();
        return (T) known.fact;
    }

    /** Whether a fact of this size leaves room for others. */
    boolean admits(long factBytes) {
        return factBytes <= budgetBytes / 2;
    }

    synchronized long bytes() {
        return bytes;
    }

    /** Drops what it knows of the shard, so that the shard can be freed. */
    synchronized void forget(KeyedShard shard) {
        entries.keySet().stream()
                .filter(key -> key.shard == shard.groups())
                .toList()
                .forEach(this::drop);
    }

    private synchronized void charge(Key key, Entry entry, long more) {
        if (entries.get(key) != entry) {
            return;
        }
        entry.bytes += more;
        bytes += more;
        if (bytes > budgetBytes) {
            // The times are copied, since other threads change them during the sort.
            var oldestFirst = entries.entrySet().stream()
                    .map(own -> Map.entry(own.getKey(), own.getValue().lastUse))
                    .sorted(Comparator.comparingLong(Map.Entry::getValue))
                    .iterator();
            while (bytes > KEPT_PART * budgetBytes && oldestFirst.hasNext()) {
                drop(oldestFirst.next().getKey());
            }
        }
    }

    private void drop(Key key) {
        bytes -= entries.remove(key).bytes;
    }
}
