package hypercube.core.shuffle;

import hypercube.core.join.IndexSchema;
import hypercube.core.join.PartRange;
import hypercube.core.route.Cell;
import java.io.Serializable;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * The unit of work: some parts of the join in some regions. It gives the same tuples wherever and whenever it runs.
 *
 * @param isPiece whether its regions use only some of the tiles that are fetched for it
 */
public record Slice(Cell cell, PartRange parts, boolean isPiece) implements Serializable {
    /** The children of a node of {@link SiftedTiles}. Each reads all of the node's rows. */
    public static final int SIFTING_FAN_OUT = 8;
    /** To make room for the other atoms, the first may be cut this many times finer than it needs itself. */
    public static final int FINEST_SIFTING = 32;
    /** An atom's rows are written again if no more than this fraction of them pass. */
    public static final double WORTH_SIFTING = 0.5;

    /** Out of core, a key is also in a filter and may have a fingerprint, and the directory of a small index has more slots. */
    private static final int BATCH_KEY_BYTES = 5;

    /** What a row takes in a batch of the out-of-core join, where it is packed and also indexed. */
    public static double pickedRowBytes(double packedBytes, int keys) {
        return 2 * packedBytes + IndexSchema.OVERHEAD_BYTES + BATCH_KEY_BYTES * keys;
    }

    /** Whether other slices of its regions are likely to run beside it. A piece that is joined whole has none. */
    public boolean sharesIndexes() {
        return !isPiece || !parts.equals(PartRange.ALL);
    }

    public boolean hasRegionsOf(Slice other) {
        return cell == other.cell || Arrays.deepEquals(tileRanges(), other.tileRanges());
    }

    private Object[] tileRanges() {
        return cell.regions().stream()
                .flatMap(region -> Stream.of(region.firstTile(), region.tileCount()))
                .toArray();
    }

    /**
     * When a region is joined out of core, what one atom may take of the memory that is left for it and those after it.
     */
    public static double shareOfRoom(int atomsLeft) {
        return 2.0 / (atomsLeft + 1);
    }
}
