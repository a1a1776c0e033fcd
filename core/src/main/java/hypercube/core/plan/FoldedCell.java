package hypercube.core.plan;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Points of a folded dimension that go to one cell, and the tiles that they need between them. */
final class FoldedCell {
    /** A large grid has so few light bundles that packing them would change nothing. */
    private static final double WORTH_PACKING = 0.95;

    private final List<Integer> points = new ArrayList<>();
    private TileSet tiles = new TileSet(new int[0]);

    void add(int point, TileSet needed) {
        points.add(point);
        tiles = tiles.union(needed);
    }

    List<Integer> points() {
        return points;
    }

    /** By party. */
    int[] tileCounts(int parties, IntUnaryOperator partyOf) {
        int[] counts = new int[parties];
        for (int tile : tiles.tiles()) {
            counts[partyOf.applyAsInt(tile)]++;
        }
        return counts;
    }

    /**
     * A point that repeats a bucket needs few tiles, and would leave most of a worker idle. Such bundles are put
     * together, as long as that gives none more points, or more tiles of any party, than another already has.
     */
    static List<FoldedCell> pack(Collection<FoldedCell> bundles, int[] mostTiles, IntUnaryOperator partyOf) {
        int mostPoints = mostPoints(bundles);
        List<FoldedCell> packed = new ArrayList<>();
        for (FoldedCell next : bundles.stream()
                .sorted(Comparator.comparingInt(bundle -> -bundle.points.size()))
                .toList()) {
            FoldedCell last = packed.isEmpty() ? null : packed.get(packed.size() - 1);
            FoldedCell both =
                    last != null && last.points.size() + next.points.size() <= mostPoints ? last.and(next) : null;
            if (both != null && both.isWithin(mostTiles, partyOf)) {
                packed.set(packed.size() - 1, both);
            } else {
                packed.add(next);
            }
        }
        return packed.size() <= WORTH_PACKING * bundles.size() ? packed : List.copyOf(bundles);
    }

    static int mostPoints(Collection<FoldedCell> bundles) {
        return bundles.stream().mapToInt(bundle -> bundle.points.size()).max().orElseThrow();
    }

    private FoldedCell and(FoldedCell other) {
        var both = new FoldedCell();
        both.points.addAll(points);
        both.points.addAll(other.points);
        both.tiles = tiles.union(other.tiles);
        return both;
    }

    private boolean isWithin(int[] mostTiles, IntUnaryOperator partyOf) {
        int[] counts = tileCounts(mostTiles.length, partyOf);
        return IntStream.range(0, counts.length).allMatch(party -> counts[party] <= mostTiles[party]);
    }
}
