package hypercube.core.reduce;

import hypercube.core.layout.KeyGroups;
import hypercube.core.layout.KeyedShard;
import hypercube.core.tile.RowSets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Drops the rows of one shard that lack their {@link Quorum}. A key's rows lie together, so they are counted without
 * hashing, and most keys have too few to be looked at. A heavy key's rows lie in every shard, and are all kept.
 */
final class QuorumFilter {
    private final Quorum quorum;
    private final Cursor[] cursors;

    /** The key's ticks in ascending order, and then the first and the last tick of each stretch that has the quorum. */
    private long[] ticks = new long[0];

    private long[] firsts = ticks;
    private long[] lasts = ticks;

    /** @param shards by member, as is {@code live} */
    QuorumFilter(Quorum quorum, List<KeyedShard> shards, List<LiveRows> live) {
        this.quorum = quorum;
        this.cursors = IntStream.range(0, shards.size())
                .mapToObj(member -> new Cursor(
                        shards.get(member),
                        live.get(member),
                        quorum.members().get(member).timeColumn()))
                .toArray(Cursor[]::new);
    }

    /** By member, the rows that are left. */
    List<LiveRows> apply() {
        for (Cursor least; (least = leastKey()) != null; ) {
            long key = least.key();
            int count = 0;
            for (Cursor cursor : cursors) {
                count += cursor.take(key);
            }
            int stretches = count < quorum.rows() ? 0 : findStretches(count);
            for (int member = 0; member < cursors.length && stretches > 0; member++) {
                cursors[member].keep(stretches);
            }
        }
        return Arrays.stream(cursors).map(Cursor::result).toList();
    }

    private Cursor leastKey() {
        Cursor least = null;
        for (Cursor cursor : cursors) {
            if (cursor.hasKey() && (least == null || cursor.key() < least.key())) {
                least = cursor;
            }
        }
        return least;
    }

    private int findStretches(int count) {
        if (ticks.length < count) {
            ticks = new long[2 * count];
            firsts = new long[2 * count];
            lasts = new long[2 * count];
        }
        int filled = 0;
        for (Cursor cursor : cursors) {
            for (int index = cursor.from; index < cursor.to; index++) {
                ticks[filled++] = cursor.tick(index);
            }
        }
        Arrays.sort(ticks, 0, count);
        int stretches = 0;
        for (int first = 0, last = (int) quorum.rows() - 1; last < count; first++, last++) {
            if (Long.compareUnsigned(ticks[last] - ticks[first], quorum.clock().span()) <= 0) {
                if (stretches == 0 || lasts[stretches - 1] < ticks[first]) {
                    firsts[stretches++] = ticks[first];
                }
                lasts[stretches - 1] = ticks[last];
            }
        }
        return stretches;
    }

    /** One member's live rows, a key at a time. */
    private final class Cursor {
        private final KeyGroups groups;
        private final int[] rows;
        private final long[] times;
        private final int ordinaryRows;
        private final long[] kept;
        private int group;

        private final int shardRows;

        /** The places in {@code rows} of the key that was last taken. */
        int from;

        int to;

        Cursor(KeyedShard shard, LiveRows live, int timeColumn) {
            groups = shard.groups();
            rows = live.rows();
            times = timeColumn < 0
                    ? null
                    : shard.gather(new int[] {timeColumn}, rows, 0, rows.length).words(0);
            int firstHeavy = Arrays.binarySearch(rows, groups.start(groups.ordinary()));
            ordinaryRows = firstHeavy < 0 ? -firstHeavy - 1 : firstHeavy;
            shardRows = shard.size();
            kept = RowSets.none(shardRows);
            IntStream.range(ordinaryRows, rows.length).forEach(index -> RowSets.add(kept, rows[index]));
            group = hasKey() ? groups.groupOf(rows[0]) : 0;
        }

        boolean hasKey() {
            return to < ordinaryRows;
        }

        long key() {
            return groups.key(group);
        }

        /** Returns how many rows have this key, which is at most the next one here. */
        int take(long key) {
            from = to;
            if (hasKey() && key() == key) {
                for (int end = groups.end(group); to < ordinaryRows && rows[to] < end; ) {
                    to++;
                }
                group = hasKey() ? groups.groupOf(rows[to]) : group;
            }
            return to - from;
        }

        long tick(int index) {
            return times == null ? 0 : quorum.clock().tick(times[index]);
        }

        void keep(int stretches) {
            for (int index = from; index < to; index++) {
                if (quorum.keepsWholeKeys() || isInAStretch(tick(index), stretches)) {
                    RowSets.add(kept, rows[index]);
                }
            }
        }

        LiveRows result() {
            return LiveRows.ofBitmap(shardRows, kept);
        }

        private boolean isInAStretch(long tick, int stretches) {
            int found = Arrays.binarySearch(firsts, 0, stretches, tick);
            return found >= 0 || found < -1 && tick <= lasts[-found - 2];
        }
    }
}
