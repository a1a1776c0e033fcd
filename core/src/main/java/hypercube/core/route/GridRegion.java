package hypercube.core.route;

import java.io.Serializable;
import java.util.stream.IntStream;

/** A point of the grid, or a refined part of one: for each atom, the consecutive tiles that are joined there. */
public record GridRegion(int[] firstTile, int[] tileCount) implements Serializable {
    public IntStream tiles(int atom) {
        return IntStream.range(firstTile[atom], firstTile[atom] + tileCount[atom]);
    }
}
