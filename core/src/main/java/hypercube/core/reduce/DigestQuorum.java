package hypercube.core.reduce;

import hypercube.core.layout.KeyGroups;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Drops the rows of one shard that lack their {@link Quorum} among those with the same key and further keys, as most pairs of
 * accounts that must have dealt twice do. It counts the hashes of a batch of keys' rows in a table that stays in a core's
 * cache. A collision only keeps rows, and so does a heavy key.
 */
final class DigestQuorum {
    /** So at most one row in so many is counted with another by chance. */
    private static final int COUNTERS_PER_ROW = 16;

    private static final int MOST_COUNTERS_LOG = 24;
    private static final long ODD_FACTOR = 0xC4CEB9FE1A85EC53L;

    private final Quorum quorum;
    private final CandidateRows[] members;
    private final KeyDigests[] digests;

    /** By member and row of the batch, its counter. */
    private final long[][] places;

    /** None goes beyond {@link #enough}. */
    private byte[] counters = new byte[0];

    private final int enough;

    DigestQuorum(Quorum quorum, CandidateRows[] members) {
        this.quorum = quorum;
        this.members = members;
        this.digests = Stream.generate(KeyDigests::new).limit(members.length).toArray(KeyDigests[]::new);
        this.places = new long[members.length][];
        this.enough = (int) Math.min(quorum.rows(), Byte.MAX_VALUE);
    }

    /** By member, the rows that are left. */
    List<LiveRows> apply() {
        var kept = Stream.of(members)
                .map(rows -> new LiveRows.Builder(rows.shard.size(), false))
                .toList();
        long[] keys = new long[CandidateRows.BATCH_KEYS];
        for (int keyCount; (keyCount = CandidateRows.takeNextKeys(members, keys)) > 0; ) {
            count(keyCount);
            for (int member = 0; member < members.length; member++) {
                kept.get(member).add(members[member].rows, null, keep(member));
            }
        }
        for (int member = 0; member < members.length; member++) {
            CandidateRows rows = members[member];
            KeyGroups groups = rows.shard.groups();
            for (int heavy = 0; heavy < groups.heavy(); heavy++) {
                rows.takeHeavy(heavy);
                kept.get(member).add(rows.rows, null, rows.count);
            }
        }
        return kept.stream().map(LiveRows.Builder::build).toList();
    }

    private void count(int keyCount) {
        long wanted = Long.SIZE;
        for (CandidateRows rows : members) {
            wanted += (long) COUNTERS_PER_ROW * rows.count;
        }
        int log = Math.min(MOST_COUNTERS_LOG, Long.SIZE - Long.numberOfLeadingZeros(wanted));
        counters = counters.length < 1 << log ? new byte[1 << log] : counters;
        Arrays.fill(counters, 0, 1 << log, (byte) 0);
        for (int member = 0; member < members.length; member++) {
            CandidateRows rows = members[member];
            long[] own = places[member] =
                    digests[member].of(quorum.members().get(member).furtherKeys(), rows);
            for (int key = 0, row = 0; key < keyCount; key++) {
                for (int end = rows.ends[key]; row < end; row++) {
                    own[row] = (own[row] + key) * ODD_FACTOR >>> Long.SIZE - log;
                }
            }
            for (int row = 0; row < rows.count; row++) {
                int before = counters[(int) own[row]];
                counters[(int) own[row]] = (byte) (before + (before - enough >>> 31));
            }
        }
    }

    /** Moves the member's rows that have the quorum to the front, and returns how many they are. */
    private int keep(int member) {
        int[] rows = members[member].rows;
        long[] own = places[member];
        int left = 0;
        for (int row = 0; row < members[member].count; row++) {
            rows[left] = rows[row];
            left += 1 - (counters[(int) own[row]] - enough >>> 31);
        }
        return left;
    }
}
