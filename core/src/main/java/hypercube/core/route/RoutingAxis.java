package hypercube.core.route;

import java.io.Serializable;

/**
 * How a routing group's rows get their coordinates along one dimension. A routing group is copied along every dimension
 * that it lacks.
 */
public sealed interface RoutingAxis extends Serializable {
    int share();

    default int refinement() {
        return 1;
    }

    /** Equal keys meet in one bucket. {@code side} is this column's side of the blocks that heavy keys get. */
    record Hashed(int column, BucketMap buckets, int side, int refinement) implements RoutingAxis {
        @Override
        public int share() {
            return buckets.share();
        }
    }

    /** The anchor's row lies in one band, and the other atoms' rows go to each band that they could meet it in. */
    record Banded(Band band, double[] cuts) implements RoutingAxis {
        @Override
        public int share() {
            return cuts.length + 1;
        }

        /** How many cuts are at or below the value. */
        public int coordinate(double value) {
            int first = 0;
            for (int length = cuts.length + 1; length > 1; length -= length / 2) {
                first += cuts[first + length / 2 - 1] <= value ? length / 2 : 0;
            }
            return first;
        }
    }

    /** An atom without variables has a dimension to itself, and each of its rows takes any one coordinate. */
    record Scattered(int share) implements RoutingAxis {}
}
