package hypercube.core.plan;

import java.util.Arrays;
import java.util.concurrent.CancellationException;

/**
 * The shares optimiser: the integer shares that leave the busiest cell the fewest rows.
 *
 * <p>A cell gets, of each group's rows, the product of the fractions that the dimensions leave it. The search fixes one
 * share at a time, and abandons a branch that could not win even if each group had all the remaining cells to itself.
 * Of the shares that leave the same room for the rest it tries only the largest, so a level has about twice the square
 * root of the cells as branches. It is exact unless it runs out of steps, which takes a dozen variables or so; a greedy
 * first answer covers that.
 */
final class ShareSearch {
    private static final int MAX_STEPS = 8_000_000;
    /** Of two grids with the same load, the smaller ships less. */
    static final double TIE = 1 + 1e-9;

    private final RelationStatistics statistics;
    private final GridScheme scheme;
    private final int[] caps;
    private final int atomGroups;
    /** By dimension, share and group; filled when first needed. */
    private final double[][][] fractions;
    /** By group, the last dimension that it holds. */
    private final int[] lastHeld;

    private final int[] shares;
    private int[] best;
    private double bestLoad;
    private long steps;

    /** Planning is a long series of searches, so each begins with this. */
    static void stopIfInterrupted() {
        if (Thread.currentThread().isInterrupted()) {
            throw new CancellationException("Planning was interrupted");
        }
    }

    /** @param caps the largest share that each dimension may have */
    static ShareAssignment best(RelationStatistics statistics, GridScheme scheme, int cells, int[] caps) {
        stopIfInterrupted();
        var search = new ShareSearch(statistics, scheme, cells, caps);
        double[] rows = new double[search.atomGroups];
        Arrays.setAll(
                rows,
                atomGroup -> statistics.rows(scheme.atomGroups().get(atomGroup).atoms()));
        search.climb(rows, cells);
        search.descend(0, rows, cells);
        search.shrink();
        return new ShareAssignment(statistics, scheme, search.best);
    }

    static ShareAssignment best(RelationStatistics statistics, GridScheme scheme, int cells) {
        int[] caps = new int[scheme.dimensions().size()];
        Arrays.fill(caps, cells);
        ShareAssignment loose = best(statistics, scheme, cells, caps);
        if (scheme.core() == 0) {
            return loose;
        }
        int share = loose.shares()[0];
        long room = cells / (loose.cells() / scheme.cells(0, share));
        return scheme.tightenedFor(share + 1, room)
                .map(tight -> best(statistics, tight, cells, caps))
                .filter(tight -> tight.load() * TIE < loose.load())
                .orElse(loose);
    }

    private ShareSearch(RelationStatistics statistics, GridScheme scheme, int cells, int[] caps) {
        this.statistics = statistics;
        this.scheme = scheme;
        this.caps = caps;
        this.atomGroups = scheme.atomGroups().size();
        this.fractions = new double[caps.length][cells + 2][];
        this.lastHeld = scheme.atomGroups().stream()
                .mapToInt(atomGroup -> atomGroup.uses().stream()
                        .mapToInt(GridScheme.DimensionUse::dimension)
                        .max()
                        .orElse(-1))
                .toArray();
        this.shares = new int[caps.length];
    }

    private void descend(int dimension, double[] loads, int room) {
        double bound = 0;
        for (int atomGroup = 0; atomGroup < atomGroups; atomGroup++) {
            boolean open = lastHeld[atomGroup] >= dimension;
            bound += !open ? loads[atomGroup] : scheme.isFolded(dimension) ? 0 : loads[atomGroup] / room;
        }
        steps += atomGroups;
        if (bound * TIE >= bestLoad || steps > MAX_STEPS) {
            return;
        }
        if (dimension == shares.length || room == 1) {
            Arrays.fill(shares, dimension, shares.length, 1);
            offer(Arrays.stream(loads).sum());
            return;
        }
        int most = Math.min(room, caps[dimension]);
        double[] next = new double[atomGroups];
        boolean last = dimension == shares.length - 1 && !scheme.isFolded(dimension);
        for (int share = last ? most : 1; share <= most && scheme.cells(dimension, share) <= room; share++) {
            if (!scheme.isFolded(dimension)) {
                share = Math.min(most, room / (room / share));
            }
            double[] fraction = fractions(dimension, share);
            for (int atomGroup = 0; atomGroup < atomGroups; atomGroup++) {
                next[atomGroup] = loads[atomGroup] * fraction[atomGroup];
            }
            shares[dimension] = share;
            descend(dimension + 1, next, room / scheme.cells(dimension, share));
        }
    }

    /** Keeps raising the share that saves the most for the cells that it takes. */
    private void climb(double[] rows, int cells) {
        Arrays.fill(shares, 1);
        double[] loads = rows.clone();
        for (long used = 1; ; ) {
            int chosen = -1;
            double bestGain = 0;
            for (int dimension = 0; dimension < shares.length; dimension++) {
                int share = shares[dimension];
                long others = used / scheme.cells(dimension, share);
                if (share < caps[dimension] && others * scheme.cells(dimension, share + 1) <= cells) {
                    double saved = 0;
                    for (int atomGroup = 0; atomGroup < atomGroups; atomGroup++) {
                        saved += loads[atomGroup] * (1 - step(dimension, atomGroup));
                    }
                    double gain = saved / Math.log((double) scheme.cells(dimension, share + 1) * others / used);
                    chosen = gain > bestGain ? dimension : chosen;
                    bestGain = Math.max(gain, bestGain);
                }
            }
            if (chosen < 0) {
                break;
            }
            for (int atomGroup = 0; atomGroup < atomGroups; atomGroup++) {
                loads[atomGroup] *= step(chosen, atomGroup);
            }
            used = used / scheme.cells(chosen, shares[chosen]) * scheme.cells(chosen, ++shares[chosen]);
        }
        best = shares.clone();
        bestLoad = Arrays.stream(loads).sum();
    }

    /** Halves any share whose second half buys nothing, as happens when bands are narrower than rows reach. */
    private void shrink() {
        for (int dimension = 0; dimension < best.length; dimension++) {
            while (best[dimension] > 1) {
                int[] fewer = best.clone();
                fewer[dimension] /= 2;
                if (new ShareAssignment(statistics, scheme, fewer).load() > bestLoad * TIE) {
                    break;
                }
                best = fewer;
            }
        }
    }

    private double step(int dimension, int atomGroup) {
        return fractions(dimension, shares[dimension] + 1)[atomGroup]
                / fractions(dimension, shares[dimension])[atomGroup];
    }

    private void offer(double load) {
        if (load * TIE < bestLoad) {
            bestLoad = load;
            best = shares.clone();
        }
    }

    private double[] fractions(int dimension, int share) {
        if (fractions[dimension][share] == null) {
            fractions[dimension][share] = new double[atomGroups];
            Arrays.setAll(
                    fractions[dimension][share],
                    atomGroup -> ShareAssignment.fraction(statistics, scheme, atomGroup, dimension, share));
        }
        return fractions[dimension][share];
    }
}
