package hypercube.core.reduce;

import hypercube.core.query.Formula;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Computes formulas for a batch of rows, with a loop for each operation. NaN stands for null. */
final class FormulaEvaluator {
    /** By depth in the formula. */
    private final List<double[]> operands = new ArrayList<>();

    private final KeyDigests digests = new KeyDigests();
    private long[] words = new long[0];

    /** Returns whether any of the values may be null. */
    boolean evaluate(Formula formula, CandidateRows rows, double[] values) {
        return evaluate(formula, rows, values, 0);
    }

    private boolean evaluate(Formula formula, CandidateRows rows, double[] values, int depth) {
        if (formula instanceof Formula.Read read) {
            words = BatchArrays.atLeast(words, rows.count);
            return rows.shard.column(read.column()).values(rows.rows, rows.count, read.floating(), words, values);
        }
        if (formula instanceof Formula.Digest digest) {
            long[] all = digests.of(digest, rows);
            for (int i = 0; i < rows.count; i++) {
                values[i] = all[i] >>> Long.SIZE - Formula.Digest.BITS;
            }
            return false;
        }
        return formula instanceof Formula.Sum sum
                ? add(sum, rows, values, depth)
                : choose((Formula.Choice) formula, rows, values, depth);
    }

    private boolean add(Formula.Sum sum, CandidateRows rows, double[] values, int depth) {
        int count = rows.count;
        double[] term = operand(depth, rows);
        boolean mayBeNull = false;
        Arrays.fill(values, 0, count, sum.constant());
        for (Formula.Multiple multiple : sum.multiples()) {
            mayBeNull |= evaluate(multiple.term(), rows, term, depth + 1);
            double coefficient = multiple.coefficient();
            for (int i = 0; i < count; i++) {
                values[i] += coefficient * term[i];
            }
        }
        return mayBeNull;
    }

    private boolean choose(Formula.Choice choice, CandidateRows rows, double[] values, int depth) {
        int count = rows.count;
        double[] option = operand(depth, rows);
        boolean mayBeNull = evaluate(choice.options().get(0), rows, values, depth + 1);
        for (Formula other : choice.options().subList(1, choice.options().size())) {
            mayBeNull &= evaluate(other, rows, option, depth + 1);
            // With a sign of 0 no option is better than an earlier one, and a null one never is.
            double sign = switch (choice.pick()) {
                case FIRST -> 0;
                case LEAST -> 1;
                case GREATEST -> -1;
            };
            for (int i = 0; i < count; i++) {
                values[i] = Double.isNaN(values[i]) | sign * option[i] < sign * values[i] ? option[i] : values[i];
            }
        }
        return mayBeNull;
    }

    private double[] operand(int depth, CandidateRows rows) {
        if (depth == operands.size()) {
            operands.add(new double[0]);
        }
        operands.set(depth, BatchArrays.atLeast(operands.get(depth), rows.count));
        return operands.get(depth);
    }
}
