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
        this(
                cache.facts,
                relation.ranges(),
                relation.predicates().stream().map(cache::get).toList());
    }

    private RelationFilter(
            ShardFacts facts, List<RangeFilter> ranges, List<PredicateCache.CachedPredicate> predicates) {
        this.facts = facts;
        this.ranges = ranges;
        this.predicates = predicates;
    }

    /** Whether a range asks for more than that a column is not null. */
    boolean hasLimits() {
        return ranges.stream().anyMatch(range -> !range.equals(RangeFilter.notNull(range.column())));
    }

    /** What is left to test of the rows {@link #inRanges}. */
    RelationFilter withoutRanges() {
        return new RelationFilter(facts, List.of(), predicates);
    }

    long[] inRanges(KeyedShard shard) {
        long[] passing = RowSets.all(shard.size());
        ranges.forEach(range -> RangeSketch.keep(facts, shard, range, passing));
        return passing;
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
        long[] passing = inRanges(shard);
        predicates.forEach(predicate -> predicate.keep(shard, passing, stopIfCancelled));
        return passing;
    }
}
