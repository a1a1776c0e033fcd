package hypercube.core.route;

import java.io.Serializable;
import java.util.List;

/**
 * Atoms of one source that share their tiles. A row is written once for all of them, with a mask of those it serves.
 *
 * @param columns what is shipped
 * @param firstTile for each combination of coordinates, the last axis varying fastest. A tile is cut again by the
 *     axes' refinement into {@link #refinement()} consecutive ones, so that a part of a cell can be fetched alone.
 */
public record RoutingGroup(int source, long atoms, int[] columns, List<RoutingAxis> axes, int[] firstTile)
        implements Serializable {
    public int refinement() {
        return axes.stream().mapToInt(RoutingAxis::refinement).reduce(1, Math::multiplyExact);
    }
}
