package hypercube.core.reduce;

import hypercube.core.exchange.ByteReader;
import hypercube.core.exchange.ByteWriter;
import hypercube.core.layout.FactColumn;
import hypercube.core.layout.KeyGroups;
import hypercube.core.layout.KeySeek;
import hypercube.core.layout.KeyedShard;
import hypercube.core.layout.LayoutSpec;
import hypercube.core.layout.LocalLayout;
import hypercube.core.layout.ShardAssignment;
import hypercube.core.reduce.PassCounts.Figure;
import hypercube.core.reduce.ShardOperation.Transfer;
import hypercube.core.tile.RowSets;
import hypercube.core.tile.WordHash;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** One query's live rows in one shard of each copy, and the operations that thin them. One thread at a time uses it. */
final class ShardReduction implements ShardRevision.Host {
    private static final int SAMPLED_ROWS = 8192;
    private static final int LEAST_SAMPLED_ROWS = 16;

    /** With a leading row for so many keys, scanning an atom's ranges is cheaper than testing the rows that are reached. */
    private static final int KEYS_WORTH_A_SCAN = 2;

    private final ReductionPlan plan;
    private final LocalLayout layout;
    private final List<FactColumn> facts;
    private final int number;
    private final List<RelationFilter> filters;
    private final Function<AtomCopy, int[]> coveredRows;
    private final Runnable stopIfCancelled;

    /** An atom is missing in a copy until a pass has looked at it there. */
    private final Map<AtomCopy, LiveRows> live = new HashMap<>();

    /** @param coveredRows the survivors of the covering query, in ascending order, or null where it has none to offer */
    ShardReduction(
            ReductionPlan plan,
            LocalLayout layout,
            List<FactColumn> facts,
            int number,
            List<RelationFilter> filters,
            Function<AtomCopy, int[]> coveredRows,
            Runnable stopIfCancelled) {
        this.plan = plan;
        this.layout = layout;
        this.facts = facts;
        this.number = number;
        this.filters = filters;
        this.coveredRows = coveredRows;
        this.stopIfCancelled = stopIfCancelled;
    }

    /**
     * @param sections what the transfers in the pass before have sent this shard
     * @param receivers where the shards will be in the next pass
     */
    PassCounts run(
            List<ShardOperation> pass,
            List<ShardOperation> before,
            List<TwinInbox.Section> sections,
            ShardAssignment receivers,
            TwinOutbox outbox) {
        Set<AtomCopy> changed = receive(before, sections);
        var counts = new PassCounts();
        for (int index = 0; index < pass.size(); index++) {
            stopIfCancelled();
            BatchArrays.reclaim();
            ShardOperation operation = pass.get(index);
            if (operation instanceof ShardOperation.Sample sample) {
                sample(sample.alike().get(0), counts);
            } else if (operation instanceof ShardOperation.Scan scan) {
                scan(scan.rows());
            } else if (operation instanceof ShardOperation.CountQuorum count) {
                countQuorum(count.quorum(), count.changes());
            } else if (operation instanceof ShardOperation.Revise revise) {
                counts.setMatchingPairs(
                        index,
                        new ShardRevision(revise, plan.bounds(), this)
                                .run(layout.spec().shards(), live::put));
            } else if (operation instanceof ShardOperation.SeedMasks seed) {
                forgetMasks(seed.component());
                seed.atoms().forEach(rows -> seedMasks(rows, seed.salt()));
            } else if (operation instanceof ShardOperation.Settle settle) {
                live.keySet().removeIf(settle::forgets);
                forgetMasks(settle.atoms());
            } else if (operation instanceof Transfer transfer) {
                var twins = shard(transfer.from()).twins().get(transfer.toCopy());
                counts.filterBytes +=
                        TwinMessages.send(index, number, live.get(transfer.from()), twins, receivers, outbox);
            }
            changed.addAll(operation.changes());
        }
        changed.retainAll(live.keySet());
        for (AtomCopy rows : changed) {
            LiveRows left = live.get(rows);
            counts.set(rows, Figure.ROWS, left.count);
            counts.set(rows, Figure.MASK_BITS, left.maskBits());
            counts.set(rows, Figure.HEAVY_KEYS, left.heavyKeys(shard(rows).groups()));
        }
        return counts;
    }

    /** The live rows, encoded to be kept. */
    Map<AtomCopy, byte[]> survivors(Predicate<AtomCopy> isWanted) {
        Map<AtomCopy, byte[]> encoded = new HashMap<>();
        live.forEach((rows, left) -> {
            if (isWanted.test(rows)) {
                encoded.put(rows, left.encode());
            }
        });
        return encoded;
    }

    /** Writes all its state between two passes, for the shard's other holder. */
    void handOver(ByteWriter out) {
        live.forEach((rows, left) -> {
            byte[] set = left.encode();
            out.number(rows.atom()).number(rows.copy()).number(set.length).append(set);
            out.number(left.masks == null ? 0 : 1);
            if (left.masks != null) {
                MaskCodec.write(left.masks, 0, left.count, out);
            }
        });
    }

    void takeOver(ByteReader in) {
        while (in.hasMore()) {
            var rows = new AtomCopy(in.smallNumber(), in.smallNumber());
            int[] left = RowSetCodec.decode(in.bytes(in.smallNumber()));
            long[] masks = in.smallNumber() == 0 ? null : new long[left.length];
            if (masks != null) {
                MaskCodec.read(in, masks, 0, masks.length);
            }
            live.put(rows, liveRows(shard(rows), left, left.length).withMasks(masks));
        }
    }

    /** Returns the copies that were told. */
    private Set<AtomCopy> receive(List<ShardOperation> pass, List<TwinInbox.Section> sections) {
        Set<AtomCopy> told = new HashSet<>();
        for (int index = 0; index < pass.size(); index++) {
            if (pass.get(index) instanceof Transfer transfer) {
                KeyedShard shard = shard(transfer.to());
                var twins = shard.twins().get(transfer.from().copy());
                LiveRows known = live.get(transfer.to());
                live.put(transfer.to(), TwinMessages.receive(index, shard.size(), twins, sections, known));
                told.add(transfer.to());
            }
        }
        return told;
    }

    private void sample(int atom, PassCounts counts) {
        for (int copy = 0; copy < table(atom).copies(); copy++) {
            var rows = new AtomCopy(atom, copy);
            KeyGroups groups = shard(rows).groups();
            counts.set(rows, Figure.TABLE_KEYS, groups.ordinary());
            counts.set(
                    rows,
                    Figure.HEAVY_KEYS,
                    IntStream.range(0, groups.heavy())
                            .filter(key -> groups.start(groups.ordinary() + key) < groups.end(groups.ordinary() + key))
                            .mapToLong(key -> 1L << key)
                            .sum());
        }
        var first = new AtomCopy(atom, 0);
        KeySeek seek = plan.atoms().get(atom).seek();
        if (seek != null) {
            counts.set(first, Figure.FILTERED_ROWS, live.get(new AtomCopy(atom, seek.copy())).count);
            return;
        }
        KeyedShard shard = shard(first);
        int[] covered = coveredRows.apply(first);
        int population = covered == null ? shard.size() : covered.length;
        int[] rows = RowSets.evenlySpaced(
                Math.max(LEAST_SAMPLED_ROWS, SAMPLED_ROWS / layout.spec().shards()), population);
        Arrays.setAll(rows, index -> covered == null ? rows[index] : covered[rows[index]]);
        long passing = filters.get(atom).keep(shard, rows, rows.length);
        counts.set(first, Figure.FILTERED_ROWS, passing * population / Math.max(1, rows.length));
    }

    private void countQuorum(Quorum quorum, List<AtomCopy> members) {
        members.stream().filter(rows -> !live.containsKey(rows)).forEach(this::scan);
        var shards = members.stream().map(this::shard).toList();
        Quorum.Member first = quorum.members().get(0);
        List<LiveRows> kept = members.stream().map(live::get).toList();
        if (first.furtherKeys() != null) {
            var candidates = members.stream().map(rows -> candidates(rows, false, 0));
            kept = new DigestQuorum(quorum, candidates.toArray(CandidateRows[]::new)).apply();
        }
        if (first.furtherKeys() == null || first.timeColumn() >= 0) {
            kept = new QuorumFilter(quorum, shards, kept).apply();
        }
        for (int member = 0; member < members.size(); member++) {
            live.put(members.get(member), kept.get(member));
        }
    }

    private void scan(AtomCopy rows) {
        KeyedShard shard = shard(rows);
        RelationFilter filter = filters.get(rows.atom());
        KeySeek seek = plan.atoms().get(rows.atom()).seek();
        int[] possible = seek != null && seek.copy() == rows.copy()
                ? seek.rows(layout.spec(), number, shard.groups())
                : coveredRows.apply(rows);
        live.put(
                rows,
                possible == null
                        ? LiveRows.ofBitmap(shard.size(), filter.scan(shard, stopIfCancelled))
                        : liveRows(shard, possible, filter.keep(shard, possible, possible.length)));
    }

    @Override
    public CandidateRows candidates(AtomCopy rows, boolean getsMasks, long leadingRows) {
        KeyedShard shard = shard(rows);
        RelationFilter filter = filters.get(rows.atom());
        LiveRows known = live.get(rows);
        if (known != null) {
            return new CandidateRows(shard, filter.facts, known, null, getsMasks || known.masks != null);
        }
        int[] covered = coveredRows.apply(rows);
        if (covered == null
                && filter.hasLimits()
                && KEYS_WORTH_A_SCAN * leadingRows > shard.groups().ordinary()) {
            var inRanges = LiveRows.ofBitmap(shard.size(), filter.inRanges(shard));
            return new CandidateRows(shard, filter.facts, inRanges, filter.withoutRanges(), getsMasks);
        }
        return new CandidateRows(
                shard,
                filter.facts,
                covered == null ? null : liveRows(shard, covered, covered.length),
                filter,
                getsMasks);
    }

    @Override
    public int orderColumn(int atom) {
        return table(atom).orderColumn();
    }

    @Override
    public void stopIfCancelled() {
        stopIfCancelled.run();
    }

    private void forgetMasks(List<Integer> atoms) {
        live.replaceAll((rows, before) -> atoms.contains(rows.atom()) ? before.withMasks(null) : before);
    }

    private void seedMasks(AtomCopy rows, int salt) {
        LiveRows before = live.get(rows);
        KeyGroups groups = shard(rows).groups();
        int[] seeded = before.rows();
        long[] masks = new long[seeded.length];
        int ordinary = before.countBelow(groups.start(groups.ordinary()));
        groups.keysOfRows(seeded, ordinary, masks);
        for (int heavy = 0, from = ordinary; heavy < groups.heavy(); heavy++) {
            int to = before.countBelow(groups.end(groups.ordinary() + heavy));
            Arrays.fill(masks, from, from = to, layout.spec().heavyKeys()[heavy]);
        }
        for (int index = 0; index < masks.length; index++) {
            masks[index] = 1L << WordHash.route(WordHash.index(masks[index]) + salt);
        }
        live.put(rows, before.withMasks(masks));
    }

    private static LiveRows liveRows(KeyedShard shard, int[] rows, int count) {
        var builder = new LiveRows.Builder(shard.size(), false);
        builder.add(rows, null, count);
        return builder.build();
    }

    private KeyedShard shard(AtomCopy rows) {
        int table = plan.atoms().get(rows.atom()).table();
        KeyedShard shard = layout.numbered(table, rows.copy(), number);
        for (FactColumn fact : facts) {
            shard = fact.addedTo(shard, table, rows.copy(), number);
        }
        return shard;
    }

    private LayoutSpec.Table table(int atom) {
        return layout.spec().tables().get(plan.atoms().get(atom).table());
    }
}
