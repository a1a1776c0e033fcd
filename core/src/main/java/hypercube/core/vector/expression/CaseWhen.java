package hypercube.core.vector.expression;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.VectorExpression;
import java.util.List;

/** The value of the first branch whose condition is true. Each part is computed only for the rows that reach it. */
public record CaseWhen(ValueKind kind, List<Branch> branches, VectorExpression otherwise) implements VectorExpression {
    public record Branch(VectorExpression condition, VectorExpression value) {}

    @Override
    public WordColumn evaluate(RowBatch batch) {
        var result = new ColumnAssembly(kind, batch.size());
        var remaining = new RemainingRows(batch);
        int[] picks = new int[batch.size()];
        for (int next = 0; next < branches.size() && !remaining.isEmpty(); next++) {
            RowBatch reaching = remaining.batch();
            int count = branches.get(next).condition.select(reaching, picks);
            if (count > 0) {
                WordColumn values = branches.get(next).value.evaluate(Loops.thinned(reaching, picks, count));
                result.put(remaining.remove(picks, count), values);
            }
        }
        if (!remaining.isEmpty()) {
            result.put(remaining.rows(), otherwise.evaluate(remaining.batch()));
        }
        return result.build();
    }
}
