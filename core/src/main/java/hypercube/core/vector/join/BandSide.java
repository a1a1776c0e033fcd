package hypercube.core.vector.join;

import hypercube.core.query.Measure;
import hypercube.core.tile.WordColumn;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.VectorExpression;
import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleUnaryOperator;

/**
 * One side of a loose bound: a weighted sum of one row's words, which is known to within an error. It is null if a term
 * is. For a row that the bound need not hold of, such as one with a NaN, the side could be anything.
 */
public record BandSide(List<Term> terms, double constant, double error) {
    private static final double ROUNDING = 1e-15;

    /**
     * @param error of the coefficient
     * @param isFloating whether its words are the bits of doubles, and not integers
     * @param isDivisor whether the bound holds only where it is positive
     */
    public record Term(
            VectorExpression words, double coefficient, double error, boolean isFloating, boolean isDivisor) {}

    /** Doubles that are at least the rising function of the side. */
    VectorExpression atMost(DoubleUnaryOperator function) {
        return batch -> extreme(batch, 1, function);
    }

    /** Doubles that are at most the rising function of the side. */
    VectorExpression atLeast(DoubleUnaryOperator function) {
        return batch -> extreme(batch, -1, function);
    }

    private WordColumn extreme(RowBatch batch, double direction, DoubleUnaryOperator function) {
        double[] sums = new double[batch.size()];
        double rounding = ROUNDING * terms.size();
        Arrays.fill(sums, constant + direction * (error + rounding * Math.abs(constant)));
        boolean[] nulls = null;
        for (Term term : terms) {
            WordColumn column = term.words.evaluate(batch);
            long[] words = column.words();
            double blur = direction * (term.error + rounding * Math.abs(term.coefficient));
            for (int row = 0; row < sums.length; row++) {
                double word = term.isFloating ? Double.longBitsToDouble(words[row]) : words[row];
                boolean isTame = Math.abs(word) < Measure.TAME && (word > 0 || !term.isDivisor);
                sums[row] += isTame ? term.coefficient * word + blur * Math.abs(word) : Double.NaN;
            }
            if (column.nulls() != null) {
                nulls = nulls == null ? new boolean[sums.length] : nulls;
                for (int row = 0; row < nulls.length; row++) {
                    nulls[row] |= column.isNull(row);
                }
            }
        }
        long[] results = new long[sums.length];
        for (int row = 0; row < sums.length; row++) {
            double result = function.applyAsDouble(sums[row]);
            results[row] = Double.doubleToRawLongBits(
                    Double.isFinite(result)
                            ? result + direction * (ROUNDING * Math.abs(result) + Double.MIN_NORMAL)
                            : direction * Double.POSITIVE_INFINITY);
        }
        return new WordColumn(results, nulls, null);
    }
}
