package hypercube.core.shuffle;

import hypercube.core.tile.BlockCursor;
import hypercube.core.tile.RowGatherer;
import hypercube.core.tile.TileBlock;
import hypercube.core.tile.TileBlockHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Packs the rows that are picked for one atom into new blocks. It holds only one block's worth unpacked. */
final class BlockRepacker {
    private static final int BLOCK_BYTES = 64 << 10;

    private final TileSchema schema;
    private final int atom;
    private final Function<byte[], TileBlock> store;
    private final List<TileBlock> written = new ArrayList<>();
    private RowGatherer gatherer;
    private long rows;
    private long heapBytes;

    BlockRepacker(TileSchema schema, int atom, Function<byte[], TileBlock> store) {
        this.schema = schema;
        this.atom = atom;
        this.store = store;
        this.gatherer = new RowGatherer(schema.columns());
    }

    /** Takes the block's rows that serve the atom, and that {@code pick} does not drop. */
    void add(TileBlock block, Consumer<BlockCursor> pick) {
        long unpackedBytes = (long) Long.BYTES * schema.columns().length * gatherer.size() + gatherer.heapBytes();
        if (unpackedBytes >= BLOCK_BYTES || gatherer.size() + block.header().rows() > TileBlockHeader.MAX_ROWS) {
            flush();
        }
        gatherer.open(block, atom);
        pick.accept(gatherer);
        gatherer.take();
    }

    long rows() {
        return rows + gatherer.size();
    }

    long heapBytes() {
        return heapBytes + gatherer.heapBytes();
    }

    List<TileBlock> finish() {
        flush();
        return written;
    }

    private void flush() {
        if (gatherer.size() > 0) {
            rows = rows();
            heapBytes = heapBytes();
            written.add(store.apply(schema.pack(gatherer.rows(), atom)));
            gatherer = new RowGatherer(schema.columns());
        }
    }
}
