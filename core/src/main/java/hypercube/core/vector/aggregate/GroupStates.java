package hypercube.core.vector.aggregate;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.spill.RowBuffer;
import java.util.ArrayList;
import java.util.List;

/** The states of all of an operator's aggregates, for numbered groups. */
final class GroupStates {
    private final List<Aggregate> aggregates;
    private final List<Accumulator> accumulators = new ArrayList<>();
    private int capacity;

    GroupStates(List<Aggregate> aggregates, List<ValueKind> inputKinds) {
        this.aggregates = aggregates;
        aggregates.forEach(aggregate -> accumulators.add(accumulator(aggregate, inputKinds)));
    }

    /** About how much memory it takes once it has room for so many groups. */
    long bytesFor(int groupCount) {
        long bytes = 0;
        for (Accumulator accumulator : accumulators) {
            bytes += (long) capacityFor(groupCount) * accumulator.bytesPerGroup() + accumulator.wideBytes();
        }
        return bytes;
    }

    void makeRoomFor(int groupCount) {
        if (groupCount > capacity) {
            capacity = capacityFor(groupCount);
            accumulators.forEach(accumulator -> accumulator.grow(capacity));
        }
    }

    void add(RowBatch batch, int[] groups) {
        for (int i = 0; i < aggregates.size(); i++) {
            add(aggregates.get(i), accumulators.get(i), batch, groups);
        }
    }

    /** The keys and then the results of as many groups as a batch can hold, or null if none is left. */
    RowBatch resultsFrom(int first, RowBuffer keys) {
        RowBatch someKeys = keys.batchFrom(first);
        return someKeys == null ? null : someKeys.beside(results(first, someKeys.size()));
    }

    RowBatch results(int first, int count) {
        var results = new ArrayList<WordColumn>();
        accumulators.forEach(accumulator -> results.addAll(accumulator.results(first, count)));
        return RowBatch.of(count, results.toArray(WordColumn[]::new));
    }

    private int capacityFor(int groupCount) {
        return groupCount <= capacity ? capacity : Math.max(groupCount, 2 * capacity);
    }

    private static void add(Aggregate aggregate, Accumulator accumulator, RowBatch batch, int[] groups) {
        if (!(aggregate instanceof Aggregate.Filtered filtered)) {
            accumulator.add(batch, groups);
            return;
        }
        long[] verdicts = batch.values(filtered.condition()).words();
        int[] passing = new int[batch.size()];
        int[] theirGroups = new int[batch.size()];
        int count = 0;
        for (int row = 0; row < passing.length; row++) {
            passing[count] = row;
            theirGroups[count] = groups[row];
            count += (int) verdicts[row];
        }
        if (count > 0) {
            add(filtered.aggregate(), accumulator, batch.take(passing, count), theirGroups);
        }
    }

    private static Accumulator accumulator(Aggregate aggregate, List<ValueKind> kinds) {
        if (aggregate instanceof Aggregate.Filtered filtered) {
            return accumulator(filtered.aggregate(), kinds);
        } else if (aggregate instanceof Aggregate.Hosted hosted) {
            return hosted.newAccumulator();
        } else if (aggregate instanceof Aggregate.Count count) {
            return new CountAccumulator(count);
        } else if (aggregate instanceof Aggregate.ExactSum sum) {
            return new ExactSumAccumulator(sum);
        } else if (aggregate instanceof Aggregate.FloatingSum sum) {
            return new FloatingAccumulator(sum, sum.column());
        } else if (aggregate instanceof Aggregate.Variance variance) {
            return new FloatingAccumulator(variance, variance.column());
        } else if (aggregate instanceof Aggregate.MergedVariance variance) {
            return new FloatingAccumulator(variance, variance.mean());
        } else if (aggregate instanceof Aggregate.Extreme extreme) {
            return new ExtremeAccumulator(extreme, kinds);
        } else if (aggregate instanceof Aggregate.ExtremeBy extreme) {
            return new ExtremeAccumulator(extreme, kinds);
        } else if (aggregate instanceof Aggregate.NthValue value && value.position() == 1) {
            return new FirstOrLastAccumulator(value, kinds);
        }
        throw new IllegalArgumentException("Only a window can compute " + aggregate);
    }
}
