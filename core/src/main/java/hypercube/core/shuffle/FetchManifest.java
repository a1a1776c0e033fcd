package hypercube.core.shuffle;

import hypercube.core.route.Cell;
import hypercube.core.route.GridRegion;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The tiles that a cell must fetch, and what the mappers wrote to them.
 *
 * @param readers for each tile, an atom that reads it
 * @param runs the tiles as ranges, each of which is one stretch of a mapper's file
 */
public record FetchManifest(int[] tiles, int[] readers, long[] weights, List<TileRange> runs, long rows, long bytes)
        implements Serializable {
    public record TileRange(int from, int to) implements Serializable {}

    public static FetchManifest of(Cell cell, TileTotals totals) {
        long[] rows = totals.rows().values();
        int[] tiles = IntStream.of(cell.tiles()).filter(tile -> rows[tile] > 0).toArray();
        List<TileRange> runs = new ArrayList<>();
        for (int tile : tiles) {
            TileRange last = runs.isEmpty() ? null : runs.get(runs.size() - 1);
            if (last != null && IntStream.range(last.to, tile).allMatch(between -> rows[between] == 0)) {
                runs.set(runs.size() - 1, new TileRange(last.from, tile + 1));
            } else {
                runs.add(new TileRange(tile, tile + 1));
            }
        }
        long[] weights = IntStream.of(tiles)
                .mapToLong(tile -> totals.weights().values()[tile])
                .toArray();
        Map<Integer, Integer> readers = new HashMap<>();
        for (GridRegion region : cell.regions()) {
            IntStream.range(0, region.firstTile().length)
                    .forEach(atom -> region.tiles(atom).forEach(tile -> readers.put(tile, atom)));
        }
        return new FetchManifest(
                tiles,
                IntStream.of(tiles).map(readers::get).toArray(),
                weights,
                runs,
                totals.rows().sum(tiles),
                totals.bytes().sum(tiles));
    }
}
