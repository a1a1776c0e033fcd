package hypercube.core.plan;

import java.util.Arrays;
import java.util.stream.IntStream;

/** A scheme with a share for each dimension, and what it costs if no value is heavy. */
record ShareAssignment(RelationStatistics statistics, GridScheme scheme, int[] shares) {

    long cells() {
        return IntStream.range(0, shares.length)
                .mapToLong(dimension -> scheme.cells(dimension, shares[dimension]))
                .reduce(1, Math::multiplyExact);
    }

    long points() {
        return IntStream.range(0, shares.length)
                .mapToLong(dimension -> (long) Math.pow(shares[dimension], scheme.width(dimension)))
                .reduce(1, Math::multiplyExact);
    }

    /** Into how many buckets each variable is cut. */
    double[] byVariable() {
        return byVariable(IntStream.of(shares).map(share -> 1).toArray());
    }

    double[] byVariable(int[] refinement) {
        double[] byVariable = new double[statistics.query().variables().size()];
        Arrays.fill(byVariable, 1);
        for (int dimension = 0; dimension < shares.length; dimension++) {
            if (scheme.dimensions().get(dimension) instanceof GridDimension.Keys keys) {
                for (int variable : keys.variables()) {
                    byVariable[variable] = shares[dimension] * refinement[dimension];
                }
            }
        }
        return byVariable;
    }

    /** The rows of the busiest cell. */
    double load() {
        return atomGroups().mapToDouble(this::load).sum();
    }

    double load(int atomGroup) {
        double load = statistics.rows(atoms(atomGroup));
        for (int dimension = 0; dimension < shares.length; dimension++) {
            load *= fraction(statistics, scheme, atomGroup, dimension, shares[dimension]);
        }
        return load;
    }

    /** The fraction of all points that one cell has at most. */
    double mostPoints() {
        return (scheme.core() == 0 ? 1.0 : scheme.folding(shares[0]).mostPoints()) / points();
    }

    double rows() {
        return atomGroups().mapToDouble(this::rows).sum();
    }

    double rows(int atomGroup) {
        return cells()
                * tileRows(atomGroup)
                * (scheme.core() == 0 ? 1 : scheme.folding(shares[0]).meanTiles()[atomGroup]);
    }

    double bytes() {
        return atomGroups()
                .mapToDouble(atomGroup -> rows(atomGroup) * statistics.rowBytes(atoms(atomGroup)))
                .sum();
    }

    /** A row is written to one tile for each band that it reaches, however many cells then fetch that tile. */
    double tileBytes() {
        return atomGroups()
                .mapToDouble(atomGroup -> scheme.atomGroups().get(atomGroup).uses().stream()
                        .mapToInt(GridScheme.DimensionUse::dimension)
                        .filter(dimension -> scheme.dimensions().get(dimension) instanceof GridDimension.Bands)
                        .distinct()
                        .mapToDouble(band -> shares[band] * fraction(statistics, scheme, atomGroup, band, shares[band]))
                        .reduce(
                                statistics.rows(atoms(atomGroup)) * statistics.rowBytes(atoms(atomGroup)),
                                (bytes, bands) -> bytes * bands))
                .sum();
    }

    double tileRows(int atomGroup) {
        return load(atomGroup)
                / (scheme.core() == 0 ? 1 : scheme.folding(shares[0]).mostTiles()[atomGroup]);
    }

    /** The rows in all cells' indexes. A cell indexes a tile once for each atom that reads it there. */
    double indexed() {
        return atomGroups()
                .mapToDouble(
                        atomGroup -> Math.min(points() * tileRows(atomGroup), rows(atomGroup)) * atomsPerRow(atomGroup))
                .sum();
    }

    /** The rows that all points look at between them. Folding saves shipping these, and not looking at them. */
    double visits() {
        return atomGroups()
                .mapToDouble(atomGroup -> points() * tileRows(atomGroup) * atomsPerRow(atomGroup))
                .sum();
    }

    /** How many atoms an average row of the group serves. */
    double atomsPerRow(int atomGroup) {
        double rows = 0;
        for (long rest = atoms(atomGroup); rest != 0; rest &= rest - 1) {
            rows += statistics.rows(Long.lowestOneBit(rest));
        }
        return rows / Math.max(1, statistics.rows(atoms(atomGroup)));
    }

    IntStream atomGroups() {
        return IntStream.range(0, scheme.atomGroups().size());
    }

    long atoms(int atomGroup) {
        return scheme.atomGroups().get(atomGroup).atoms();
    }

    /** The fraction of a group's rows that one dimension leaves to the busiest cell. */
    static double fraction(RelationStatistics statistics, GridScheme scheme, int atomGroup, int dimension, int share) {
        GridScheme.AtomGroup members = scheme.atomGroups().get(atomGroup);
        int held = 0;
        for (GridScheme.DimensionUse use : members.uses()) {
            held += use.dimension() == dimension ? 1 : 0;
        }
        if (held == 0 || share == 1) {
            return 1;
        }
        if (scheme.isFolded(dimension)) {
            return scheme.folding(share).mostTiles()[atomGroup] / Math.pow(share, held);
        }
        return scheme.dimensions().get(dimension) instanceof GridDimension.Bands bands
                ? statistics.reaches(members.atoms(), bands.band()).fraction(share)
                : 1.0 / share;
    }
}
