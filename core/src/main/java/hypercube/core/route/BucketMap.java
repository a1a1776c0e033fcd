package hypercube.core.route;

import hypercube.core.tile.WordHash;
import java.io.Serializable;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Which bucket of a variable each key goes to.
 *
 * @param bySlot a bucket, or the complement of an index into {@code splits}
 */
public record BucketMap(int share, int[] bySlot, List<HeavySlot> splits) implements Serializable {

    /**
     * A slot too heavy for one bucket has a block of different buckets, with a side for each atom that holds the
     * variable. A row takes one place along its own side and is copied along the others, so that any choice of one row
     * from each atom meets in exactly one bucket.
     */
    public record HeavySlot(int slot, int[] sides, int[] block) implements Serializable {
        /** For each place along a side, the buckets there. */
        int[][] along(int side) {
            int stride = IntStream.range(0, side).map(other -> sides[other]).reduce(1, Math::multiplyExact);
            int[][] places = new int[sides[side]][block.length / sides[side]];
            int[] filled = new int[sides[side]];
            for (int at = 0; at < block.length; at++) {
                int place = at / stride % sides[side];
                places[place][filled[place]++] = block[at];
            }
            return places;
        }
    }

    /** The textbook's way: equal ranges of the hash, whatever they weigh. */
    public static BucketMap plain(int share) {
        return new BucketMap(share, IntStream.range(0, share).toArray(), List.of());
    }

    int of(long hash) {
        return bySlot[WordHash.range(hash, bySlot.length)];
    }
}
