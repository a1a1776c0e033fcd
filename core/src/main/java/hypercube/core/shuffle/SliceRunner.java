package hypercube.core.shuffle;

import hypercube.core.join.LocalJoin;
import hypercube.core.route.GridRegion;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * Runs the join over a slice's regions, in the memory that can be had. At best, tiles are unpacked once for all the
 * slices of a cell; else once for this slice; and else each region is {@link OutOfCoreJoin sifted}.
 */
public final class SliceRunner implements AutoCloseable {
    private final TileBuffer holding;
    private final Slice slice;
    private final LocalJoin join;
    private final Iterator<GridRegion> regions;
    private final Map<List<Integer>, UnpackedTiles> unpacked;
    private OutOfCoreJoin sifting;
    private long reserved;

    /** @param cores how many slices may run at once in the holding's memory */
    public SliceRunner(TileBuffer holding, Slice slice, LocalJoin join, int cores) throws InterruptedException {
        this.holding = holding;
        this.slice = slice;
        this.join = join;
        this.regions = slice.cell().regions().iterator();
        boolean mustSift = join.order().division().sifted();
        var shared =
                mustSift || slice.isPiece() ? null : holding.shared(slice.cell().regions(), join);
        if (shared != null) {
            unpacked = shared;
            return;
        }
        long wanted = holding.unpackedBytes(slice.cell().regions());
        reserved = Math.min(wanted, holding.memory().limit() / cores);
        while (reserved > 0 && !holding.memory().tryReserve(reserved)) {
            // Reading a piece from disk once costs far less than sifting it.
            boolean madeRoom = reserved == wanted && !mustSift && holding.spill();
            reserved = madeRoom ? reserved : reserved * 15 / 16;
        }
        unpacked = reserved == wanted && !mustSift ? new HashMap<>() : null;
    }

    /** Moves the join's cursors to the next tuple. */
    public boolean next() {
        while (!join.next()) {
            join.release();
            List<UnpackedTiles> inputs = sifting == null ? null : sifting.next();
            if (inputs != null) {
                join.start(inputs, slice.parts());
            } else if (!regions.hasNext()) {
                return false;
            } else if (unpacked != null) {
                join.start(holding.inputs(regions.next(), unpacked), slice.parts());
            } else {
                sifting = new OutOfCoreJoin(holding, regions.next(), slice.parts(), join, reserved);
            }
        }
        return true;
    }

    @Override
    public void close() {
        join.release();
        holding.memory().release(reserved);
        reserved = 0;
    }
}
