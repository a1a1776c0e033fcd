package hypercube.core.route;

import java.io.Serializable;
import java.util.List;
import java.util.stream.IntStream;

/** Regions that are joined on one executor, which fetches each of their tiles once. Folding gives a cell several. */
public record Cell(List<GridRegion> regions) implements Serializable {
    public int[] tiles() {
        return regions.stream()
                .flatMapToInt(
                        region -> IntStream.range(0, region.firstTile().length).flatMap(region::tiles))
                .sorted()
                .distinct()
                .toArray();
    }

    /** Without the regions in which some atom has no rows, and which therefore have no output. */
    public Cell productive(long[] tileRows) {
        return new Cell(regions.stream()
                .filter(region -> IntStream.range(0, region.firstTile().length)
                        .allMatch(atom -> region.tiles(atom).anyMatch(tile -> tileRows[tile] > 0)))
                .toList());
    }
}
