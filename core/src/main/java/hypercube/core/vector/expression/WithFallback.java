package hypercube.core.vector.expression;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.VectorExpression;

/**
 * Does a batch again by other means if the kernels decline it. Kernels may therefore compute a part for more rows than
 * the host would, but never for fewer. The expression must be deterministic.
 */
public record WithFallback(VectorExpression kernel, VectorExpression fallback) implements VectorExpression {
    @Override
    public WordColumn evaluate(RowBatch batch) {
        try {
            return kernel.evaluate(batch);
        } catch (ArithmeticException declined) {
            return fallback.evaluate(batch);
        }
    }

    @Override
    public int select(RowBatch batch, int[] passing) {
        try {
            return kernel.select(batch, passing);
        } catch (ArithmeticException declined) {
            return fallback.select(batch, passing);
        }
    }
}
