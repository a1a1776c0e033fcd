package hypercube.core.plan;

import hypercube.core.query.Atom;
import hypercube.core.query.Query;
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
final class Layout {
    private static final int MAX_FOLD_POINTS = 70_000;

    /** A dimension that an atom is routed on, and for keys the column that it is routed by. */
    record Hold(int dimension, int column) {}

    /** The atoms of one lane, and what all of them hold. */
    record Party(long atoms, List<Hold> holds) {
        boolean holds(int dimension) {
            return holds.stream().anyMatch(hold -> hold.dimension == dimension);
        }
    }

    /**
     * At one share of the folded dimension: the cells, each point's cell, the most points that one has, and by
     * party the most and the mean tiles that one reads.
     */
    record Folding(int cells, int[] cellOf, int mostPoints, int[] mostTiles, double[] meanTiles) {}

    private final Query query;
    private final List<Dimension> dimensions;
    private final List<Party> parties = new ArrayList<>();
    private final long core;
    private final Map<Integer, Folding> foldings = new HashMap<>();

    /** Every atom has a lane of its own, as in the textbook. */
    static Layout separate(Query query, List<Dimension> dimensions) {
        var layout = new Layout(query, dimensions, 0);
        IntStream.range(0, query.size()).forEach(atom -> layout.parties.add(new Party(1L << atom, layout.holds(atom))));
        return layout;
    }

    /** Atoms that are routed alike share a lane. {@code core} is the symmetry's, or 0 if nothing is folded. */
    static Layout merged(Query query, List<Dimension> dimensions, long core) {
        var layout = new Layout(query, dimensions, core);
        Map<List<Object>, Party> alike = new LinkedHashMap<>();
        for (int atom = 0; atom < query.size(); atom++) {
            var party = new Party(1L << atom, layout.holds(atom));
            alike.merge(
                    List.of(query.atom(atom).source(), party.holds),
                    party,
                    (old, now) -> new Party(old.atoms | now.atoms, old.holds));
        }
        layout.parties.addAll(alike.values());
        return layout;
    }

    private Layout(Query query, List<Dimension> dimensions, long core) {
        this.query = query;
        this.dimensions = dimensions;
        this.core = core;
    }

    List<Dimension> dimensions() {
        return dimensions;
    }

    List<Party> parties() {
        return parties;
    }

    int partyOf(int atom) {
        int party = 0;
        while (!Query.has(parties.get(party).atoms, atom)) {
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
        return dimensions.get(dimension) instanceof Dimension.Keys keys
                ? keys.variables().size()
                : 1;
    }

    /** Which of the dimension's coordinates an atom's hold is on. */
    int coordinate(int atom, Hold hold) {
        if (dimensions.get(hold.dimension) instanceof Dimension.Keys keys) {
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

    private List<Hold> holds(int atom) {
        List<Hold> holds = new ArrayList<>();
        for (int index = 0; index < dimensions.size(); index++) {
            Dimension dimension = dimensions.get(index);
            if (dimension instanceof Dimension.Keys keys) {
                for (Atom.Key key : query.atom(atom).keys()) {
                    if (keys.variables().contains(key.variable())) {
                        holds.add(new Hold(index, key.column()));
                    }
                }
            } else if (dimension instanceof Dimension.Bands bands
                            && Query.has(bands.band().atoms(), atom)
                    || dimension instanceof Dimension.Spread spread && spread.atom() == atom) {
                holds.add(new Hold(index, -1));
            }
        }
        holds.sort(Comparator.comparingInt(Hold::dimension).thenComparingInt(Hold::column));
        return holds;
    }

    /** Lists the points of the folded dimension, and groups those at which the core needs the same tiles. */
    private Folding fold(int share) {
        int[] partyOf = new int[query.size()];
        int[][] coordinates = new int[query.size()][];
        for (int party = 0; party < parties.size(); party++) {
            for (int atom : Query.members(parties.get(party).atoms)) {
                partyOf[atom] = party;
                coordinates[atom] = parties.get(party).holds.stream()
                        .filter(hold -> hold.dimension == 0)
                        .mapToInt(hold -> coordinate(atom, hold))
                        .toArray();
            }
        }
        Map<TileSet, Bundle> alike = new LinkedHashMap<>();
        int count = 0;
        var points = new Odometer(IntStream.range(0, width(0)).map(i -> share).toArray());
        int[] coreAtoms = Query.members(core);
        do {
            int[] tiles = new int[query.size()];
            Arrays.setAll(tiles, atom -> partyOf[atom] * MAX_FOLD_POINTS + points.index(coordinates[atom]));
            int[] coreTiles = new int[coreAtoms.length];
            Arrays.setAll(coreTiles, i -> tiles[coreAtoms[i]]);
            alike.computeIfAbsent(TileSet.of(coreTiles), key -> new Bundle()).add(count++, TileSet.of(tiles));
        } while (points.advance());

        IntUnaryOperator owner = tile -> tile / MAX_FOLD_POINTS;
        int[] mostTiles = new int[parties.size()];
        for (Bundle bundle : alike.values()) {
            int[] counts = bundle.tileCounts(parties.size(), owner);
            Arrays.setAll(mostTiles, party -> Math.max(mostTiles[party], counts[party]));
        }
        List<Bundle> cells = Bundle.pack(alike.values(), mostTiles, owner);
        var folding = new Folding(
                cells.size(), new int[count], Bundle.mostPoints(cells), mostTiles, new double[parties.size()]);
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
