package hypercube.core.reduce;

import hypercube.core.query.Formula;
import hypercube.core.query.InequalityBound;
import hypercube.core.reduce.ShardOperation.Revise;
import hypercube.core.reduce.ShardOperation.SemiJoin;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs one revision in one shard, a batch of keys at a time. */
final class ShardRevision {
    /** What the revision needs of the shard. */
    interface Host {
        /** @param leadingRows how many rows of the first end will look for partners among these */
        CandidateRows candidates(AtomCopy rows, boolean getsMasks, long leadingRows);

        /** What the rows of each key are sorted by, or -1. */
        int orderColumn(int atom);

        void stopIfCancelled();
    }

    private final Revise revise;
    private final List<InequalityBound> bounds;
    private final Host host;

    /** By end, and then by alternative. */
    private final CandidateRows[][] candidates;

    /** Null for an end that is no target. */
    private final LiveRows.Builder[][] results;

    /** Null for a candidate that no earlier end gives one. */
    private final OrderEnvelope[][] envelopes;

    private final UnionSemiJoin[] semiJoins;

    private final long[] keys = new long[CandidateRows.BATCH_KEYS];
    private final int[] rowsByKey = new int[CandidateRows.BATCH_KEYS];
    private final int[] mostRows = new int[CandidateRows.BATCH_KEYS];
    private final int[] secondMostRows = new int[CandidateRows.BATCH_KEYS];
    private long matchingPairs;

    ShardRevision(Revise revise, List<InequalityBound> bounds, Host host) {
        this.bounds = bounds.stream().filter(bound -> isTested(bound, revise)).toList();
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
            long leadingRows = end == 0
                    ? 0
                    : Stream.of(candidates[0])
                            .mapToLong(CandidateRows::liveRows)
                            .sum();
            candidates[end] = revise.ends().get(end).stream()
                    .map(rows -> host.candidates(rows, getsMasks, leadingRows))
                    .toArray(CandidateRows[]::new);
            if (!own.isEmpty()) {
                results[end] = Arrays.stream(candidates[end])
                        .map(rows -> new LiveRows.Builder(rows.shard.size(), rows.masks != null))
                        .toArray(LiveRows.Builder[]::new);
            }
        }
        this.envelopes = new OrderEnvelope[candidates.length][];
        Arrays.setAll(
                envelopes,
                end -> IntStream.range(0, candidates[end].length)
                        .mapToObj(index -> envelope(end, index))
                        .toArray(OrderEnvelope[]::new));
        this.semiJoins = revise.semiJoins().stream().map(this::prepare).toArray(UnionSemiJoin[]::new);
        for (int index = 0; index < semiJoins.length; index++) {
            SemiJoin own = revise.semiJoins().get(index);
            int reverse = revise.semiJoins().indexOf(new SemiJoin(own.source(), own.target(), false));
            if (reverse > index) {
                semiJoins[index].shareWith(semiJoins[reverse]);
            }
        }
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
                semiJoins[index].apply(keyCount);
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

    private UnionSemiJoin prepare(SemiJoin semiJoin) {
        List<AtomCopy> targets = revise.ends().get(semiJoin.target());
        List<AtomCopy> sources = revise.ends().get(semiJoin.source());
        var digests =
                DigestFilter.of(bounds, targets, candidates[semiJoin.target()], sources, candidates[semiJoin.source()]);
        var joins = targets.stream()
                .map(target -> sources.stream()
                        .map(source -> new BandSemiJoin(
                                digests == null || semiJoin.carriesMasks() ? bounds : worthSearching(target, source),
                                target.atom(),
                                source.atom(),
                                host.orderColumn(source.atom()),
                                semiJoin.carriesMasks()))
                        .toArray(BandSemiJoin[]::new))
                .toArray(BandSemiJoin[][]::new);
        return new UnionSemiJoin(candidates[semiJoin.target()], candidates[semiJoin.source()], joins, digests);
    }

    /** After a {@link DigestFilter}, a digest tells something only about the partners that meet other bounds. */
    private List<InequalityBound> worthSearching(AtomCopy target, AtomCopy source) {
        var atoms = List.of(target.atom(), source.atom());
        var between = bounds.stream()
                .filter(bound -> atoms.contains(bound.low().atom())
                        && atoms.contains(bound.high().atom()))
                .toList();
        return between.stream().allMatch(DigestFilter::isOnDigests) ? List.of() : between;
    }

    private static boolean isTested(InequalityBound bound, Revise revise) {
        return Stream.of(bound.low(), bound.high())
                .allMatch(side -> !(side.formula() instanceof Formula.Digest digest)
                        || revise.ends().stream()
                                .anyMatch(end -> end.contains(new AtomCopy(side.atom(), digest.copy()))));
    }

    /** Rows outside it have no partner in that earlier end, so they are neither needed nor the partner of one that is. */
    private OrderEnvelope envelope(int end, int index) {
        int atom = revise.ends().get(end).get(index).atom();
        return IntStream.range(0, end)
                .mapToObj(source -> OrderEnvelope.of(
                        bounds,
                        atom,
                        candidates[end][index],
                        host.orderColumn(atom),
                        revise.ends().get(source),
                        candidates[source]))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /** Only at the keys where the end before it still has rows. */
    private void take(int end, int keyCount) {
        countRows(candidates[end - 1], keyCount);
        for (int index = 0; index < candidates[end].length; index++) {
            OrderEnvelope envelope = envelopes[end][index];
            candidates[end][index].take(
                    keys, keyCount, rowsByKey, envelope != null && envelope.load(keyCount) ? envelope : null);
        }
    }

    /** At each key, the pairs are the product of the two largest numbers of rows. */
    private void collect(int keyCount, int pairsFactor) {
        Arrays.fill(mostRows, 0, keyCount, 0);
        Arrays.fill(secondMostRows, 0, keyCount, 0);
        for (CandidateRows[] end : candidates) {
            countRows(end, keyCount);
            for (int key = 0; key < keyCount; key++) {
                secondMostRows[key] = Math.max(secondMostRows[key], Math.min(mostRows[key], rowsByKey[key]));
                mostRows[key] = Math.max(mostRows[key], rowsByKey[key]);
            }
        }
        for (int key = 0; key < keyCount; key++) {
            matchingPairs += (long) mostRows[key] * secondMostRows[key] * pairsFactor;
        }
        for (int end = 0; end < results.length; end++) {
            for (int index = 0; results[end] != null && index < results[end].length; index++) {
                CandidateRows rows = candidates[end][index];
                results[end][index].add(rows.rows, rows.masks, rows.count);
            }
        }
    }

    private void countRows(CandidateRows[] end, int keyCount) {
        Arrays.fill(rowsByKey, 0, keyCount, 0);
        for (CandidateRows rows : end) {
            for (int key = 0, first = 0; key < keyCount; first = rows.ends[key++]) {
                rowsByKey[key] += rows.ends[key] - first;
            }
        }
    }
}
