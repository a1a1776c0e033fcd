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
    private final GridScheme scheme;
    private final int[] shares;
    private final int[] refinements;
    /** The coordinates that no fold ties. Points that differ in one of these are never in the same cell. */
    private final int[] untied;

    private final int[] groupOf;
    /** By atom, the coordinate that each axis of its routing group stands for. */
    private final int[][] coordinates;

    private final List<RoutingGroup> groups = new ArrayList<>();
    private final List<Cell> cells;
    private int tiles;

    /** @param refinement by dimension */
    Grid(GridPartitioning partitioning, int[] refinement) {
        JoinQuery query = partitioning.shares().statistics().query();
        this.scheme = partitioning.shares().scheme();
        int[] dimensionOf = IntStream.range(0, refinement.length)
                .flatMap(
                        dimension -> IntStream.range(0, scheme.width(dimension)).map(i -> dimension))
                .toArray();
        this.shares = IntStream.of(dimensionOf).map(partitioning::share).toArray();
        this.refinements = IntStream.of(dimensionOf)
                .map(dimension -> refinement[dimension])
                .toArray();
        this.untied = IntStream.range(0, shares.length)
                .filter(coordinate -> !scheme.isFolded(dimensionOf[coordinate]))
                .toArray();
        this.groupOf = new int[query.size()];
        this.coordinates = new int[query.size()][];
        for (GridScheme.AtomGroup atomGroup : scheme.atomGroups()) {
            List<GridScheme.DimensionUse> uses = atomGroup.uses().stream()
                    .filter(use -> partitioning.share(use.dimension()) * refinement[use.dimension()] > 1)
                    .toList();
            for (int atom : JoinQuery.members(atomGroup.atoms())) {
                groupOf[atom] = groups.size();
                coordinates[atom] = uses.stream()
                        .mapToInt(use -> IntStream.range(0, use.dimension())
                                        .map(scheme::width)
                                        .sum()
                                + scheme.coordinate(atom, use))
                        .toArray();
            }
            List<RoutingAxis> axes = uses.stream()
                    .map(use -> partitioning.axis(groups.size(), use, refinement[use.dimension()]))
                    .toList();
            groups.add(group(query, atomGroup.atoms(), axes));
        }
        this.cells = listCells();
    }

    public TileRouting routing() {
        return new TileRouting(groups, tiles);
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
        int[] single = IntStream.of(groupOf).map(atomGroup -> 1).toArray();
        var point = new GridPointIterator(refinements);
        do {
            for (GridRegion whole : cell.regions()) {
                int[] first = new int[groupOf.length];
                Arrays.setAll(first, atom -> whole.firstTile()[atom] + point.index(coordinates[atom]));
                addRegion(parts, point, new GridRegion(first, single));
            }
        } while (point.advance());
        return parts.values().stream().map(Cell::new).toList();
    }

    private static RoutingGroup group(JoinQuery query, long atoms, List<RoutingAxis> axes) {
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
        int[] counts = IntStream.of(groupOf)
                .map(atomGroup -> groups.get(atomGroup).refinement())
                .toArray();
        int[] tied = IntStream.range(0, shares.length - untied.length).toArray();
        int[] cellOf = tied.length == 0 ? new int[1] : scheme.folding(shares[0]).cellOf();
        var point = new GridPointIterator(shares);
        do {
            int[] first = new int[groupOf.length];
            for (int atom = 0; atom < first.length; atom++) {
                int[] numbers = groups.get(groupOf[atom]).firstTile();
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

    private void addRegion(
            Map<List<Object>, List<GridRegion>> regionsByTiles, GridPointIterator point, GridRegion region) {
        int[] coreTiles = JoinQuery.members(scheme.core());
        Arrays.setAll(coreTiles, i -> region.firstTile()[coreTiles[i]]);
        regionsByTiles
                .computeIfAbsent(List.of(point.index(untied), TileSet.of(coreTiles)), key -> new ArrayList<>())
                .add(region);
    }
}
