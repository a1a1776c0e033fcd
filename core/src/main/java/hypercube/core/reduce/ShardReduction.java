package hypercube.core.reduce;

import hypercube.core.layout.KeyGroups;
import hypercube.core.layout.KeyedShard;
import hypercube.core.layout.LocalLayout;
import hypercube.core.reduce.PassCounts.Figure;
import hypercube.core.reduce.ShardOperation.Revise;
import hypercube.core.reduce.ShardOperation.SemiJoin;
import hypercube.core.reduce.ShardOperation.Transfer;
import hypercube.core.tile.RowSets;
import hypercube.core.tile.WordHash;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** One query's live rows in one shard of each copy, and the operations that thin them. One thread at a time uses it. */
final class ShardReduction {
    private static final int SAMPLED_ROWS = 8192;
    private static final int LEAST_SAMPLED_ROWS = 16;

    private final ReductionPlan plan;
    private final LocalLayout layout;
    private final int place;
    private final List<RelationFilter> filters;
    private final Function<AtomCopy, int[]> coveredRows;
    private final Runnable stopIfCancelled;

    /** An atom is missing in a copy until a pass has looked at it there. */
    private final Map<AtomCopy, LiveRows> live = new HashMap<>();

    /** @param coveredRows the survivors of the covering query, in ascending order, or null where it has none to offer */
    ShardReduction(
            ReductionPlan plan,
            LocalLayout layout,
            int place,
            List<RelationFilter> filters,
            Function<AtomCopy, int[]> coveredRows,
            Runnable stopIfCancelled) {
        this.plan = plan;
        this.layout = layout;
        this.place = place;
        this.filters = filters;
        this.coveredRows = coveredRows;
        this.stopIfCancelled = stopIfCancelled;
    }

    /** Takes in the transfers of the pass before. */
    void receive(List<ShardOperation> pass, List<byte[]> messages) {
        for (int index = 0; index < pass.size(); index++) {
            if (pass.get(index) instanceof Transfer transfer) {
                var target = new AtomCopy(transfer.from().atom(), transfer.toCopy());
                KeyedShard shard = shard(target);
                var twins = shard.twins().get(transfer.from().copy());
                live.merge(target, TwinMessages.receive(index, place, shard.size(), twins, messages), LiveRows::and);
            }
        }
    }

    PassCounts run(List<ShardOperation> pass, ObjIntConsumer<byte[]> toMember) {
        var counts = new PassCounts(plan.atoms().size());
        for (int index = 0; index < pass.size(); index++) {
            stopIfCancelled.run();
            ShardOperation operation = pass.get(index);
            if (operation instanceof ShardOperation.Sample) {
                IntStream.range(0, plan.atoms().size()).forEach(atom -> sample(atom, counts));
            } else if (operation instanceof ShardOperation.Scan scan) {
                scan(scan.rows());
            } else if (operation instanceof Revise revise) {
                counts.set(revise.atoms().get(0), Figure.MATCHING_PAIRS, revise(revise));
            } else if (operation instanceof ShardOperation.SeedMasks seed) {
                live.replaceAll((rows, before) -> before.withoutMasks());
                seed.atoms().forEach(rows -> seedMasks(rows, seed.salt()));
            } else if (operation instanceof Transfer transfer) {
                var twins = shard(transfer.from()).twins().get(transfer.toCopy());
                TwinMessages.send(
                        index, layout.shardAt(place), live.get(transfer.from()), twins, layout.assignment(), toMember);
            }
        }
        live.forEach((rows, left) -> {
            counts.set(rows, Figure.ROWS, left.count);
            counts.set(rows, Figure.MASK_BITS, left.maskBits());
            counts.set(rows, Figure.HEAVY_KEYS, left.heavyKeys(shard(rows).groups()));
        });
        return counts;
    }

    /** The live rows, encoded to be kept. */
    Map<AtomCopy, byte[]> survivors(Predicate<AtomCopy> isWanted) {
        Map<AtomCopy, byte[]> encoded = new HashMap<>();
        live.forEach((rows, left) -> {
            if (isWanted.test(rows)) {
                encoded.put(rows, RowSetCodec.encode(left.bits));
            }
        });
        return encoded;
    }

    private void sample(int atom, PassCounts counts) {
        var first = new AtomCopy(atom, 0);
        KeyedShard shard = shard(first);
        int[] covered = coveredRows.apply(first);
        int population = covered == null ? shard.size() : covered.length;
        int[] rows = RowSets.evenlySpaced(
                Math.max(LEAST_SAMPLED_ROWS, SAMPLED_ROWS / layout.spec().shards()), population);
        Arrays.setAll(rows, index -> covered == null ? rows[index] : covered[rows[index]]);
        long passing = filters.get(atom).keep(shard, rows, rows.length);
        counts.set(first, Figure.FILTERED_ROWS, passing * population / Math.max(1, rows.length));
    }

    private void scan(AtomCopy rows) {
        KeyedShard shard = shard(rows);
        RelationFilter filter = filters.get(rows.atom());
        int[] covered = coveredRows.apply(rows);
        live.put(
                rows,
                covered == null
                        ? new LiveRows(filter.scan(shard, stopIfCancelled), null)
                        : liveRows(shard, covered, filter.keep(shard, covered, covered.length)));
    }

    /** Returns about how many pairs of the rows that are left share a key. */
    private long revise(Revise revise) {
        List<AtomCopy> atoms = revise.atoms();
        var candidates = new CandidateRows[atoms.size()];
        var results = new LiveRows.Builder[atoms.size()];
        for (int index = 0; index < atoms.size(); index++) {
            int target = index;
            var own = revise.semiJoins().stream()
                    .filter(semiJoin -> semiJoin.target() == target)
                    .toList();
            candidates[index] = candidates(atoms.get(index), own.stream().anyMatch(SemiJoin::carriesMasks));
            if (!own.isEmpty()) {
                results[index] = new LiveRows.Builder(candidates[index].shard.size(), candidates[index].masks != null);
            }
        }
        var semiJoins = revise.semiJoins().stream()
                .map(semiJoin -> prepare(semiJoin, atoms))
                .toArray(BandSemiJoin[]::new);

        long pairs = 0;
        long[] keys = new long[CandidateRows.BATCH_KEYS];
        for (int keyCount; (keyCount = candidates[0].takeNextKeys(keys)) > 0; ) {
            stopIfCancelled.run();
            for (int index = 0, taken = 1; index < semiJoins.length; index++) {
                SemiJoin next = revise.semiJoins().get(index);
                for (; taken <= Math.max(next.target(), next.source()); taken++) {
                    candidates[taken].take(keys, keyCount, candidates[taken - 1]);
                }
                semiJoins[index].apply(candidates[next.target()], candidates[next.source()], keyCount);
            }
            pairs += matchingPairs(candidates, keyCount);
            collect(candidates, results);
        }
        for (long heavy = revise.heavyKeys(); heavy != 0; heavy &= heavy - 1) {
            int key = Long.numberOfTrailingZeros(heavy);
            if (key < layout.spec().heavyKeys().length) {
                for (CandidateRows rows : candidates) {
                    rows.takeHeavy(key);
                }
                // Each of these rows also meets about as many in every other shard.
                pairs += matchingPairs(candidates, 1) * layout.spec().shards();
                collect(candidates, results);
            }
        }
        for (int index = 0; index < atoms.size(); index++) {
            if (results[index] != null) {
                live.put(atoms.get(index), results[index].build());
            }
        }
        return pairs;
    }

    private CandidateRows candidates(AtomCopy rows, boolean getsMasks) {
        KeyedShard shard = shard(rows);
        LiveRows known = live.get(rows);
        if (known != null) {
            return new CandidateRows(shard, known, null, getsMasks || known.masks != null);
        }
        int[] covered = coveredRows.apply(rows);
        return new CandidateRows(
                shard,
                covered == null ? null : liveRows(shard, covered, covered.length),
                filters.get(rows.atom()),
                getsMasks);
    }

    private BandSemiJoin prepare(SemiJoin semiJoin, List<AtomCopy> atoms) {
        int target = atoms.get(semiJoin.target()).atom();
        int source = atoms.get(semiJoin.source()).atom();
        return new BandSemiJoin(plan.bounds(), target, source, orderColumn(source), semiJoin.carriesMasks());
    }

    private static void collect(CandidateRows[] candidates, LiveRows.Builder[] results) {
        for (int index = 0; index < candidates.length; index++) {
            if (results[index] != null) {
                results[index].add(candidates[index].rows, candidates[index].masks, candidates[index].count);
            }
        }
    }

    /** At each key, the product of the two largest numbers of rows. */
    private static long matchingPairs(CandidateRows[] candidates, int keyCount) {
        long pairs = 0;
        for (int key = 0; key < keyCount; key++) {
            long most = 0;
            long second = 0;
            for (CandidateRows atom : candidates) {
                int rows = atom.ends[key] - (key == 0 ? 0 : atom.ends[key - 1]);
                second = Math.max(second, Math.min(most, rows));
                most = Math.max(most, rows);
            }
            pairs += most * second;
        }
        return pairs;
    }

    private void seedMasks(AtomCopy rows, int salt) {
        LiveRows before = live.get(rows);
        KeyGroups groups = shard(rows).groups();
        int size = shard(rows).size();
        long[] masks = new long[before.count];
        int group = -1;
        for (int index = 0, row = -1; index < masks.length; index++) {
            row = RowSets.next(before.bits, row + 1, size);
            if (group < 0 || row >= groups.end(group)) {
                group = row < groups.start(groups.ordinary())
                        ? groups.groupOf(row)
                        : Math.max(group, groups.ordinary());
                while (row >= groups.end(group)) {
                    group++;
                }
            }
            long key = group < groups.ordinary()
                    ? groups.key(group)
                    : layout.spec().heavyKeys()[group - groups.ordinary()];
            masks[index] = 1L << WordHash.route(WordHash.index(key) + salt);
        }
        live.put(rows, new LiveRows(before.bits, masks));
    }

    private static LiveRows liveRows(KeyedShard shard, int[] rows, int count) {
        var builder = new LiveRows.Builder(shard.size(), false);
        builder.add(rows, null, count);
        return builder.build();
    }

    private KeyedShard shard(AtomCopy rows) {
        return layout.shard(plan.atoms().get(rows.atom()).table(), rows.copy(), place);
    }

    private int orderColumn(int atom) {
        return layout.spec().tables().get(plan.atoms().get(atom).table()).orderColumn();
    }
}
