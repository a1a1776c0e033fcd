package hypercube.core.shuffle;

import hypercube.core.join.LocalJoin;
import hypercube.core.join.PartRange;
import hypercube.core.query.Atom;
import hypercube.core.query.JoinQuery;
import hypercube.core.route.GridRegion;
import hypercube.core.stats.KeyFilter;
import hypercube.core.tile.BlockCursor;
import hypercube.core.tile.TileBlock;
import hypercube.core.tile.TileRows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Takes a region that is too large for memory apart into joins that fit.
 *
 * <p>The atoms are nested loops over batches of their rows. A batch takes only the rows whose keys the outer batches
 * have, so a small outer batch makes for small inner ones, and the inner loops seldom need a second turn. The other
 * rows are only streamed past a filter, which costs a tenth of indexing them. Where the first atom has many batches,
 * most of those rows have been {@link SiftedTiles sifted out} beforehand.
 */
final class OutOfCoreJoin implements AutoCloseable {
    /** Less is not worth the many turns that smaller batches would take. */
    private static final long LEAST_BYTES = 4 << 20;

    private static final int MOST_BATCHES_IN_LESS = 32;

    /** A batch's strings are in one array, which needs the heap to have that much in one piece. */
    private static final int MOST_STRING_BYTES = 256 << 20;
    /** So are its records, which are less than half of this. */
    private static final long MOST_BATCH_BYTES = 2L << 30;
    /** With fewer batches than this, the first atom's rows are just taken as they come. */
    private static final double WORTH_A_TREE = 1.5;

    private final TileBuffer buffer;
    private final LocalJoin join;
    private final long roomBytes;
    /** The room that a leaf is cut to fit. */
    private final long leafBytes;

    private final List<BatchLoop> loops = new ArrayList<>();
    /** The nodes above the batch in hand, the lowest first. */
    private final Deque<SiftedTiles> path = new ArrayDeque<>();

    private SiftedTiles leaf;
    private int depth = -1;
    private int batches;

    OutOfCoreJoin(TileBuffer buffer, GridRegion region, PartRange parts, LocalJoin join, long roomBytes) {
        this.buffer = buffer;
        this.join = join;
        this.roomBytes = roomBytes;
        for (int atom : join.order().atoms(join.query())) {
            loops.add(new BatchLoop(atom, buffer.schema(atom)));
        }
        List<List<TileBlock>> blocks = IntStream.range(0, loops.size())
                .mapToObj(atom -> buffer.blocks(region, atom))
                .toList();
        double share = Slice.shareOfRoom(loops.size());
        double bytes = firstBytes(blocks.get(loops.get(0).atom), BatchFilter.of(join.query(), join.order(), parts, 1));
        this.leafBytes =
                bytes <= MOST_BATCHES_IN_LESS * share * roomBytes ? roomBytes : Math.max(roomBytes, LEAST_BYTES);
        double overflow = bytes / share / Math.max(1, leafBytes);
        int count = overflow < WORTH_A_TREE ? 1 : (int) (Slice.FINEST_SIFTING * overflow);
        enter(new SiftedTiles(
                buffer, join, blocks, BatchFilter.of(join.query(), join.order(), parts, count), count == 1));
    }

    /** The inputs of the next join, by atom; or null. The last ones must be out of use. */
    List<LocalJoin.AtomInput> next() {
        while (depth >= 0 || nextLeaf()) {
            if (!loops.get(depth).nextBatch()) {
                depth--;
            } else if (depth < loops.size() - 1) {
                BatchLoop outer = loops.get(depth);
                loops.get(++depth).open(outer.filterWithin());
            } else {
                var inputs = new LocalJoin.AtomInput[loops.size()];
                loops.forEach(loop -> inputs[loop.atom] = loop.batch);
                return List.of(inputs);
            }
        }
        return null;
    }

    @Override
    public void close() {
        while (!path.isEmpty()) {
            path.pop().close();
        }
    }

    /** About what the slice's rows of the first atom take; or 0 if they surely fit, or have no key to be divided by. */
    private double firstBytes(List<TileBlock> blocks, BatchFilter slice) {
        BatchLoop first = loops.get(0);
        if (slice.first().binds().isEmpty()
                || buffer.pickedBytes(first.atom, blocks) < Slice.shareOfRoom(loops.size()) * roomBytes) {
            return 0;
        }
        return buffer.pickedBytes(first.atom, blocks) * slice.passing(blocks, first.schema, first.atom);
    }

    private boolean nextLeaf() {
        while (depth < 0 && !path.isEmpty()) {
            SiftedTiles child = path.peek().nextChild(leafBytes);
            if (child == null) {
                path.pop().close();
            } else {
                enter(child);
            }
        }
        return depth >= 0;
    }

    private void enter(SiftedTiles node) {
        if (!node.isLeaf()) {
            path.push(node);
        } else {
            leaf = node;
            depth = 0;
            loops.get(0).open(node.batches());
        }
    }

    private long allowance() {
        long room = batches < MOST_BATCHES_IN_LESS ? roomBytes : Math.max(roomBytes, LEAST_BYTES);
        long left = room - loops.stream().mapToLong(loop -> loop.bytes).sum();
        return Math.min(MOST_BATCH_BYTES, (long) (left * Slice.shareOfRoom(loops.size() - depth)));
    }

    private final class BatchLoop {
        private final int atom;
        private final TileSchema schema;
        private BatchFilter filter;
        private int position;
        private TileRows rows;
        private LocalJoin.AtomInput batch;
        private long bytes;

        BatchLoop(int atom, TileSchema schema) {
            this.atom = atom;
            this.schema = schema;
        }

        void open(BatchFilter outer) {
            filter = outer;
            position = 0;
        }

        boolean nextBatch() {
            rows = null;
            batch = null;
            bytes = 0;
            long allowance = allowance();
            List<TileBlock> blocks = leaf.blocks(atom);
            var picked = new BlockRepacker(schema, atom, block -> TileBlock.of(block, 0));
            while (position < blocks.size() && (picked.rows() == 0 || bytes < allowance && takesNext(picked, blocks))) {
                join.yieldToOthers();
                picked.add(blocks.get(position++), cursor -> filter.apply(cursor, atom));
                bytes = buffer.pickedBytes(atom, picked.rows(), picked.heapBytes());
            }
            if (picked.rows() > 0) {
                List<TileBlock> packed = picked.finish();
                rows = new TileRows(() -> packed, schema.columns(), 1L << atom, buffer.extents(atom));
                batch = join.unsharedInput(atom, rows);
                batches++;
            }
            return batch != null;
        }

        private boolean takesNext(BlockRepacker picked, List<TileBlock> blocks) {
            return picked.heapBytes() + blocks.get(position).header().heapBytes() <= MOST_STRING_BYTES;
        }

        private KeyFilter keysOf(int column) {
            KeyFilter keys = KeyFilter.empty(rows.size(), Long.MAX_VALUE);
            BlockCursor cursor = rows.newCursor();
            for (TileBlock block : rows.blocks()) {
                cursor.open(block, atom);
                keys.addAll(cursor.words(column), cursor.picked());
            }
            return keys;
        }

        BatchFilter filterWithin() {
            long inner = JoinQuery.setOf(loops.stream().skip(depth).mapToInt(loop -> loop.atom));
            BatchFilter within = filter;
            for (Atom.Key key : filter.keysShared(atom, inner)) {
                within = within.with(key.variable(), keysOf(key.column()));
            }
            return within;
        }
    }
}
