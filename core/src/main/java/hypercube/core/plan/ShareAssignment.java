package hypercube.core.plan;

import java.util.Arrays;
import java.util.stream.IntStream;

/** A layout with a share for each dimension, and what it costs if no value is heavy. */
record ShareAssignment(RelationStatistics facts, GridScheme layout, int[] shares) {

    long cells() {
        return IntStream.range(0, shares.length)
                .mapToLong(dimension -> layout.cells(dimension, shares[dimension]))
                .reduce(1, Math::multiplyExact);
    }

    long points() {
        return IntStream.range(0, shares.length)
                .mapToLong(dimension -> (long) Math.pow(shares[dimension], layout.width(dimension)))
                .reduce(1, Math::multiplyExact);
    }

    /** Into how many buckets each variable is cut. */
    double[] byVariable() {
        return byVariable(IntStream.of(shares).map(share -> 1).toArray());
    }

    double[] byVariable(int[] refinement) {
        double[] byVariable = new double[facts.query().variables().size()];
        Arrays.fill(byVariable, 1);
        for (int dimension = 0; dimension < shares.length; dimension++) {
            if (layout.dimensions().get(dimension) instanceof GridDimension.Keys keys) {
                for (int variable : keys.variables()) {
                    byVariable[variable] = shares[dimension] * refinement[dimension];
                }
            }
        }
        return byVariable;
    }

    /** The rows of the busiest cell. */
    double load() {
        return parties().mapToDouble(this::load).sum();
    }

    double load(int party) {
        double load = facts.rows(atoms(party));
        for (int dimension = 0; dimension < shares.length; dimension++) {
            load *= fraction(facts, layout, party, dimension, shares[dimension]);
        }
        return load;
    }

    /** The fraction of all points that one cell has at most. */
    double mostPoints() {
        return (layout.core() == 0 ? 1.0 : layout.folding(shares[0]).mostPoints()) / points();
    }

    double rows() {
        return parties().mapToDouble(this::rows).sum();
    }

    double rows(int party) {
        return cells()
                * tileRows(party)
                * (layout.core() == 0 ? 1 : layout.folding(shares[0]).meanTiles()[party]);
    }

    double bytes() {
        return parties()
                .mapToDouble(party -> rows(party) * facts.rowBytes(atoms(party)))
                .sum();
    }

    /** A row is written to one tile for each band that it reaches, however many cells then fetch that tile. */
    double tileBytes() {
        return parties()
                .mapToDouble(party -> layout.parties().get(party).holds().stream()
                        .mapToInt(GridScheme.DimensionUse::dimension)
                        .filter(dimension -> layout.dimensions().get(dimension) instanceof GridDimension.Bands)
                        .distinct()
                        .mapToDouble(band -> shares[band] * fraction(facts, layout, party, band, shares[band]))
                        .reduce(
                                facts.rows(atoms(party)) * facts.rowBytes(atoms(party)),
                                (bytes, bands) -> bytes * bands))
                .sum();
    }

    double tileRows(int party) {
        return load(party) / (layout.core() == 0 ? 1 : layout.folding(shares[0]).mostTiles()[party]);
    }

    /** The rows in all cells' indexes. A cell indexes a tile once for each atom that reads it there. */
    double indexed() {
        return parties()
                .mapToDouble(party -> Math.min(points() * tileRows(party), rows(party)) * uses(party))
                .sum();
    }

    /** The rows that all points look at between them. Folding saves shipping these, and not looking at them. */
    double visits() {
        return parties()
                .mapToDouble(party -> points() * tileRows(party) * uses(party))
                .sum();
    }

    /** How many atoms an average row of the party serves. */
    double uses(int party) {
        double rows = 0;
        for (long rest = atoms(party); rest != 0; rest &= rest - 1) {
            rows += facts.rows(Long.lowestOneBit(rest));
        }
        return rows / Math.max(1, facts.rows(atoms(party)));
    }

    IntStream parties() {
        return IntStream.range(0, layout.parties().size());
    }

    long atoms(int party) {
        return layout.parties().get(party).atoms();
    }

    /** The fraction of a party's rows that one dimension leaves to the busiest cell. */
    static double fraction(RelationStatistics facts, GridScheme layout, int party, int dimension, int share) {
        GridScheme.AtomGroup members = layout.parties().get(party);
        int held = 0;
        for (GridScheme.DimensionUse hold : members.holds()) {
            held += hold.dimension() == dimension ? 1 : 0;
        }
        if (held == 0 || share == 1) {
            return 1;
        }
        if (layout.isFolded(dimension)) {
            return layout.folding(share).mostTiles()[party] / Math.pow(share, held);
        }
        return layout.dimensions().get(dimension) instanceof GridDimension.Bands bands
                ? facts.reaches(members.atoms(), bands.band()).fraction(share)
                : 1.0 / share;
    }
}
