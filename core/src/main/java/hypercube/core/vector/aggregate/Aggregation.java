package hypercube.core.vector.aggregate;

import hypercube.core.vector.Operator;
import hypercube.core.vector.OperatorContext;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.keys.KeyColumns;
import hypercube.core.vector.keys.SegmentedOperator;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A GROUP BY, or without aggregates a DISTINCT. Its result has the keys and then each aggregate's columns, with the
 * groups in the order of their first rows. Without keys there is one group, even for no rows.
 */
public record Aggregation(List<ValueKind> inputKinds, int[] keys, List<Aggregate> aggregates) implements Serializable {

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

    KeyColumns keyColumns() {
        return KeyColumns.of(inputKinds, keys);
    }
}
