package hypercube.core.shuffle;

import hypercube.core.join.IndexSchema;
import hypercube.core.join.LocalJoin;
import hypercube.core.route.GridRegion;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Runs the join over a slice's regions, in the memory that can be had. At best, their indexes are built once for all the
 * slices of those regions. If there is no room for them, each region is {@link OutOfCoreJoin joined out of core}.
 */
public final class SliceRunner implements AutoCloseable {
    /** Cells that all wait with their packed tiles in memory may be waiting for each other. */
    private static final int WAITS_BEFORE_SPILLING = 40;

    private final TileBuffer buffer;
    private final LocalJoin join;
    /** By region and then by atom. */
    private final List<IndexSchema> schemas;

    private final IndexCache.Lease lease;
    private Slice slice;
    private int nextRegion;
    private OutOfCoreJoin outOfCore;
    private long reserved;

    /** @param cores how many slices may run at once in the buffer's memory */
    public SliceRunner(TileBuffer buffer, Slice slice, LocalJoin join, int cores) throws InterruptedException {
        this.buffer = buffer;
        this.slice = slice;
        this.join = join;
        this.schemas = slice.cell().regions().stream()
                .flatMap(region -> IntStream.range(0, join.query().size())
                        .mapToObj(atom -> join.indexSchema(atom, buffer.rows(region, atom), !slice.isPiece())))
                .toList();
        long wanted = IndexCache.bytes(schemas);
        boolean mayFit = !join.order().partitioner().outOfCore()
                && schemas.stream().allMatch(IndexSchema::fitsArrays)
                && (slice.sharesIndexes() || wanted <= buffer.memory().limit() / cores);
        this.lease = mayFit ? awaitLease(wanted) : null;
        if (lease == null) {
            reserveForBatches(cores);
        }
    }

    /**
     * Cuts the slice into at most so many, if that costs next to nothing. It does where all slices share the whole cell's
     * indexes. Elsewhere each might read the tiles again, so the slice stays whole.
     */
    public static List<Slice> divide(TileBuffer buffer, Slice slice, LocalJoin join, int cores, int most)
            throws InterruptedException {
        if (slice.isPiece()) {
            return List.of(slice);
        }
        try (var trial = new SliceRunner(buffer, slice, join, cores)) {
            return slice.parts().divide(trial.lease == null ? 1 : most).stream()
                    .map(parts -> new Slice(slice.cell(), parts, false))
                    .toList();
        }
    }

    /** Moves the join's cursors to the next tuple. */
    public boolean next() {
        List<GridRegion> regions = slice.cell().regions();
        while (!join.next()) {
            join.release();
            List<LocalJoin.AtomInput> inputs = outOfCore == null ? null : outOfCore.next();
            if (inputs != null) {
                join.start(inputs, slice.parts());
            } else if (nextRegion == regions.size()) {
                return false;
            } else if (lease != null) {
                join.start(leased(nextRegion++), slice.parts());
            } else {
                outOfCore = new OutOfCoreJoin(buffer, regions.get(nextRegion++), slice.parts(), join, reserved);
            }
        }
        return true;
    }

    /**
     * After a slice's last tuple, goes on to another slice if it needs the same indexes, which then cannot be dropped
     * between the two. Returns whether it did.
     */
    public boolean continueWith(Slice next) {
        boolean continues = lease != null && next.hasRegionsOf(slice);
        if (continues) {
            slice = next;
            nextRegion = 0;
        }
        return continues;
    }

    @Override
    public void close() {
        join.release();
        buffer.memory().release(reserved);
        reserved = 0;
        if (lease != null) {
            lease.close();
        }
        if (outOfCore != null) {
            outOfCore.close();
        }
    }

    private List<LocalJoin.AtomInput> leased(int region) {
        int atoms = join.query().size();
        return schemas.subList(region * atoms, (region + 1) * atoms).stream()
                .map(lease::input)
                .toList();
    }

    /**
     * Reading the tiles from disk costs far less than joining out of core, so they make room for the indexes. For shared
     * indexes it is also worth waiting a while, since without them every slice reads the tiles for itself.
     */
    private IndexCache.Lease awaitLease(long wanted) throws InterruptedException {
        for (int waits = 0; ; waits++) {
            IndexCache.Lease granted = buffer.indexes().tryLease(schemas);
            long spare = buffer.memory().limit() - wanted;
            if (granted != null || spare < 0) {
                return granted;
            }
            boolean mustSpill = !slice.sharesIndexes() || buffer.packedBytes() > spare;
            boolean madeRoom = mustSpill ? buffer.spill() : waits == WAITS_BEFORE_SPILLING && trySpill();
            if (!madeRoom
                    && !(slice.sharesIndexes()
                            && buffer.packedBytes() <= spare
                            && buffer.indexes().awaitRoom(waits, wanted))) {
                return null;
            }
            join.yieldToOthers();
        }
    }

    /** The tiles may as well stay in memory, so a disk that is full is no error. */
    private boolean trySpill() {
        try {
            return buffer.spill();
        } catch (UncheckedIOException full) {
            return false;
        }
    }

    /** Out of core the packed tiles stay in memory. A thread that took part of their room would leave another none. */
    private void reserveForBatches(int cores) {
        buffer.indexes().dropIdle();
        int atoms = join.query().size();
        long enough = IntStream.range(0, schemas.size())
                .mapToLong(at -> buffer.pickedBytes(
                        at % atoms,
                        schemas.get(at).rows().size(),
                        schemas.get(at).rows().heapBytes()))
                .sum();
        reserved = Math.min(atoms * enough, Math.max(0, buffer.memory().limit() - buffer.packedBytes()) / cores);
        while (reserved > 0 && !buffer.memory().tryReserve(reserved)) {
            reserved = reserved * 15 / 16;
        }
    }
}
