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
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** A grid before its shares are chosen: its dimensions, and which atoms travel together. A fold's dimension is first. */
final class GridScheme {
    private static final int MAX_FOLD_POINTS = 70_000;

    /** A dimension that an atom is routed on, and for keys the column that it is routed by. */
    record DimensionUse(int dimension, int column) {}

    /** The atoms of one lane, and what all of them hold. */
    record AtomGroup(long atoms, List<DimensionUse> holds) {
        boolean holds(int dimension) {
            return holds.stream().anyMatch(hold -> hold.dimension == dimension);
        }
    }

    /**
     * At one share of the folded dimension: the cells, each point's cell, the most points that one has, and by
     * party the most and the mean tiles that one reads.
     */
    record Folding(int cells, int[] cellOf, int mostPoints, int[] mostTiles, double[] meanTiles) {}

    private final JoinQuery query;
    private final List<GridDimension> dimensions;
    private final List<AtomGroup> parties = new ArrayList<>();
    private final long core;
    private final Map<Integer, Folding> foldings = new HashMap<>();

    /** Every atom has a lane of its own, as in the textbook. */
    static GridScheme separate(JoinQuery query, List<GridDimension> dimensions) {
        var layout = new GridScheme(query, dimensions, 0);
        IntStream.range(0, query.size())
                .forEach(atom -> layout.parties.add(new AtomGroup(1L << atom, layout.holds(atom))));
        return layout;
    }

    /** Atoms that are routed alike share a lane. {@code core} is the symmetry's, or 0 if nothing is folded. */
    static GridScheme merged(JoinQuery query, List<GridDimension> dimensions, long core) {
        var layout = new GridScheme(query, dimensions, core);
        Map<List<Object>, AtomGroup> alike = new LinkedHashMap<>();
        for (int atom = 0; atom < query.size(); atom++) {
            var party = new AtomGroup(1L << atom, layout.holds(atom));
            alike.merge(
                    List.of(query.atom(atom).source(), party.holds),
                    party,
                    (old, now) -> new AtomGroup(old.atoms | now.atoms, old.holds));
        }
        layout.parties.addAll(alike.values());
        return layout;
    }

    private GridScheme(JoinQuery query, List<GridDimension> dimensions, long core) {
        this.query = query;
        this.dimensions = dimensions;
        this.core = core;
    }

    List<GridDimension> dimensions() {
        return dimensions;
    }

    List<AtomGroup> parties() {
        return parties;
    }

    int partyOf(int atom) {
        int party = 0;
        while (!JoinQuery.has(parties.get(party).atoms, atom)) {
            party++;
        }
        return party;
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

    /** Which of the dimension's coordinates an atom's hold is on. */
    int coordinate(int atom, DimensionUse hold) {
        if (dimensions.get(hold.dimension) instanceof GridDimension.Keys keys) {
            for (Atom.Key key : query.atom(atom).keys()) {
                if (key.column() == hold.column) {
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

    private List<DimensionUse> holds(int atom) {
        List<DimensionUse> holds = new ArrayList<>();
        for (int index = 0; index < dimensions.size(); index++) {
            GridDimension dimension = dimensions.get(index);
            if (dimension instanceof GridDimension.Keys keys) {
                for (Atom.Key key : query.atom(atom).keys()) {
                    if (keys.variables().contains(key.variable())) {
                        holds.add(new DimensionUse(index, key.column()));
                    }
                }
            } else if (dimension instanceof GridDimension.Bands bands
                            && JoinQuery.has(bands.band().atoms(), atom)
                    || dimension instanceof GridDimension.Scatter spread && spread.atom() == atom) {
                holds.add(new DimensionUse(index, -1));
            }
        }
        holds.sort(Comparator.comparingInt(DimensionUse::dimension).thenComparingInt(DimensionUse::column));
        return holds;
    }

    /** Lists the points of the folded dimension, and groups those at which the core needs the same tiles. */
    private Folding fold(int share) {
        int[] partyOf = new int[query.size()];
        int[][] coordinates = new int[query.size()][];
        for (int party = 0; party < parties.size(); party++) {
            for (int atom : JoinQuery.members(parties.get(party).atoms)) {
                partyOf[atom] = party;
                coordinates[atom] = parties.get(party).holds.stream()
                        .filter(hold -> hold.dimension == 0)
                        .mapToInt(hold -> coordinate(atom, hold))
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
            Arrays.setAll(tiles, atom -> partyOf[atom] * MAX_FOLD_POINTS + points.index(coordinates[atom]));
            int[] coreTiles = new int[coreAtoms.length];
            Arrays.setAll(coreTiles, i -> tiles[coreAtoms[i]]);
            alike.computeIfAbsent(TileSet.of(coreTiles), key -> new FoldedCell())
                    .add(count++, TileSet.of(tiles));
        } while (points.advance());

        IntUnaryOperator owner = tile -> tile / MAX_FOLD_POINTS;
        int[] mostTiles = new int[parties.size()];
        for (FoldedCell bundle : alike.values()) {
            int[] counts = bundle.tileCounts(parties.size(), owner);
            Arrays.setAll(mostTiles, party -> Math.max(mostTiles[party], counts[party]));
        }
        List<FoldedCell> cells = FoldedCell.pack(alike.values(), mostTiles, owner);
        var folding = new Folding(
                cells.size(), new int[count], FoldedCell.mostPoints(cells), mostTiles, new double[parties.size()]);
        for (int cell = 0; cell < cells.size(); cell++) {
            int[] counts = cells.get(cell).tileCounts(parties.size(), owner);
            Arrays.setAll(folding.meanTiles, party -> folding.meanTiles[party] + (double) counts[party] / cells.size());
            for (int point : cells.get(cell).points()) {
                folding.cellOf[point] = cell;
            }
        }
        return folding;
    }
}
