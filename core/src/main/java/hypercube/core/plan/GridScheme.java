package hypercube.core.plan;

import hypercube.core.query.Atom;
import hypercube.core.query.JoinQuery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** A grid before its shares are chosen: its dimensions, and which atoms travel together. A fold's dimension is first. */
final class GridScheme {
    private static final int MAX_FOLD_POINTS = 70_000;
    private static final IntUnaryOperator GROUP_OF_TILE = tile -> tile / MAX_FOLD_POINTS;
    /** If packing its light cells leaves a fold more of its cells than this, only a tight scheme packs them. */
    private static final double WORTH_PACKING = 0.95;

    /** A dimension that an atom is routed on, and for keys the column that it is routed by. */
    record DimensionUse(int dimension, int column) {}

    /** The atoms that will form one routing group, and the dimensions that all of them use. */
    record AtomGroup(long atoms, List<DimensionUse> uses) {
        boolean uses(int dimension) {
            return uses.stream().anyMatch(use -> use.dimension == dimension);
        }
    }

    /**
     * At one share of the folded dimension: the cells, each point's cell, the most points that one has, and by group
     * the most and the mean tiles that one reads.
     */
    record Folding(int cells, int[] cellOf, int mostPoints, int[] mostTiles, double[] meanTiles) {}

    private final JoinQuery query;
    private final List<GridDimension> dimensions;
    private final List<AtomGroup> atomGroups = new ArrayList<>();
    private final long core;
    private final boolean isTight;
    private final Map<Integer, Folding> foldings = new HashMap<>();

    /** Every atom has a routing group of its own, as in the textbook. */
    static GridScheme separate(JoinQuery query, List<GridDimension> dimensions) {
        var scheme = new GridScheme(query, dimensions, 0, false);
        IntStream.range(0, query.size())
                .forEach(atom -> scheme.atomGroups.add(new AtomGroup(1L << atom, scheme.uses(atom))));
        return scheme;
    }

    /** Atoms that are routed alike share a routing group. {@code core} is the symmetry's, or 0 if nothing is folded. */
    static GridScheme merged(JoinQuery query, List<GridDimension> dimensions, long core) {
        var scheme = new GridScheme(query, dimensions, core, false);
        Map<List<Object>, AtomGroup> alike = new LinkedHashMap<>();
        for (int atom = 0; atom < query.size(); atom++) {
            var atomGroup = new AtomGroup(1L << atom, scheme.uses(atom));
            alike.merge(
                    List.of(query.atom(atom).source(), atomGroup.uses),
                    atomGroup,
                    (old, now) -> new AtomGroup(old.atoms | now.atoms, old.uses));
        }
        scheme.atomGroups.addAll(alike.values());
        return scheme;
    }

    private GridScheme(JoinQuery query, List<GridDimension> dimensions, long core, boolean isTight) {
        this.query = query;
        this.dimensions = dimensions;
        this.core = core;
        this.isTight = isTight;
    }

    /** The same scheme with all its light cells packed, if just that may let a fold of this share fit the room. */
    Optional<GridScheme> tightenedFor(int share, long room) {
        if (core == 0 || isTight || cells(0, share) <= room || cells(0, share) * WORTH_PACKING > room) {
            return Optional.empty();
        }
        var tight = new GridScheme(query, dimensions, core, true);
        tight.atomGroups.addAll(atomGroups);
        return Optional.of(tight);
    }

    /** The same scheme, in which a fold of this share has the given cells. */
    GridScheme packedAs(int share, List<FoldedCell> cells) {
        var packed = new GridScheme(query, dimensions, core, isTight);
        packed.atomGroups.addAll(atomGroups);
        packed.foldings.put(share, foldingOf(cells));
        return packed;
    }

    List<GridDimension> dimensions() {
        return dimensions;
    }

    List<AtomGroup> atomGroups() {
        return atomGroups;
    }

    int groupOf(int atom) {
        int atomGroup = 0;
        while (!JoinQuery.has(atomGroups.get(atomGroup).atoms, atom)) {
            atomGroup++;
        }
        return atomGroup;
    }

    long core() {
        return core;
    }

    boolean isFolded(int dimension) {
        return core != 0 && dimension == 0;
    }

    /** How many of the grid's coordinates a dimension is. */
    int width(int dimension) {
        return dimensions.get(dimension) instanceof GridDimension.Keys keys
                ? keys.variables().size()
                : 1;
    }

    /** Which of the dimension's coordinates an atom's use is on. */
    int coordinate(int atom, DimensionUse use) {
        if (dimensions.get(use.dimension) instanceof GridDimension.Keys keys) {
            for (Atom.Key key : query.atom(atom).keys()) {
                if (key.column() == use.column) {
                    return keys.variables().indexOf(key.variable());
                }
            }
        }
        return 0;
    }

    /** The factor by which a share multiplies the cells; more than any grid if the fold is too large to list. */
    int cells(int dimension, int share) {
        if (!isFolded(dimension)) {
            return share;
        }
        boolean listable = Math.pow(share, width(0)) <= MAX_FOLD_POINTS;
        return listable ? folding(share).cells : Integer.MAX_VALUE;
    }

    Folding folding(int share) {
        return foldings.computeIfAbsent(share, this::fold);
    }

    private List<DimensionUse> uses(int atom) {
        List<DimensionUse> uses = new ArrayList<>();
        for (int index = 0; index < dimensions.size(); index++) {
            GridDimension dimension = dimensions.get(index);
            if (dimension instanceof GridDimension.Keys keys) {
                for (Atom.Key key : query.atom(atom).keys()) {
                    if (keys.variables().contains(key.variable())) {
                        uses.add(new DimensionUse(index, key.column()));
                    }
                }
            } else if (dimension instanceof GridDimension.Bands bands
                            && JoinQuery.has(bands.band().atoms(), atom)
                    || dimension instanceof GridDimension.Scatter spread && spread.atom() == atom) {
                uses.add(new DimensionUse(index, -1));
            }
        }
        uses.sort(Comparator.comparingInt(DimensionUse::dimension).thenComparingInt(DimensionUse::column));
        return uses;
    }

    /** Lists the points of the folded dimension, and groups those at which the core needs the same tiles. */
    Map<TileSet, FoldedCell> cellsByCoreTiles(int share) {
        int[] groupOf = new int[query.size()];
        int[][] coordinates = new int[query.size()][];
        for (int atomGroup = 0; atomGroup < atomGroups.size(); atomGroup++) {
            for (int atom : JoinQuery.members(atomGroups.get(atomGroup).atoms)) {
                groupOf[atom] = atomGroup;
                coordinates[atom] = atomGroups.get(atomGroup).uses.stream()
                        .filter(use -> use.dimension == 0)
                        .mapToInt(use -> coordinate(atom, use))
                        .toArray();
            }
        }
        Map<TileSet, FoldedCell> alike = new LinkedHashMap<>();
        int count = 0;
        var points = new GridPointIterator(
                IntStream.range(0, width(0)).map(i -> share).toArray());
        int[] coreAtoms = JoinQuery.members(core);
        do {
            int[] tiles = new int[query.size()];
            Arrays.setAll(tiles, atom -> groupOf[atom] * MAX_FOLD_POINTS + points.index(coordinates[atom]));
            int[] coreTiles = new int[coreAtoms.length];
            Arrays.setAll(coreTiles, i -> tiles[coreAtoms[i]]);
            alike.computeIfAbsent(TileSet.of(coreTiles), key -> new FoldedCell())
                    .add(count++, TileSet.of(tiles));
        } while (points.advance());
        return alike;
    }

    private Folding fold(int share) {
        List<FoldedCell> alike = List.copyOf(cellsByCoreTiles(share).values());
        List<FoldedCell> packed = FoldedCell.pack(alike, mostTiles(alike), GROUP_OF_TILE);
        return foldingOf(isTight || packed.size() <= WORTH_PACKING * alike.size() ? packed : alike);
    }

    private int[] mostTiles(List<FoldedCell> cells) {
        int[] mostTiles = new int[atomGroups.size()];
        for (FoldedCell foldedCell : cells) {
            int[] counts = foldedCell.tileCounts(atomGroups.size(), GROUP_OF_TILE);
            Arrays.setAll(mostTiles, atomGroup -> Math.max(mostTiles[atomGroup], counts[atomGroup]));
        }
        return mostTiles;
    }

    private Folding foldingOf(List<FoldedCell> cells) {
        int[] cellOf =
                new int[cells.stream().mapToInt(cell -> cell.points().size()).sum()];
        var folding = new Folding(
                cells.size(), cellOf, FoldedCell.mostPoints(cells), mostTiles(cells), new double[atomGroups.size()]);
        for (int cell = 0; cell < cells.size(); cell++) {
            int[] counts = cells.get(cell).tileCounts(atomGroups.size(), GROUP_OF_TILE);
            Arrays.setAll(
                    folding.meanTiles,
                    atomGroup -> folding.meanTiles[atomGroup] + (double) counts[atomGroup] / cells.size());
            for (int point : cells.get(cell).points()) {
                folding.cellOf[point] = cell;
            }
        }
        return folding;
    }
}
