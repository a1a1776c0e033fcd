package hypercube.core.reduce;

import hypercube.core.layout.KeyedShard;
import hypercube.core.tile.RangeFilter;
import hypercube.core.tile.RowSets;
import java.util.List;

/** An atom's own filters, ready to be applied to rows of a shard. */
final class RelationFilter {
    private static final int BATCH_ROWS = 4096;

    private final List<RangeFilter> ranges;
    private final List<PredicateCache.CachedPredicate> predicates;

    RelationFilter(ReductionPlan.Relation relation, PredicateCache cache) {
        this.ranges = relation.ranges();
        this.predicates = relation.predicates().stream().map(cache::get).toList();
    }

    /** Moves those of the first {@code count} rows that pass to the front, and returns how many they are. */
    int keep(KeyedShard shard, int[] rows, int count) {
        for (RangeFilter range : ranges) {
            count = shard.column(range.column()).keep(range, rows, count);
        }
        return keepByPredicates(shard, rows, count);
    }

    /** All the shard's rows that pass. */
    long[] scan(KeyedShard shard, Runnable stopIfCancelled) {
        long[] inRange = RowSets.all(shard.size());
        ranges.forEach(range -> shard.column(range.column()).keep(range, inRange));
        if (predicates.isEmpty()) {
            return inRange;
        }
        var passing = new LiveRows.Builder(shard.size(), false);
        int[] rows = new int[2 * BATCH_ROWS];
        for (int from = 0; from < shard.size(); ) {
            stopIfCancelled.run();
            int count = 0;
            for (; from < shard.size() && count < BATCH_ROWS; from += BATCH_ROWS) {
                count = RowSets.append(inRange, from, Math.min(shard.size(), from + BATCH_ROWS), rows, count);
            }
            passing.add(rows, null, keepByPredicates(shard, rows, count));
        }
        return passing.build().bits;
    }

    private int keepByPredicates(KeyedShard shard, int[] rows, int count) {
        for (int index = 0; index < predicates.size() && count > 0; index++) {
            count = predicates.get(index).keep(shard, rows, count);
        }
        return count;
    }
}
