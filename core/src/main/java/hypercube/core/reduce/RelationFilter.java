package hypercube.core.reduce;

import hypercube.core.layout.KeyedShard;
import hypercube.core.tile.RangeFilter;
import hypercube.core.tile.RowSets;
import java.util.List;

/** An atom's own filters, ready to be applied to rows of a shard. */
final class RelationFilter {
    /** Of the atom's table. */
    final ShardFacts facts;

    private final List<RangeFilter> ranges;
    private final List<PredicateCache.CachedPredicate> predicates;

    RelationFilter(ReductionPlan.Relation relation, PredicateCache cache) {
        this.facts = cache.facts;
        this.ranges = relation.ranges();
        this.predicates = relation.predicates().stream().map(cache::get).toList();
    }

    /** Moves those of the first {@code count} rows that pass to the front, and returns how many they are. */
    int keep(KeyedShard shard, int[] rows, int count) {
        for (RangeFilter range : ranges) {
            count = shard.column(range.column()).keep(range, rows, count);
        }
        for (int index = 0; index < predicates.size() && count > 0; index++) {
            count = predicates.get(index).keep(shard, rows, count);
        }
        return count;
    }

    /** All the shard's rows that pass. */
    long[] scan(KeyedShard shard, Runnable stopIfCancelled) {
        long[] passing = RowSets.all(shard.size());
        ranges.forEach(range -> shard.column(range.column()).keep(range, passing));
        predicates.forEach(predicate -> predicate.keep(shard, passing, stopIfCancelled));
        return passing;
    }
}
