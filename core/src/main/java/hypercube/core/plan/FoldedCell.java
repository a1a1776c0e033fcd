package hypercube.core.plan;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Points of a folded dimension that go to one cell, and the tiles that they need between them. */
final class FoldedCell {
    private final List<Integer> points = new ArrayList<>();
    private TileSet tiles = new TileSet(new int[0]);

    void add(int point, TileSet needed) {
        points.add(point);
        tiles = tiles.union(needed);
    }

    List<Integer> points() {
        return points;
    }

    /** By group. */
    int[] tileCounts(int atomGroups, IntUnaryOperator groupOf) {
        int[] counts = new int[atomGroups];
        for (int tile : tiles.tiles()) {
            counts[groupOf.applyAsInt(tile)]++;
        }
        return counts;
    }

    /**
     * A point that repeats a bucket needs few tiles, and would leave most of a worker idle. Such cells are put
     * together, as long as that gives none more points, or more tiles of any group, than another already has.
     */
    static List<FoldedCell> pack(Collection<FoldedCell> foldedCells, int[] mostTiles, IntUnaryOperator groupOf) {
        int mostPoints = mostPoints(foldedCells);
        List<FoldedCell> packed = new ArrayList<>();
        for (FoldedCell next : foldedCells.stream()
                .sorted(Comparator.comparingInt(foldedCell -> -foldedCell.points.size()))
                .toList()) {
            FoldedCell last = packed.isEmpty() ? null : packed.get(packed.size() - 1);
            FoldedCell both =
                    last != null && last.points.size() + next.points.size() <= mostPoints ? last.and(next) : null;
            if (both != null && both.isWithin(mostTiles, groupOf)) {
                packed.set(packed.size() - 1, both);
            } else {
                packed.add(next);
            }
        }
        return packed;
    }

    static int mostPoints(Collection<FoldedCell> foldedCells) {
        return foldedCells.stream()
                .mapToInt(foldedCell -> foldedCell.points.size())
                .max()
                .orElseThrow();
    }

    FoldedCell and(FoldedCell other) {
        var both = new FoldedCell();
        both.points.addAll(points);
        both.points.addAll(other.points);
        both.tiles = tiles.union(other.tiles);
        return both;
    }

    private boolean isWithin(int[] mostTiles, IntUnaryOperator groupOf) {
        int[] counts = tileCounts(mostTiles.length, groupOf);
        return IntStream.range(0, counts.length).allMatch(atomGroup -> counts[atomGroup] <= mostTiles[atomGroup]);
    }
}
