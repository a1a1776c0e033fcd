package hypercube.core.vector.aggregate;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.Operator;
import hypercube.core.vector.OperatorContext;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.keys.SpilledPartitions;
import hypercube.core.vector.sort.SortKey;
import hypercube.core.vector.sort.SortedRuns;
import java.util.ArrayList;
import java.util.List;

/**
 * The groups that found no room in memory. Their rows are numbered and dealt out to files, each file is aggregated by
 * itself, and the results are merged by each group's least number. That is the order which memory would have given.
 */
final class SpilledGroups implements Operator {
    private final Aggregation withNumbers;
    private final int resultWidth;
    private final int depth;
    private final OperatorContext context;
    private final SpilledPartitions partitions;
    private final SortedRuns results;
    private Operator merged;
    private long rowCount;

    SpilledGroups(Aggregation aggregation, int depth, OperatorContext context) {
        var inputKinds = new ArrayList<>(aggregation.inputKinds());
        var aggregates = new ArrayList<>(aggregation.aggregates());
        aggregates.add(new Aggregate.Extreme(inputKinds.size(), false));
        inputKinds.add(ValueKind.EXACT);
        this.withNumbers = new Aggregation(inputKinds, aggregation.keys(), aggregates);
        this.resultWidth = aggregation.resultKinds().size();
        this.depth = depth;
        this.context = context;
        this.partitions = new SpilledPartitions(inputKinds, aggregation.keyColumns(), depth, context);
        this.results = new SortedRuns(
                withNumbers.resultKinds(), List.of(SortKey.ascending(resultWidth, ValueKind.EXACT)), context);
    }

    void add(RowBatch batch) {
        long[] numbers = new long[batch.size()];
        for (int row = 0; row < numbers.length; row++) {
            numbers[row] = rowCount++;
        }
        partitions.add(batch.beside(RowBatch.of(batch.size(), new WordColumn(numbers, null, null))));
    }

    @Override
    public RowBatch next() {
        merged = merged == null ? aggregatePartitions() : merged;
        RowBatch batch = merged.next();
        return batch == null ? null : new RowBatch(batch.size(), batch.columns().subList(0, resultWidth));
    }

    @Override
    public void close() {
        try (partitions) {
            results.close();
        }
    }

    private Operator aggregatePartitions() {
        partitions.finish();
        for (int partition = 0; partition < SpilledPartitions.COUNT; partition++) {
            Operator rows = partitions.partition(partition).readAndDelete();
            results.add(new HashAggregateOperator(rows, withNumbers, depth + 1, context));
        }
        return results.merge();
    }
}
