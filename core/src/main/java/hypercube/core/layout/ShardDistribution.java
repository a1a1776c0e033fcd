package hypercube.core.layout;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * Some rows, dealt out to the shards of a copy by a counting sort that keeps their order.
 *
 * @param counts by shard
 * @param positions the rows' positions in that order, shard after shard
 */
record ShardDistribution(int[] counts, int[] positions) {
    private static final int HEAVY = -1;

    /**
     * @param order the row at each position, or null if they are the same
     * @param heavyShard gives the shard of a heavy key's row, by its position
     */
    static ShardDistribution of(LayoutSpec spec, long[] keys, int[] order, IntUnaryOperator heavyShard) {
        int[] targets = order == null ? targetsOf(spec, keys) : inOrder(targetsOf(spec, keys), order);
        int[] counts = new int[spec.shards()];
        count(targets, counts, heavyShard);
        int[] next = new int[counts.length];
        Arrays.setAll(next, shard -> shard == 0 ? 0 : next[shard - 1] + counts[shard - 1]);
        return new ShardDistribution(counts, scatter(targets, next));
    }

    private static int[] targetsOf(LayoutSpec spec, long[] keys) {
        int[] targets = new int[keys.length];
        for (int row = 0; row < keys.length; row++) {
            targets[row] = spec.heavyIndex(keys[row]) >= 0 ? HEAVY : spec.shardOf(keys[row]);
        }
        return targets;
    }

    private static int[] inOrder(int[] byRow, int[] order) {
        int[] ordered = new int[order.length];
        for (int position = 0; position < order.length; position++) {
            ordered[position] = byRow[order[position]];
        }
        return ordered;
    }

    /** It also gives the heavy keys' rows their shards. */
    private static void count(int[] targets, int[] counts, IntUnaryOperator heavyShard) {
        for (int position = 0; position < targets.length; position++) {
            if (targets[position] == HEAVY) {
                targets[position] = heavyShard.applyAsInt(position);
            }
            counts[targets[position]]++;
        }
    }

    private static int[] scatter(int[] targets, int[] next) {
        int[] positions = new int[targets.length];
        for (int position = 0; position < targets.length; position++) {
            positions[next[targets[position]]++] = position;
        }
        return positions;
    }
}
