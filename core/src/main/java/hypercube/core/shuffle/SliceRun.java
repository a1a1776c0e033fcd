package hypercube.core.shuffle;

import hypercube.core.join.Join;
import hypercube.core.route.Region;
import hypercube.core.tile.Block;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * Runs the join over a slice's regions, in the memory that can be had. At best, tiles are unpacked once for all the
 * slices of a cell; else once for this slice; and at worst, a region's blocks are joined a batch of each atom at a time.
 */
public final class SliceRun implements AutoCloseable {
    /** So little is not worth the many passes that smaller batches would take. */
    private static final long LEAST_BYTES = 4 << 20;

    private static final int MAX_PASSES_WHEN_SMALL = 32;

    private final Holding holding;
    private final Slice slice;
    private final Join join;
    private final Iterator<Region> regions;
    private final Map<List<Integer>, Unpacked> unpacked;
    private Iterator<List<Unpacked>> inputs = Collections.emptyIterator();
    private long reserved;

    public SliceRun(Holding holding, Slice slice, Join join) throws InterruptedException {
        this.holding = holding;
        this.slice = slice;
        this.join = join;
        this.regions = slice.cell().regions().iterator();
        var shared = slice.isPiece() ? null : holding.shared(slice.cell().regions());
        if (shared != null) {
            unpacked = shared;
            return;
        }
        long wanted = holding.unpackedBytes(slice.cell().regions());
        reserved = wanted;
        // Small steps, since the passes over batches grow as a power of the shortfall.
        while (reserved > 0 && !holding.memory().tryReserve(reserved)) {
            reserved = reserved * 15 / 16;
        }
        unpacked = reserved == wanted ? new HashMap<>() : null;
    }

    /** Moves the join's cursors to the next tuple. */
    public boolean next() {
        while (!join.next()) {
            join.release();
            while (!inputs.hasNext()) {
                if (!regions.hasNext()) {
                    return false;
                }
                Region region = regions.next();
                inputs = unpacked == null
                        ? new Batches(region)
                        : List.of(holding.inputs(region, unpacked)).iterator();
            }
            join.start(inputs.next(), slice.parts());
        }
        return true;
    }

    @Override
    public void close() {
        join.release();
        holding.memory().release(reserved);
        reserved = 0;
    }

    /** Every combination of one batch of each atom's blocks. */
    private final class Batches implements Iterator<List<Unpacked>> {
        private final List<List<Block>> blocks = new ArrayList<>();
        private final int[] counts;
        private final int[] current;
        private final Unpacked[] batch;
        private boolean more = true;

        Batches(Region region) {
            int atoms = region.firstTile().length;
            counts = new int[atoms];
            current = new int[atoms];
            batch = new Unpacked[atoms];
            long[] bytes = new long[atoms];
            for (int atom = 0; atom < atoms; atom++) {
                blocks.add(holding.blocks(region, atom));
                bytes[atom] = holding.cargo(atom).unshared().unpackedBytes(blocks.get(atom));
                counts[atom] = 1;
            }
            while (divide(bytes)) {}
        }

        /** Cuts the atom with the largest batches once more, unless a combination already fits. */
        private boolean divide(long[] bytes) {
            int largest = -1;
            long total = 0;
            double passes = 1;
            for (int atom = 0; atom < counts.length; atom++) {
                total += bytes[atom] / counts[atom];
                passes *= counts[atom];
                boolean larger = largest < 0 || bytes[atom] / counts[atom] > bytes[largest] / counts[largest];
                largest = larger && counts[atom] < blocks.get(atom).size() ? atom : largest;
            }
            if (largest < 0 || total <= reserved || total <= LEAST_BYTES && passes >= MAX_PASSES_WHEN_SMALL) {
                return false;
            }
            counts[largest]++;
            return true;
        }

        @Override
        public boolean hasNext() {
            return more;
        }

        @Override
        public List<Unpacked> next() {
            for (int atom = 0; atom < batch.length; atom++) {
                if (batch[atom] == null) {
                    long size = blocks.get(atom).size();
                    int from = (int) (size * current[atom] / counts[atom]);
                    int to = (int) (size * (current[atom] + 1) / counts[atom]);
                    batch[atom] = new Unpacked(blocks.get(atom).subList(from, to), holding.cargo(atom));
                }
            }
            List<Unpacked> combination = List.of(batch);
            more = false;
            for (int atom = batch.length - 1; atom >= 0 && !more; atom--) {
                current[atom] = (current[atom] + 1) % counts[atom];
                batch[atom] = counts[atom] == 1 ? batch[atom] : null;
                more = current[atom] > 0;
            }
            return combination;
        }
    }
}
