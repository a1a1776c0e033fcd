package hypercube.core.shuffle;

import hypercube.core.join.JoinOrder;
import hypercube.core.join.PartRange;
import hypercube.core.join.SlicePartitioner;
import hypercube.core.query.Atom;
import hypercube.core.query.JoinQuery;
import hypercube.core.stats.KeyFilter;
import hypercube.core.tile.BlockCursor;
import hypercube.core.tile.RowSets;
import hypercube.core.tile.TileBlock;
import hypercube.core.tile.WordHash;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The rows that a part of an out-of-core join can use: those of the first atom that are in the slice and in a range of
 * its batches, and those of any atom whose keys the atoms before it have.
 *
 * @param batches into how many the slice's rows of the first atom fall, by the hash of their first key
 * @param keys by variable
 */
record BatchFilter(
        JoinQuery query,
        JoinOrder order,
        PartRange parts,
        int batches,
        int from,
        int to,
        Map<Integer, KeyFilter> keys) {

    private static final int FEWEST_PROBED = 2;

    static BatchFilter of(JoinQuery query, JoinOrder order, PartRange parts, int batches) {
        return new BatchFilter(query, order, parts, batches, 0, batches, Map.of());
    }

    BatchFilter ofBatches(int first, int end) {
        return new BatchFilter(query, order, parts, batches, first, end, Map.of());
    }

    /** A variable's newest filter is the strongest, since its keys have passed the older ones. */
    BatchFilter with(int variable, KeyFilter filter) {
        Map<Integer, KeyFilter> more = new HashMap<>(keys);
        more.put(variable, filter);
        return new BatchFilter(query, order, parts, batches, from, to, more);
    }

    /** Lets go of the keys that none of these atoms has. */
    BatchFilter onlyFor(long atoms) {
        Map<Integer, KeyFilter> fewer = new HashMap<>(keys);
        fewer.keySet().removeIf(variable -> (query.holders(variable) & atoms) == 0);
        return new BatchFilter(query, order, parts, batches, from, to, fewer);
    }

    JoinOrder.Scan first() {
        return (JoinOrder.Scan) order.steps().get(0);
    }

    /** The atom's keys that any of the later atoms has too. */
    List<Atom.Key> keysShared(int atom, long later) {
        return query.atom(atom).keys().stream()
                .filter(key -> (query.holders(key.variable()) & later) != 0)
                .toList();
    }

    /** About what fraction of the blocks' rows pass. */
    double passing(List<TileBlock> blocks, TileSchema schema, int atom) {
        var cursor = new BlockCursor(schema.columns());
        double rows = 0;
        double passed = 0;
        for (int block : RowSets.evenlySpaced(FEWEST_PROBED + blocks.size() / 16, blocks.size())) {
            cursor.open(blocks.get(block), atom);
            apply(cursor, atom);
            rows += blocks.get(block).header().rows();
            passed += cursor.picked();
        }
        return (passed + 1) / (rows + 1);
    }

    void apply(BlockCursor cursor, int atom) {
        if (atom == first().atom() && order.partitioner().outOfCore()) {
            keepParts(cursor, query.atom(atom));
        }
        if (atom == first().atom() && to - from < batches) {
            keepBatches(cursor, query.atom(atom));
        }
        for (Atom.Key key : query.atom(atom).keys()) {
            KeyFilter filter = keys.get(key.variable());
            if (filter != null) {
                long[] words = cursor.words(key.column());
                filter.judge(words, cursor.picked());
                cursor.keepZeros(words);
            }
        }
    }

    /** Rows go by their first key, so that the next atom is thinned as much; or by all their words. */
    private void keepParts(BlockCursor cursor, Atom atom) {
        SlicePartitioner partitioner = order.partitioner();
        boolean keyed = !first().binds().isEmpty();
        long[] digests = keyed && partitioner.heavy().isEmpty() ? null : digests(cursor, atom);
        long[] words = keyed ? cursor.words(atom.column(first().binds().get(0))) : digests;
        for (int i = 0; i < cursor.picked(); i++) {
            boolean byKey = digests == null || keyed && !partitioner.isHeavy(words[i]);
            words[i] = parts.excludes(WordHash.index(byKey ? words[i] : digests[i]));
        }
        cursor.keepZeros(words);
    }

    /** Buckets, parts and indexes have each taken bits of one scrambling, so batches go by both. */
    private void keepBatches(BlockCursor cursor, Atom atom) {
        long[] words = cursor.words(atom.column(first().binds().get(0)));
        for (int i = 0; i < cursor.picked(); i++) {
            int batch = WordHash.range(WordHash.route(WordHash.index(words[i])), batches);
            words[i] = (batch - from | to - 1 - batch) >>> 31;
        }
        cursor.keepZeros(words);
    }

    private static long[] digests(BlockCursor cursor, Atom atom) {
        long[] digests = new long[cursor.picked()];
        for (int column : atom.columns()) {
            long[] words = cursor.words(column);
            for (int i = 0; i < digests.length; i++) {
                digests[i] = WordHash.index(digests[i]) + words[i];
            }
        }
        return digests;
    }
}
