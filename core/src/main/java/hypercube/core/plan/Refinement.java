package hypercube.core.plan;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Cuts buckets finer than the grid does. That moves no extra row, and lets a cell be taken apart later: to work from
 * disk piece by piece, or to share it among survivors that each fetch only their part.
 */
final class Refinement {
    private static final int MAX_POINTS = 100_000;

    private Refinement() {}

    /** By dimension; refines until a part has at most {@code fraction} of a cell's rows, within {@code maxParts}. */
    static int[] of(Shares shares, double fraction, int maxParts) {
        Layout layout = shares.layout();
        int[] refinement = new int[layout.dimensions().size()];
        Arrays.fill(refinement, 1);
        double limit = Math.min(maxParts, (double) MAX_POINTS / shares.points());
        double goal = Math.max(fraction * shares.load(), 8);
        while (load(shares, refinement) > goal) {
            int[] best = refinement;
            double bestGain = 0;
            for (int dimension = 0; dimension < refinement.length; dimension++) {
                int[] finer = refinement.clone();
                finer[dimension]++;
                double gain = (load(shares, refinement) - load(shares, finer))
                        / Math.log(parts(layout, finer) / parts(layout, refinement));
                boolean allowed = layout.dimensions().get(dimension) instanceof Dimension.Keys;
                if (allowed && parts(layout, finer) <= limit && gain > bestGain) {
                    best = finer;
                    bestGain = gain;
                }
            }
            if (best == refinement) {
                break;
            }
            refinement = best;
        }
        return refinement;
    }

    /** How many times a row is unpacked and indexed when the parts are joined one by one. */
    static double repeats(Shares shares, int[] refinement) {
        return parts(shares.layout(), refinement) * load(shares, refinement) / shares.load();
    }

    private static double parts(Layout layout, int[] refinement) {
        return IntStream.range(0, refinement.length)
                .mapToDouble(dimension -> Math.pow(refinement[dimension], layout.width(dimension)))
                .reduce(1, (left, right) -> left * right);
    }

    private static double load(Shares shares, int[] refinement) {
        return shares.parties()
                .mapToDouble(party -> shares.layout().parties().get(party).holds().stream()
                        .mapToDouble(hold -> refinement[hold.dimension()])
                        .reduce(shares.load(party), (load, parts) -> load / parts))
                .sum();
    }
}
