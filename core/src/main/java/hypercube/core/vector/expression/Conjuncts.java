package hypercube.core.vector.expression;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.VectorExpression;
import java.util.List;

/**
 * A filter's conditions, each computed only for the rows for which all before it are true.
 *
 * @param whole their conjunction, for those who need to tell false from null
 */
public record Conjuncts(List<VectorExpression> conditions, VectorExpression whole) implements VectorExpression {
    @Override
    public WordColumn evaluate(RowBatch batch) {
        return whole.evaluate(batch);
    }

    @Override
    public int select(RowBatch batch, int[] passing) {
        int count = batch.size();
        for (int next = 0; next < conditions.size() && count > 0; next++) {
            VectorExpression condition = conditions.get(next);
            count = count == batch.size() ? condition.select(batch, passing) : thin(condition, batch, passing, count);
        }
        return count;
    }

    private static int thin(VectorExpression condition, RowBatch batch, int[] passing, int count) {
        int[] picks = new int[count];
        int kept = condition.select(batch.take(passing, count), picks);
        for (int i = 0; i < kept; i++) {
            passing[i] = passing[picks[i]];
        }
        return kept;
    }
}
