package hypercube.core.join;

import hypercube.core.tile.ParallelLoop;
import hypercube.core.tile.WordHash;
import java.util.Arrays;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/** A hash table from each scrambled key of a column to its run of rows. */
final class KeyHashTable {
    /** How far a pair may lie from its home. Random keys stay within this, so those that do not were made to collide. */
    private static final int MAX_DISTANCE = 2 * 128;

    /** Each key takes four words of one array. */
    static final int MAX_KEYS = 500_000_000;

    /** Pairs of a key and its range, each near where the key's high bits say. */
    private final long[] table;

    private final int capacity;

    /** Whether the keys collided, and are placed by {@link WordHash#slot} instead. That makes every search slower. */
    private boolean rehashed;

    /**
     * @param starts of partitions by the keys' high bits. Each fills its own section of the table, which fits the cache.
     */
    KeyHashTable(long[] keys, int[] starts, int distinct, ParallelLoop cores) {
        if (distinct > MAX_KEYS) {
            throw new IllegalArgumentException(String.format(
                    Locale.ROOT, "An index cannot hold %,d distinct keys, but at most %,d", distinct, MAX_KEYS));
        }
        int partitions = starts.length - 1;
        int section = 2 * distinct / partitions + 1;
        capacity = section * partitions;
        table = new long[2 * capacity];
        Queue<Long> overflow = new ConcurrentLinkedQueue<>();
        var crowded = new AtomicBoolean();
        cores.stretches(partitions, keys.length, (first, last) -> {
            int[] runs = new int[0];
            for (int partition = first; partition < last; partition++) {
                int rows = starts[partition + 1] - starts[partition];
                runs = runs.length > rows ? runs : new int[rows + rows / 4 + 1];
                int count = findRuns(keys, starts[partition], starts[partition + 1], runs);
                if (!fill(keys, runs, count, 2 * section * partition, 2 * section * (partition + 1), overflow)) {
                    crowded.set(true);
                }
            }
        });
        if (crowded.get() || !overflow.stream().allMatch(range -> insert(keys, range) <= MAX_DISTANCE)) {
            rehash(keys);
        }
    }

    /**
     * The range of each key, or the empty one. All searches take a step together and without branches, so that their
     * cache misses overlap.
     *
     * @param unfinished scratch space
     */
    void lookUp(long[] keys, int count, long[] ranges, int[] unfinished) {
        for (int i = 0; i < count; i++) {
            ranges[i] = read(home(keys[i]), keys[i]);
        }
        int searches = 0;
        for (int i = 0; i < count; i++) {
            unfinished[searches] = i;
            searches += (int) (ranges[i] >>> 63);
        }
        for (int distance = 2; searches > 0 && (rehashed || distance <= MAX_DISTANCE); distance += 2) {
            int kept = 0;
            for (int search = 0; search < searches; search++) {
                int i = unfinished[kept] = unfinished[search];
                int at = home(keys[i]) + distance;
                ranges[i] = read(at < table.length ? at : at - table.length, keys[i]);
                kept += (int) (ranges[i] >>> 63);
            }
            searches = kept;
        }
        for (int search = 0; search < searches; search++) {
            ranges[unfinished[search]] = 0;
        }
    }

    /** The range at a place; negative if it is another key's. */
    private long read(int at, long key) {
        long difference = table[at] ^ key;
        long range = table[at + 1];
        return range | (difference | -difference) & -range & Long.MIN_VALUE;
    }

    private static int findRuns(long[] keys, int from, int to, int[] runs) {
        int count = from < to ? 1 : 0;
        runs[0] = from;
        for (int at = from + 1; at < to; at++) {
            runs[count] = at;
            long difference = keys[at] ^ keys[at - 1];
            count += (int) ((difference | -difference) >>> 63);
        }
        runs[count] = to;
        return count;
    }

    /** Gives up, and returns false, if the keys are too crowded. */
    private boolean fill(long[] keys, int[] runs, int count, int start, int end, Queue<Long> overflow) {
        // One sweep brings the section into the cache far sooner than the insertions would.
        Arrays.fill(table, start, end, 0);
        for (int run = 0; run < count; run++) {
            long key = keys[runs[run]];
            long range = TrieIndex.range(runs[run], runs[run + 1]);
            int home = home(key);
            int at = free(home, end);
            if (at - home > MAX_DISTANCE || 2 * run > end - start + MAX_DISTANCE) {
                return false;
            } else if (at < end) {
                put(at, key, range);
            } else {
                overflow.add(range);
            }
        }
        return true;
    }

    private void rehash(long[] keys) {
        rehashed = true;
        Arrays.fill(table, 0);
        for (int from = 0, to = 1; to <= keys.length; to++) {
            if (to == keys.length || keys[to] != keys[from]) {
                insert(keys, TrieIndex.range(from, to));
                from = to;
            }
        }
    }

    /** Puts a run wherever there is room, and returns its distance from its home. */
    private int insert(long[] keys, long range) {
        long key = keys[TrieIndex.from(range)];
        int home = home(key);
        int at = free(home, table.length);
        at = at < table.length ? at : free(0, table.length);
        put(at, key, range);
        return Math.floorMod(at - home, table.length);
    }

    /** The first free place in a stretch, or its end. */
    private int free(int from, int to) {
        int at = from;
        while (at < to && table[at + 1] != 0) {
            at += 2;
        }
        return at;
    }

    private void put(int at, long key, long range) {
        table[at] = key;
        table[at + 1] = range;
    }

    private int home(long key) {
        return 2 * (rehashed ? WordHash.slot(key, capacity) : WordHash.range(key, capacity));
    }
}
