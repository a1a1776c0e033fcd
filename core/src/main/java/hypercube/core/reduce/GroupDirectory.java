package hypercube.core.reduce;

import hypercube.core.layout.KeyGroups;
import hypercube.core.layout.KeyedShard;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/**
 * A fact that spares most of the search for a key's group. The range of a shard's keys is cut into about as many equal
 * slots as there are keys, and it has each slot's first group. Keys that are hashes or serial numbers fill the slots
 * evenly, and any others are searched for within their slot. See journal/decisions/lookups-in-shards.md.
 */
final class GroupDirectory {
    /** Making it costs about as much as searching for this part of the keys. */
    private static final int KEYS_FOR_A_SEARCH = 2;

    private static final int BATCH_GROUPS = 1024;

    private record Name() {}

    private final LongConsumer charge;
    private final AtomicLong searches = new AtomicLong();

    /** These three are set before the groups are. */
    private long least;

    private long most;
    private int shift;

    /** By slot, and one more. */
    private volatile int[] firstGroups;

    private GroupDirectory(LongConsumer charge) {
        this.charge = charge;
    }

    /** Null if the shard's is too large to keep. */
    static GroupDirectory of(ShardFacts facts, KeyedShard shard) {
        boolean fits = facts.admits((long) Integer.BYTES * shard.groups().ordinary());
        return fits ? facts.of(shard, new Name(), GroupDirectory::new) : null;
    }

    /**
     * Sets each wanted key's range to the groups among which it is if the shard has it, or returns false. The ranges of the
     * other keys are empty. No range goes beyond the last ordinary group.
     */
    boolean bracket(KeyGroups groups, long[] keys, int keyCount, int[] wantingRows, RangeSearches ranges) {
        if (firstGroups == null) {
            long before = searches.getAndAdd(keyCount);
            long enough = groups.ordinary() / KEYS_FOR_A_SEARCH;
            if (before > enough || before + keyCount <= enough) {
                return false;
            }
            make(groups);
        }
        int[] first = firstGroups;
        for (int key = 0; key < keyCount; key++) {
            int slot = slotOf(Math.max(least, Math.min(most, keys[key])));
            int from = ranges.from[key] = first[slot];
            ranges.to[key] = from + (Math.max(0, first[slot + 1] - 1 - from) & -wantingRows[key] >> 31);
        }
        return true;
    }

    private void make(KeyGroups groups) {
        int count = groups.ordinary();
        least = groups.key(0);
        most = groups.key(count - 1);
        int slotBits = Integer.SIZE - Integer.numberOfLeadingZeros(count);
        shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(most - least) - slotBits);
        int[] first = new int[slotOf(most) + 2];
        int[] batch = new int[BATCH_GROUPS];
        long[] keys = new long[BATCH_GROUPS];
        for (int from = 0; from < count; from += BATCH_GROUPS) {
            int start = from;
            int size = Math.min(BATCH_GROUPS, count - from);
            Arrays.setAll(batch, at -> start + at);
            groups.keys(batch, size, keys);
            for (int at = 0; at < size; at++) {
                first[slotOf(keys[at]) + 1]++;
            }
        }
        for (int slot = 1; slot < first.length; slot++) {
            first[slot] += first[slot - 1];
        }
        firstGroups = first;
        charge.accept((long) Integer.BYTES * first.length);
    }

    private int slotOf(long key) {
        return (int) (key - least >>> shift);
    }
}
