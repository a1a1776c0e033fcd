package hypercube.core.shuffle;

import hypercube.core.route.Cell;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The tiles that a cell must fetch, and what the mappers wrote to them.
 *
 * @param runs the tiles as ranges, each of which is one stretch of a mapper's file
 */
public record Manifest(int[] tiles, long[] weights, List<Run> runs, long rows, long bytes) implements Serializable {
    public record Run(int from, int to) implements Serializable {}

    public static Manifest of(Cell cell, TileTotals totals) {
        long[] rows = totals.rows().values();
        int[] tiles = IntStream.of(cell.tiles()).filter(tile -> rows[tile] > 0).toArray();
        List<Run> runs = new ArrayList<>();
        for (int tile : tiles) {
            Run last = runs.isEmpty() ? null : runs.get(runs.size() - 1);
            if (last != null && IntStream.range(last.to, tile).allMatch(between -> rows[between] == 0)) {
                runs.set(runs.size() - 1, new Run(last.from, tile + 1));
            } else {
                runs.add(new Run(tile, tile + 1));
            }
        }
        long[] weights = IntStream.of(tiles)
                .mapToLong(tile -> totals.weights().values()[tile])
                .toArray();
        return new Manifest(
                tiles, weights, runs, totals.rows().sum(tiles), totals.bytes().sum(tiles));
    }
}
