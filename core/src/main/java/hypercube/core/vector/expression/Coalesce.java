package hypercube.core.vector.expression;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.VectorExpression;
import java.util.List;

/** The first value that is not null. Each is computed only for the rows in which all before it are null. */
public record Coalesce(ValueKind kind, List<VectorExpression> candidates) implements VectorExpression {
    @Override
    public WordColumn evaluate(RowBatch batch) {
        var result = new ColumnAssembly(kind, batch.size());
        var remaining = new RemainingRows(batch);
        for (int next = 0; next < candidates.size() && !remaining.isEmpty(); next++) {
            WordColumn values = candidates.get(next).evaluate(remaining.batch());
            result.put(remaining.rows(), values);
            remaining.keep(values.nulls());
        }
        return result.build();
    }
}
