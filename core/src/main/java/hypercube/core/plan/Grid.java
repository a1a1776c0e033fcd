package hypercube.core.plan;

import hypercube.core.query.JoinQuery;
import hypercube.core.route.Cell;
import hypercube.core.route.GridRegion;
import hypercube.core.route.RoutingAxis;
import hypercube.core.route.RoutingGroup;
import hypercube.core.route.TileRouting;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The points of a planned grid, grouped into cells, and the routing that brings them their tiles. */
public final class Grid {
    private final GridScheme layout;
    private final int[] shares;
    private final int[] refinements;
    /** The coordinates that no fold ties. Points that differ in one of these are never in the same cell. */
    private final int[] untied;

    private final int[] partyOf;
    /** By atom, the coordinate that each axis of its lane stands for. */
    private final int[][] coordinates;

    private final List<RoutingGroup> lanes = new ArrayList<>();
    private final List<Cell> cells;
    private int tiles;

    /** @param refinement by dimension */
    Grid(GridPartitioning cuts, int[] refinement) {
        JoinQuery query = cuts.shares().facts().query();
        this.layout = cuts.shares().layout();
        int[] dimensionOf = IntStream.range(0, refinement.length)
                .flatMap(
                        dimension -> IntStream.range(0, layout.width(dimension)).map(i -> dimension))
                .toArray();
        this.shares = IntStream.of(dimensionOf).map(cuts::share).toArray();
        this.refinements = IntStream.of(dimensionOf)
                .map(dimension -> refinement[dimension])
                .toArray();
        this.untied = IntStream.range(0, shares.length)
                .filter(coordinate -> !layout.isFolded(dimensionOf[coordinate]))
                .toArray();
        this.partyOf = new int[query.size()];
        this.coordinates = new int[query.size()][];
        for (GridScheme.AtomGroup party : layout.parties()) {
            List<GridScheme.DimensionUse> holds = party.holds().stream()
                    .filter(hold -> cuts.share(hold.dimension()) * refinement[hold.dimension()] > 1)
                    .toList();
            for (int atom : JoinQuery.members(party.atoms())) {
                partyOf[atom] = lanes.size();
                coordinates[atom] = holds.stream()
                        .mapToInt(hold -> IntStream.range(0, hold.dimension())
                                        .map(layout::width)
                                        .sum()
                                + layout.coordinate(atom, hold))
                        .toArray();
            }
            List<RoutingAxis> axes = holds.stream()
                    .map(hold -> cuts.axis(lanes.size(), hold, refinement[hold.dimension()]))
                    .toList();
            lanes.add(lane(query, party.atoms(), axes));
        }
        this.cells = listCells();
    }

    public TileRouting routing() {
        return new TileRouting(lanes, tiles);
    }

    public List<Cell> cells() {
        return cells;
    }

    /** Smaller cells that do the same work between them, each from a part of the tiles; or itself if it has none. */
    public List<Cell> refine(Cell cell) {
        if (cell.regions().stream()
                .allMatch(region -> IntStream.of(region.tileCount()).allMatch(count -> count == 1))) {
            return List.of(cell);
        }
        Map<List<Object>, List<GridRegion>> parts = new LinkedHashMap<>();
        int[] single = IntStream.of(partyOf).map(party -> 1).toArray();
        var point = new GridPointIterator(refinements);
        do {
            for (GridRegion whole : cell.regions()) {
                int[] first = new int[partyOf.length];
                Arrays.setAll(first, atom -> whole.firstTile()[atom] + point.index(coordinates[atom]));
                group(parts, point, new GridRegion(first, single));
            }
        } while (point.advance());
        return parts.values().stream().map(Cell::new).toList();
    }

    private static RoutingGroup lane(JoinQuery query, long atoms, List<RoutingAxis> axes) {
        int[] columns = IntStream.of(JoinQuery.members(atoms))
                .flatMap(atom -> query.atom(atom).columns().stream().mapToInt(column -> column))
                .sorted()
                .distinct()
                .toArray();
        int[] firstTile = new int[axes.stream().mapToInt(RoutingAxis::share).reduce(1, Math::multiplyExact)];
        Arrays.fill(firstTile, -1);
        return new RoutingGroup(
                query.atom(Long.numberOfTrailingZeros(atoms)).source(), atoms, columns, axes, firstTile);
    }

    /** Tiles are numbered as they are first needed, so that a cell's tend to lie together in a mapper's file. */
    private List<Cell> listCells() {
        Map<List<Object>, List<GridRegion>> found = new LinkedHashMap<>();
        int[] counts = IntStream.of(partyOf)
                .map(party -> lanes.get(party).refinement())
                .toArray();
        int[] tied = IntStream.range(0, shares.length - untied.length).toArray();
        int[] cellOf = tied.length == 0 ? new int[1] : layout.folding(shares[0]).cellOf();
        var point = new GridPointIterator(shares);
        do {
            int[] first = new int[partyOf.length];
            for (int atom = 0; atom < first.length; atom++) {
                int[] numbers = lanes.get(partyOf[atom]).firstTile();
                int index = point.index(coordinates[atom]);
                if (numbers[index] < 0) {
                    numbers[index] = tiles;
                    tiles += counts[atom];
                }
                first[atom] = numbers[index];
            }
            found.computeIfAbsent(List.of(point.index(untied), cellOf[point.index(tied)]), key -> new ArrayList<>())
                    .add(new GridRegion(first, counts));
        } while (point.advance());
        return found.values().stream().map(Cell::new).toList();
    }

    private void group(Map<List<Object>, List<GridRegion>> groups, GridPointIterator point, GridRegion region) {
        int[] coreTiles = JoinQuery.members(layout.core());
        Arrays.setAll(coreTiles, i -> region.firstTile()[coreTiles[i]]);
        groups.computeIfAbsent(List.of(point.index(untied), TileSet.of(coreTiles)), key -> new ArrayList<>())
                .add(region);
    }
}
