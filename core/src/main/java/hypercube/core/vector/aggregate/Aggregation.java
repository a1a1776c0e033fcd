package hypercube.core.vector.aggregate;

import hypercube.core.vector.Operator;
import hypercube.core.vector.OperatorContext;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.keys.KeyColumns;
import hypercube.core.vector.keys.SegmentedOperator;
import hypercube.core.vector.stream.ThinningOperator;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A GROUP BY, or without aggregates a DISTINCT. Its result has the keys and then each aggregate's columns, with the
 * groups in the order of their first rows. Without keys there is one group, even for no rows.
 */
public record Aggregation(List<ValueKind> inputKinds, int[] keys, List<Aggregate> aggregates) implements Serializable {
    private static final int[] OWN_GROUPS =
            IntStream.range(0, RowBatch.MOST_ROWS).toArray();

    public List<ValueKind> resultKinds() {
        var kinds = new ArrayList<>(keyColumns().kinds());
        aggregates.forEach(aggregate -> kinds.addAll(aggregate.resultKinds(inputKinds)));
        return kinds;
    }

    /**
     * @param clusteredKeys columns that the keys decide, or none. The input has the rows together that agree in all of
     *     them. If they are all of the keys, nothing is hashed, and otherwise only a short stretch at a time
     */
    public Operator open(Operator input, int[] clusteredKeys, OperatorContext context) {
        if (keys.length == 0) {
            return new ClusteredAggregateOperator(input, this, context);
        }
        if (clusteredKeys.length == 0) {
            return new HashAggregateOperator(input, this, 0, context);
        }
        boolean allClustered =
                Arrays.stream(keys).allMatch(key -> Arrays.stream(clusteredKeys).anyMatch(other -> other == key));
        return new SegmentedOperator(
                input,
                KeyColumns.of(inputKinds, clusteredKeys),
                segment -> allClustered
                        ? new ClusteredAggregateOperator(segment, this, context)
                        : new HashAggregateOperator(segment, this, 0, context));
    }

    /** The same for a phase whose result is aggregated again. It may give a group in several parts. */
    public Operator openPartial(Operator input, int[] clusteredKeys, OperatorContext context) {
        return keys.length == 0 || clusteredKeys.length > 0
                ? open(input, clusteredKeys, context)
                : new ThinningOperator(
                        input, rows -> new HashAggregateOperator(rows, this, 0, context), this::groupOfEach);
    }

    private RowBatch groupOfEach(RowBatch batch) {
        var states = new GroupStates(aggregates, inputKinds);
        states.makeRoomFor(batch.size());
        states.add(batch, OWN_GROUPS);
        return RowBatch.of(batch.size(), keyColumns().values(batch)).beside(states.results(0, batch.size()));
    }

    KeyColumns keyColumns() {
        return KeyColumns.of(inputKinds, keys);
    }
}
