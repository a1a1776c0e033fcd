package hypercube.core.plan;

import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Cuts buckets finer than the grid does. That moves no extra row, and lets a cell be taken apart later: to work from
 * disk piece by piece, or to share it among survivors that each fetch only their part.
 */
final class BucketRefinement {
    private static final int MAX_POINTS = 100_000;
    private static final int FEWEST_ROWS = 8;

    private BucketRefinement() {}

    /** Refinements by dimension, from none to the finest that has at most so many parts. */
    static Stream<int[]> steps(ShareAssignment shares, int maxParts) {
        int[] none = new int[shares.scheme().dimensions().size()];
        Arrays.fill(none, 1);
        double limit = Math.min(maxParts, (double) MAX_POINTS / shares.points());
        return Stream.iterate(none, Objects::nonNull, last -> finer(shares, last, limit));
    }

    static int[] finest(ShareAssignment shares, int maxParts) {
        return steps(shares, maxParts).reduce((coarse, fine) -> fine).orElseThrow();
    }

    /** Into how many parts a point of the grid is cut. */
    static double parts(GridScheme scheme, int[] refinement) {
        return IntStream.range(0, refinement.length)
                .mapToDouble(dimension -> Math.pow(refinement[dimension], scheme.width(dimension)))
                .reduce(1, (left, right) -> left * right);
    }

    /** Into how many parts one of the group's tiles is cut. */
    static double parts(GridScheme scheme, int atomGroup, int[] refinement) {
        double parts = 1;
        for (GridScheme.DimensionUse use : scheme.atomGroups().get(atomGroup).uses()) {
            parts *= refinement[use.dimension()];
        }
        return parts;
    }

    /** Cuts the dimension that lightens a part most for the parts that it adds; or returns null. */
    private static int[] finer(ShareAssignment shares, int[] refinement, double limit) {
        GridScheme scheme = shares.scheme();
        double load = load(shares, refinement);
        int[] best = null;
        double bestGain = 0;
        for (int dimension = 0; dimension < refinement.length && load > FEWEST_ROWS; dimension++) {
            int[] finer = refinement.clone();
            finer[dimension] += 1 + finer[dimension] / 8;
            double gain = (load - load(shares, finer)) / Math.log(parts(scheme, finer) / parts(scheme, refinement));
            boolean allowed = scheme.dimensions().get(dimension) instanceof GridDimension.Keys;
            if (allowed && parts(scheme, finer) <= limit && gain > bestGain) {
                best = finer;
                bestGain = gain;
            }
        }
        return best;
    }

    private static double load(ShareAssignment shares, int[] refinement) {
        return shares.atomGroups()
                .mapToDouble(atomGroup -> shares.load(atomGroup) / parts(shares.scheme(), atomGroup, refinement))
                .sum();
    }
}
