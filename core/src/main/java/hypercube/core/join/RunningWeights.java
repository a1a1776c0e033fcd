package hypercube.core.join;

import hypercube.core.tile.RecordField;

/** Adds up the weights of any range of records, from a running total that is kept for every few of them. */
final class RunningWeights {
    private static final int STEP = 8;

    private final byte[] records;
    private final RecordField weights;
    private final long[] totals;

    RunningWeights(byte[] records, RecordField weights, int size) {
        this.records = records;
        this.weights = weights;
        this.totals = new long[size / STEP + 1];
        for (int step = 1; step < totals.length; step++) {
            totals[step] = totals[step - 1] + add(STEP * (step - 1), STEP * step);
        }
    }

    static long bytes(long rows) {
        return Long.BYTES * (rows / STEP + 1);
    }

    long between(int from, int to) {
        return to - from <= STEP ? add(from, to) : before(to) - before(from);
    }

    private long before(int position) {
        return totals[position / STEP] + add(position - position % STEP, position);
    }

    private long add(int from, int to) {
        long sum = 0;
        for (int at = from; at < to; at++) {
            sum += weights.get(records, at);
        }
        return sum;
    }
}
