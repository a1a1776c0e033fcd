package hypercube.core.shuffle;

import hypercube.core.join.JoinOrder;
import hypercube.core.join.LocalJoin;
import hypercube.core.join.PartRange;
import hypercube.core.join.SlicePartitioner;
import hypercube.core.query.Atom;
import hypercube.core.route.GridRegion;
import hypercube.core.stats.KeyFilter;
import hypercube.core.tile.ParallelLoop;
import hypercube.core.tile.RowGatherer;
import hypercube.core.tile.TileBlock;
import hypercube.core.tile.WordHash;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Takes a region that is too large for memory apart into joins that fit.
 *
 * <p>The atoms are nested loops over batches of their rows. A batch takes only the rows whose keys the outer batches
 * have, so a small outer batch makes for small inner ones, and the inner loops seldom need a second turn. The other
 * rows are only streamed past a filter, which costs a tenth of indexing them.
 */
final class OutOfCoreJoin {
    /** Less is not worth the many turns that smaller batches would take. */
    private static final long LEAST_BYTES = 4 << 20;

    private static final int MOST_BATCHES_IN_LESS = 32;

    private final LocalJoin join;
    private final PartRange parts;
    private final long roomBytes;
    private final List<BatchLoop> loops = new ArrayList<>();
    private int depth;
    private int batches;

    OutOfCoreJoin(TileBuffer buffer, GridRegion region, PartRange parts, LocalJoin join, long roomBytes) {
        this.join = join;
        this.parts = parts;
        this.roomBytes = roomBytes;
        for (int atom : join.order().atoms(join.query())) {
            loops.add(new BatchLoop(atom, buffer.blocks(region, atom), buffer.schema(atom)));
        }
    }

    /** The inputs of the next join, by atom; or null. The last ones must be out of use. */
    List<UnpackedTiles> next() {
        while (depth >= 0) {
            if (!loops.get(depth).nextBatch()) {
                depth--;
            } else if (depth < loops.size() - 1) {
                BatchLoop outer = loops.get(depth);
                loops.get(++depth).open(outer.filtersWithin());
            } else {
                var inputs = new UnpackedTiles[loops.size()];
                loops.forEach(loop -> inputs[loop.atom] = loop.batch);
                return List.of(inputs);
            }
        }
        return null;
    }

    private long allowance() {
        long room = batches < MOST_BATCHES_IN_LESS ? roomBytes : Math.max(roomBytes, LEAST_BYTES);
        long left = room - loops.stream().mapToLong(loop -> loop.bytes).sum();
        return (long) (left * Slice.shareOfRoom(loops.size() - depth));
    }

    private final class BatchLoop {
        private final int atom;
        private final List<TileBlock> blocks;
        private final TileSchema schema;
        /** By variable, the keys that the outer batches have. */
        private Map<Integer, KeyFilter> filters = Map.of();

        private int position;
        private UnpackedTiles batch;
        private long bytes;

        BatchLoop(int atom, List<TileBlock> blocks, TileSchema schema) {
            this.atom = atom;
            this.blocks = blocks;
            this.schema = schema;
        }

        void open(Map<Integer, KeyFilter> outer) {
            filters = outer;
            position = 0;
        }

        boolean nextBatch() {
            batch = null;
            bytes = 0;
            long allowance = allowance();
            var gatherer = new RowGatherer(schema.columns());
            while (position < blocks.size() && (gatherer.size() == 0 || bytes < allowance)) {
                join.yieldToOthers();
                gatherer.open(blocks.get(position++), atom);
                applyFilters(gatherer);
                gatherer.take();
                bytes = schema.pickedBytes(gatherer);
            }
            if (gatherer.size() > 0) {
                batch = new UnpackedTiles(gatherer.rows(), atom);
                batches++;
            }
            return batch != null;
        }

        /** A variable's newest filter is the strongest, since its keys have passed the older ones. */
        Map<Integer, KeyFilter> filtersWithin() {
            Map<Integer, KeyFilter> within = new HashMap<>(filters);
            List<BatchLoop> inner = loops.subList(depth, loops.size());
            for (Atom.Key key : join.query().atom(atom).keys()) {
                long holders = join.query().holders(key.variable());
                if (inner.stream().anyMatch(loop -> (holders >>> loop.atom & 1) != 0)) {
                    within.put(
                            key.variable(),
                            KeyFilter.of(batch.rows(ParallelLoop.UNCANCELLABLE).words(key.column())));
                }
            }
            return within;
        }

        private void applyFilters(RowGatherer gatherer) {
            if (depth == 0 && join.order().partitioner().outOfCore()) {
                keepParts(gatherer);
            }
            for (Atom.Key key : join.query().atom(atom).keys()) {
                KeyFilter filter = filters.get(key.variable());
                if (filter != null) {
                    long[] keys = gatherer.words(key.column());
                    filter.judge(keys, gatherer.picked());
                    gatherer.keepZeros(keys);
                }
            }
        }

        /** Rows go by their first key, so that the next atom is thinned as much; or by all their words. */
        private void keepParts(RowGatherer gatherer) {
            SlicePartitioner partitioner = join.order().partitioner();
            List<Integer> binds = ((JoinOrder.Scan) join.order().steps().get(0)).binds();
            boolean keyed = !binds.isEmpty();
            long[] digests = keyed && partitioner.heavy().isEmpty() ? null : digests(gatherer);
            long[] keys = keyed ? gatherer.words(join.query().atom(atom).column(binds.get(0))) : digests;
            for (int i = 0; i < gatherer.picked(); i++) {
                boolean byKey = digests == null || keyed && !partitioner.isHeavy(keys[i]);
                keys[i] = parts.excludes(WordHash.index(byKey ? keys[i] : digests[i]));
            }
            gatherer.keepZeros(keys);
        }

        private long[] digests(RowGatherer gatherer) {
            long[] digests = new long[gatherer.picked()];
            for (int column : join.query().atom(atom).columns()) {
                long[] words = gatherer.words(column);
                for (int i = 0; i < digests.length; i++) {
                    digests[i] = WordHash.index(digests[i]) + words[i];
                }
            }
            return digests;
        }
    }
}
