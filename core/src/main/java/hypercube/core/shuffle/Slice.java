package hypercube.core.shuffle;

import hypercube.core.join.PartRange;
import hypercube.core.route.Cell;
import java.io.Serializable;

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

    /**
     * When a region is joined out of core, what one atom may take of the memory that is left for it and those after it.
     */
    public static double shareOfRoom(int atomsLeft) {
        return 2.0 / (atomsLeft + 1);
    }
}
