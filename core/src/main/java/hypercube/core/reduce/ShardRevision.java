package hypercube.core.reduce;

import hypercube.core.reduce.ShardOperation.Revise;
import hypercube.core.reduce.ShardOperation.SemiJoin;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/** Runs one revision in one shard, a batch of keys at a time. */
final class ShardRevision {
    /** What the revision needs of the shard. */
    interface Host {
        CandidateRows candidates(AtomCopy rows, boolean getsMasks);

        BandSemiJoin semiJoin(int target, int source, boolean carriesMasks);

        void stopIfCancelled();
    }

    private final Revise revise;
    private final Host host;

    /** By end, and then by alternative. */
    private final CandidateRows[][] candidates;

    /** Null for an end that is no target. */
    private final LiveRows.Builder[][] results;

    /** By semi-join, and then by the target's alternative and the source's. */
    private final BandSemiJoin[][][] semiJoins;

    private final long[] keys = new long[CandidateRows.BATCH_KEYS];
    private final boolean[] isWanted = new boolean[CandidateRows.BATCH_KEYS];
    private long matchingPairs;

    ShardRevision(Revise revise, Host host) {
        this.revise = revise;
        this.host = host;
        this.candidates = new CandidateRows[revise.ends().size()][];
        this.results = new LiveRows.Builder[candidates.length][];
        for (int index = 0; index < candidates.length; index++) {
            int end = index;
            List<SemiJoin> own = revise.semiJoins().stream()
                    .filter(semiJoin -> semiJoin.target() == end)
                    .toList();
            boolean getsMasks = own.stream().anyMatch(SemiJoin::carriesMasks);
            candidates[end] = revise.ends().get(end).stream()
                    .map(rows -> host.candidates(rows, getsMasks))
                    .toArray(CandidateRows[]::new);
            if (!own.isEmpty()) {
                results[end] = Arrays.stream(candidates[end])
                        .map(rows -> new LiveRows.Builder(rows.shard.size(), rows.masks != null))
                        .toArray(LiveRows.Builder[]::new);
            }
        }
        this.semiJoins = revise.semiJoins().stream().map(this::prepare).toArray(BandSemiJoin[][][]::new);
    }

    /** Hands out each target's rows, and returns about how many pairs of the rows that are left share a key. */
    long run(int shards, BiConsumer<AtomCopy, LiveRows> revised) {
        for (int keyCount; (keyCount = CandidateRows.takeNextKeys(candidates[0], keys)) > 0; ) {
            host.stopIfCancelled();
            for (int index = 0, taken = 1; index < semiJoins.length; index++) {
                SemiJoin next = revise.semiJoins().get(index);
                for (; taken <= Math.max(next.target(), next.source()); taken++) {
                    take(taken, keyCount);
                }
                apply(semiJoins[index], candidates[next.target()], candidates[next.source()], keyCount);
            }
            collect(keyCount, 1);
        }
        for (long heavy = revise.heavyKeys(); heavy != 0; heavy &= heavy - 1) {
            for (CandidateRows[] end : candidates) {
                for (CandidateRows rows : end) {
                    rows.takeHeavy(Long.numberOfTrailingZeros(heavy));
                }
            }
            // Each of these rows also meets about as many in every other shard.
            collect(1, shards);
        }
        for (int end = 0; end < results.length; end++) {
            for (int index = 0; results[end] != null && index < results[end].length; index++) {
                revised.accept(revise.ends().get(end).get(index), results[end][index].build());
            }
        }
        return matchingPairs;
    }

    private BandSemiJoin[][] prepare(SemiJoin semiJoin) {
        return revise.ends().get(semiJoin.target()).stream()
                .map(target -> revise.ends().get(semiJoin.source()).stream()
                        .map(source -> host.semiJoin(target.atom(), source.atom(), semiJoin.carriesMasks()))
                        .toArray(BandSemiJoin[]::new))
                .toArray(BandSemiJoin[][]::new);
    }

    /** Only at the keys where the end before it still has rows. */
    private void take(int end, int keyCount) {
        for (int key = 0; key < keyCount; key++) {
            isWanted[key] = rowsAt(candidates[end - 1], key) > 0;
        }
        for (CandidateRows rows : candidates[end]) {
            rows.take(keys, keyCount, isWanted);
        }
    }

    /** A row keeps the bits of its mask that any of the source's alternatives supports. */
    private static void apply(BandSemiJoin[][] joins, CandidateRows[] targets, CandidateRows[] sources, int keyCount) {
        for (int index = 0; index < targets.length; index++) {
            CandidateRows target = targets[index];
            long[] kept = joins[index][0].match(target, sources[0], keyCount);
            for (int source = 1; source < sources.length; source++) {
                long[] also = joins[index][source].match(target, sources[source], keyCount);
                for (int row = 0; row < target.count; row++) {
                    kept[row] |= also[row];
                }
            }
            target.retain(kept, keyCount);
        }
    }

    /** At each key, the pairs are the product of the two largest numbers of rows. */
    private void collect(int keyCount, int pairsFactor) {
        for (int key = 0; key < keyCount; key++) {
            long most = 0;
            long second = 0;
            for (CandidateRows[] end : candidates) {
                int rows = rowsAt(end, key);
                second = Math.max(second, Math.min(most, rows));
                most = Math.max(most, rows);
            }
            matchingPairs += most * second * pairsFactor;
        }
        for (int end = 0; end < results.length; end++) {
            for (int index = 0; results[end] != null && index < results[end].length; index++) {
                CandidateRows rows = candidates[end][index];
                results[end][index].add(rows.rows, rows.masks, rows.count);
            }
        }
    }

    private static int rowsAt(CandidateRows[] end, int key) {
        int count = 0;
        for (CandidateRows rows : end) {
            count += rows.ends[key] - (key == 0 ? 0 : rows.ends[key - 1]);
        }
        return count;
    }
}
