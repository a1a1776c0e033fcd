package hypercube.core.reduce;

import hypercube.core.query.Formula;
import hypercube.core.query.InequalityBound;
import hypercube.core.query.Measure;
import java.util.Arrays;
import java.util.List;

/**
 * For each key of a batch, the values of a target's order column outside which none of its rows has a partner in a source.
 * The rows of a key are sorted by that column, so the others need not even be read. A payment is followed within days, and
 * an account's payments span months.
 */
final class OrderEnvelope {
    /** The bounds between the order column and one of the source's alternatives. */
    private record Limits(CandidateRows source, List<InequalityBound> floors, List<InequalityBound> ceilings) {}

    /** Reading the source's measures for it pays only if the target has so many times the rows at a key. */
    private static final int WORTH_NARROWING = 2;

    private final RangeSearches.SortedWords orderWords;
    private final double targetRowsPerKey;
    private final Limits[] limits;
    private final FormulaEvaluator evaluator = new FormulaEvaluator();
    private final double[] low = new double[CandidateRows.BATCH_KEYS];
    private final double[] high = new double[CandidateRows.BATCH_KEYS];
    private final double[] ownLow = new double[CandidateRows.BATCH_KEYS];
    private final double[] ownHigh = new double[CandidateRows.BATCH_KEYS];
    private final long[] words = new long[CandidateRows.BATCH_KEYS];
    private final int[] starts = new int[CandidateRows.BATCH_KEYS];
    private final int[] groupEnds = new int[CandidateRows.BATCH_KEYS];
    private double[] values = new double[0];

    private OrderEnvelope(CandidateRows target, int orderColumn, Limits[] limits) {
        this.orderWords = target.shard.column(orderColumn)::words;
        this.targetRowsPerKey = target.rowsPerKey();
        this.limits = limits;
    }

    /** Null unless every alternative of the source bounds the order column, and that has no nulls. */
    static OrderEnvelope of(
            List<InequalityBound> bounds,
            int targetAtom,
            CandidateRows target,
            int orderColumn,
            List<AtomCopy> sourceAtoms,
            CandidateRows[] sources) {
        var order = new Formula.Read(orderColumn, false);
        var limits = new Limits[sources.length];
        for (int index = 0; index < limits.length; index++) {
            int source = sourceAtoms.get(index).atom();
            limits[index] = new Limits(
                    sources[index],
                    bounds.stream()
                            .filter(bound -> bound.low().atom() == source && is(bound.high(), targetAtom, order))
                            .toList(),
                    bounds.stream()
                            .filter(bound -> bound.high().atom() == source && is(bound.low(), targetAtom, order))
                            .toList());
            if (limits[index].floors.isEmpty() && limits[index].ceilings.isEmpty()) {
                return null;
            }
        }
        return target.shard.column(orderColumn).hasNulls() ? null : new OrderEnvelope(target, orderColumn, limits);
    }

    /** Prepares for the rows that the source has now. Returns false, having done nothing, if that would not pay. */
    boolean load(int keyCount) {
        long sourceRows = 0;
        for (Limits own : limits) {
            sourceRows += own.source.count;
        }
        if (WORTH_NARROWING * sourceRows > targetRowsPerKey * keyCount) {
            return false;
        }
        Arrays.fill(low, Double.POSITIVE_INFINITY);
        Arrays.fill(high, Double.NEGATIVE_INFINITY);
        for (Limits own : limits) {
            Arrays.fill(ownLow, Double.NEGATIVE_INFINITY);
            Arrays.fill(ownHigh, Double.POSITIVE_INFINITY);
            own.floors.forEach(bound -> raiseFloors(bound, own.source, keyCount));
            own.ceilings.forEach(bound -> lowerCeilings(bound, own.source, keyCount));
            for (int key = 0, first = 0; key < keyCount; first = own.source.ends[key++]) {
                if (first < own.source.ends[key]) {
                    low[key] = ownLow[key] < low[key] ? ownLow[key] : low[key];
                    high[key] = ownHigh[key] > high[key] ? ownHigh[key] : high[key];
                }
            }
        }
        return true;
    }

    /** Narrows each key's range of rows. The limits are rounded outwards, since a long word may not fit a double. */
    void narrow(RangeSearches ranges, int keyCount) {
        System.arraycopy(ranges.to, 0, groupEnds, 0, keyCount);
        for (int key = 0; key < keyCount; key++) {
            words[key] = (long) Math.ceil(Math.nextDown(low[key]));
        }
        ranges.close(orderWords, words, keyCount);
        for (int key = 0; key < keyCount; key++) {
            long last = (long) Math.floor(Math.nextUp(high[key]));
            words[key] = last + 1;
            starts[key] = ranges.from[key];
            ranges.from[key] = last == Long.MAX_VALUE ? groupEnds[key] : starts[key];
            ranges.to[key] = groupEnds[key];
        }
        ranges.close(orderWords, words, keyCount);
        System.arraycopy(starts, 0, ranges.from, 0, keyCount);
    }

    /** A null measure is NaN, and so is the limit of a key that has only such. Neither wins a comparison. */
    private void raiseFloors(InequalityBound bound, CandidateRows source, int keyCount) {
        evaluate(bound.low(), source);
        for (int key = 0, row = 0; key < keyCount; key++) {
            double least = Double.POSITIVE_INFINITY;
            for (int end = source.ends[key]; row < end; row++) {
                least = values[row] < least ? values[row] : least;
            }
            double floor = bound.floor(least);
            ownLow[key] = floor > ownLow[key] ? floor : ownLow[key];
        }
    }

    private void lowerCeilings(InequalityBound bound, CandidateRows source, int keyCount) {
        evaluate(bound.high(), source);
        for (int key = 0, row = 0; key < keyCount; key++) {
            double most = Double.NEGATIVE_INFINITY;
            for (int end = source.ends[key]; row < end; row++) {
                most = values[row] > most ? values[row] : most;
            }
            double ceiling = bound.ceiling(most);
            ownHigh[key] = ceiling < ownHigh[key] ? ceiling : ownHigh[key];
        }
    }

    private void evaluate(Measure measure, CandidateRows source) {
        values = BatchArrays.atLeast(values, source.count);
        evaluator.evaluate(measure.formula(), source, values);
    }

    private static boolean is(Measure measure, int atom, Formula formula) {
        return measure.atom() == atom && measure.formula().equals(formula);
    }
}
