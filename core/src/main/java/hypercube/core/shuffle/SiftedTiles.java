package hypercube.core.shuffle;

import hypercube.core.join.LocalJoin;
import hypercube.core.query.Atom;
import hypercube.core.stats.KeyFilter;
import hypercube.core.tile.TileBlock;
import hypercube.core.tile.TileBlockHeader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * For each atom, blocks with at least the rows that a range of batches can use.
 *
 * <p>If each batch read the whole region, the time would grow as the square of the rows. So the batches are the leaves
 * of a tree. Each node sifts its parent's blocks once for all the batches below it, and writes the rows that pass to
 * disk. It holds only filters in memory, at two bytes for a key, and so can serve far more rows than would fit there.
 * The batches are divided until what they reach fits, as in a Grace hash join.
 */
final class SiftedTiles implements AutoCloseable {
    /** An atom that overflows its share of a leaf's room takes a second turn, and so do all after it. */
    private static final double LEAF_FILL = 0.4;

    /** A ring needs three filters at a time: where it began, and those before and after an atom. */
    private static final int FILTERS_IN_ROOM = 4;

    private final TileBuffer buffer;
    private final LocalJoin join;
    private final List<List<TileBlock>> blocks;
    private final BatchFilter batches;
    private final boolean isLeaf;
    private SpillFile file;
    /** How many the rows here would fill. */
    private int leaves;

    private int children;

    /** @param blocks by atom */
    SiftedTiles(TileBuffer buffer, LocalJoin join, List<List<TileBlock>> blocks, BatchFilter batches, boolean isLeaf) {
        this.buffer = buffer;
        this.join = join;
        this.blocks = new ArrayList<>(blocks);
        this.batches = batches;
        this.isLeaf = isLeaf;
    }

    List<TileBlock> blocks(int atom) {
        return blocks.get(atom);
    }

    BatchFilter batches() {
        return batches;
    }

    boolean isLeaf() {
        return isLeaf;
    }

    /** The node for the next share of the batches, or null. This node is sifted before its first. */
    SiftedTiles nextChild(long roomBytes) {
        int size = batches.to() - batches.from();
        if (children == 0) {
            leaves = (int) Math.max(1, Math.min(size, Math.ceil(sift(roomBytes) / (LEAF_FILL * roomBytes))));
        }
        int count = Math.min(Slice.SIFTING_FAN_OUT, leaves);
        if (children == count) {
            return null;
        }
        int from = batches.from() + (int) ((long) size * children / count);
        int to = batches.from() + (int) ((long) size * ++children / count);
        return new SiftedTiles(buffer, join, blocks, batches.ofBatches(from, to), count == leaves || to - from == 1);
    }

    /**
     * Rewrites each atom that this thins enough. That only saves time, so a disk that is full just makes it stop.
     *
     * @return the memory that the first atom and the thinned ones would take, which further division should reduce
     */
    private double sift(long roomBytes) {
        int[] atoms = join.order().atoms(join.query());
        BatchFilter filter = batches;
        long later = join.query().allAtoms();
        double bytes = 0;
        for (int atom : atoms) {
            later &= ~(1L << atom);
            double passing = filter.passing(blocks(atom), buffer.schema(atom), atom);
            if (passing <= Slice.WORTH_SIFTING || atom == atoms[0]) {
                bytes += passing * buffer.pickedBytes(atom, blocks(atom));
            }
            try {
                if (passing <= Slice.WORTH_SIFTING && blocks(atom).size() > 1) {
                    filter = rewrite(atom, filter, later, passing, roomBytes / FILTERS_IN_ROOM);
                }
            } catch (UncheckedIOException full) {
                break;
            }
            filter = filter.onlyFor(later);
        }
        return bytes;
    }

    @Override
    public void close() {
        if (file != null) {
            file.close();
            file = null;
        }
    }

    /** Returns the filter for the later atoms. */
    private BatchFilter rewrite(int atom, BatchFilter filter, long later, double passing, long filterBytes) {
        double rows = passing
                * blocks(atom).stream()
                        .mapToLong(block -> block.header().rows())
                        .sum();
        Map<Atom.Key, KeyFilter> onward = new HashMap<>();
        filter.keysShared(atom, later).forEach(key -> onward.put(key, KeyFilter.empty(rows, filterBytes)));
        var repacker = new BlockRepacker(buffer.schema(atom), atom, this::write);
        for (TileBlock block : blocks(atom)) {
            join.yieldToOthers();
            repacker.add(block, cursor -> {
                filter.apply(cursor, atom);
                onward.forEach((key, keys) -> keys.addAll(cursor.words(key.column()), cursor.picked()));
            });
        }
        blocks.set(atom, repacker.finish());
        BatchFilter within = filter;
        for (var entry : onward.entrySet()) {
            within = within.with(entry.getKey().variable(), entry.getValue());
        }
        return within;
    }

    private TileBlock write(byte[] bytes) {
        file = file == null ? buffer.newSpillFile() : file;
        return file.block(TileBlockHeader.read(bytes, 0), file.append(bytes));
    }
}
