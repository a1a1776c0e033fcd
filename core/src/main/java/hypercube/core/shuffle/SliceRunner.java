package hypercube.core.shuffle;

import hypercube.core.join.LocalJoin;
import hypercube.core.route.GridRegion;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * Runs the join over a slice's regions, in the memory that can be had. At best, tiles are unpacked once for all the
 * slices of a cell; else once for this slice; and else each region is {@link OutOfCoreJoin joined out of core}.
 */
public final class SliceRunner implements AutoCloseable {
    private final TileBuffer buffer;
    private final Slice slice;
    private final LocalJoin join;
    private final Iterator<GridRegion> regions;
    private final Map<List<Integer>, UnpackedTiles> unpacked;
    private OutOfCoreJoin outOfCore;
    private long reserved;

    /** @param cores how many slices may run at once in the buffer's memory */
    public SliceRunner(TileBuffer buffer, Slice slice, LocalJoin join, int cores) throws InterruptedException {
        this.buffer = buffer;
        this.slice = slice;
        this.join = join;
        this.regions = slice.cell().regions().iterator();
        boolean mustGoOutOfCore = mustGoOutOfCore(buffer, slice, join);
        var shared = sharedTiles(buffer, slice, join);
        if (shared != null) {
            unpacked = shared;
            return;
        }
        long wanted = buffer.unpackedBytes(slice.cell().regions());
        long limit = buffer.memory().limit();
        // Out of core the packed tiles stay in memory. A thread that took part of their room would leave another none.
        reserved = !mustGoOutOfCore && wanted <= limit / cores
                ? wanted
                : Math.min(wanted, Math.max(0, limit - buffer.packedBytes()) / cores);
        while (reserved > 0 && !buffer.memory().tryReserve(reserved)) {
            // Reading a piece from disk once costs far less than joining it out of core.
            boolean madeRoom = reserved == wanted && !mustGoOutOfCore && buffer.spill();
            reserved = madeRoom ? reserved : reserved * 15 / 16;
        }
        unpacked = reserved == wanted && !mustGoOutOfCore ? new HashMap<>() : null;
    }

    /**
     * Cuts the slice into at most so many, if that costs next to nothing. It does where all slices share the unpacked
     * tiles. Elsewhere each would read the tiles again, so the slice stays whole.
     */
    public static List<Slice> divide(TileBuffer buffer, Slice slice, LocalJoin join, int most)
            throws InterruptedException {
        return slice.parts().divide(sharedTiles(buffer, slice, join) == null ? 1 : most).stream()
                .map(parts -> new Slice(slice.cell(), parts, slice.isPiece()))
                .toList();
    }

    /** Moves the join's cursors to the next tuple. */
    public boolean next() {
        while (!join.next()) {
            join.release();
            List<UnpackedTiles> inputs = outOfCore == null ? null : outOfCore.next();
            if (inputs != null) {
                join.start(inputs, slice.parts());
            } else if (!regions.hasNext()) {
                return false;
            } else if (unpacked != null) {
                join.start(buffer.inputs(regions.next(), unpacked), slice.parts());
            } else {
                outOfCore = new OutOfCoreJoin(buffer, regions.next(), slice.parts(), join, reserved);
            }
        }
        return true;
    }

    @Override
    public void close() {
        join.release();
        buffer.memory().release(reserved);
        reserved = 0;
        if (outOfCore != null) {
            outOfCore.close();
        }
    }

    private static boolean mustGoOutOfCore(TileBuffer buffer, Slice slice, LocalJoin join) {
        return join.order().partitioner().outOfCore()
                || !buffer.fitsArrays(slice.cell().regions());
    }

    private static Map<List<Integer>, UnpackedTiles> sharedTiles(TileBuffer buffer, Slice slice, LocalJoin join)
            throws InterruptedException {
        return mustGoOutOfCore(buffer, slice, join) || slice.isPiece()
                ? null
                : buffer.shared(slice.cell().regions(), join);
    }
}
