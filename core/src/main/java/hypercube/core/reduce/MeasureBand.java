package hypercube.core.reduce;

import hypercube.core.query.Formula;
import hypercube.core.query.InequalityBound;
import java.util.Arrays;

/**
 * What one of a semi-join's target's measures allows one of its source's to be, for a batch of rows. A null measure is
 * NaN, and meets nothing.
 */
final class MeasureBand {
    /** So many pairs of rows show well enough whether a measure follows their order. */
    private static final int ENOUGH_PAIRS = 200;

    final Formula own;
    final Formula partner;

    /** Either may be null. */
    InequalityBound floor;

    InequalityBound ceiling;

    /** By the target's rows. */
    double[] low = new double[0];

    double[] high = new double[0];

    /** By the source's rows. */
    double[] values = new double[0];

    private final boolean isOnOrderColumn;
    private boolean hasNullValues;
    private int pairs;
    private int descendingPairs;

    /** @param sourceOrder the column by which the source's rows of each key are sorted */
    MeasureBand(Formula own, Formula partner, int sourceOrder) {
        this.own = own;
        this.partner = partner;
        this.isOnOrderColumn = partner instanceof Formula.Read read && read.column() == sourceOrder;
    }

    /** Also clears {@code kept} for those of the target's rows whose measure is null. */
    void load(CandidateRows target, CandidateRows source, int keyCount, FormulaEvaluator evaluator, long[] kept) {
        low = BatchArrays.atLeast(low, target.count);
        high = BatchArrays.atLeast(high, target.count);
        values = BatchArrays.atLeast(values, source.count);
        hasNullValues = evaluator.evaluate(partner, source, values);
        if (evaluator.evaluate(own, target, high)) {
            for (int row = 0; row < target.count; row++) {
                kept[row] = Double.isNaN(high[row]) ? 0 : kept[row];
            }
        }
        if (floor == null) {
            Arrays.fill(low, 0, target.count, Double.NEGATIVE_INFINITY);
        } else {
            floor.floors(high, target.count, low);
        }
        if (ceiling == null) {
            Arrays.fill(high, 0, target.count, Double.POSITIVE_INFINITY);
        } else {
            ceiling.ceilings(high, target.count, high);
        }
        if (!isOnOrderColumn) {
            observeOrder(source.ends, keyCount);
        }
    }

    boolean allows(int row, int partnerRow) {
        double value = values[partnerRow];
        return value >= low[row] & value <= high[row];
    }

    /** Whether the values of each key in this batch are sure to ascend. */
    boolean isSorted() {
        return isOnOrderColumn && !hasNullValues;
    }

    /** From 0 for the order column, to about a half for a measure that has nothing to do with it. */
    double disorder() {
        return isOnOrderColumn ? 0 : (descendingPairs + 1.0) / (pairs + 2);
    }

    /** Compares rows that are half a key's rows apart, since neighbours are often out of order in a busy key. */
    private void observeOrder(int[] ends, int keyCount) {
        for (int key = 0, first = 0; key < keyCount && pairs < ENOUGH_PAIRS; first = ends[key++]) {
            int half = (ends[key] - first) / 2;
            for (int row = first; row < first + half; row++) {
                pairs++;
                descendingPairs += values[row] < values[row + half] ? 0 : 1;
            }
        }
    }
}
