package hypercube.core.reduce;

/**
 * Finds the stretch of a key's rows in a semi-join's source outside which a target's row has no partner.
 *
 * <p>The running maximum of a measure ascends, and so does its minimum over the rows that remain. So both can be
 * searched, whatever order the rows are in. No row meets a floor before the first has reached it, and none meets a
 * ceiling once the second has passed it. The more nearly the rows are sorted by the measure, the narrower is the window.
 */
final class PartnerWindow {
    static final double MOST_DISORDER = 0.3;

    /** How many of the target's rows have a window that is not empty. */
    int count;

    /** Those rows in their order, and where their windows start and end among the source's. */
    int[] rows = new int[0];

    int[] starts = new int[0];
    int[] ends = new int[0];

    /** The rows of all windows together. */
    long pairs;

    private double[] floors;
    private double[] ceilings;
    private double[] maxima;
    private double[] minima;
    private double[] maximaBuffer = new double[0];
    private double[] minimaBuffer = new double[0];

    /**
     * Prepares for the batch that the bands have loaded.
     *
     * @param bands the one with the least disorder first
     * @return whether all the rows of a window, and no others, meet the first band
     */
    boolean load(MeasureBand[] bands, CandidateRows source, int keyCount) {
        MeasureBand opening = bands[0];
        MeasureBand closing = bands[0];
        for (MeasureBand band : bands) {
            if (band.disorder() < MOST_DISORDER) {
                opening = opening.floor == null && band.floor != null ? band : opening;
                closing = closing.ceiling == null && band.ceiling != null ? band : closing;
            }
        }
        floors = opening.low;
        ceilings = closing.high;
        maxima = opening.isSorted() ? opening.values : runningMaxima(opening.values, source, keyCount);
        minima = closing.isSorted() ? closing.values : remainingMinima(closing.values, source, keyCount);
        return opening == closing && opening.isSorted();
    }

    /** @param wanted by the target's rows, 0 for those that need no window */
    void find(CandidateRows target, CandidateRows source, int keyCount, long[] wanted) {
        rows = BatchArrays.atLeast(rows, target.count + 1);
        starts = BatchArrays.atLeast(starts, target.count + 1);
        ends = BatchArrays.atLeast(ends, target.count + 1);
        count = 0;
        pairs = 0;
        for (int key = 0, from = 0, first = 0; key < keyCount; from = target.ends[key], first = source.ends[key++]) {
            int partners = source.ends[key] - first;
            for (int row = from, to = partners == 0 ? from : target.ends[key]; row < to; row++) {
                add(row, first, partners, wanted[row]);
            }
        }
    }

    /** Searches for both ends at once. The steps are the same for all rows of a key, so no branch is mispredicted. */
    private void add(int row, int first, int partners, long wanted) {
        double floor = floors[row];
        double ceiling = ceilings[row];
        int start = first;
        int end = first;
        for (int left = partners + 1, half; (half = left >>> 1) > 0; left -= half) {
            start = maxima[start + half - 1] >= floor ? start : start + half;
            end = minima[end + half - 1] > ceiling ? end : end + half;
        }
        rows[count] = row;
        starts[count] = start;
        ends[count] = end;
        count += start - end >>> 31 & (int) ((wanted | -wanted) >>> 63);
        pairs += Math.max(0, end - start);
    }

    private double[] runningMaxima(double[] values, CandidateRows source, int keyCount) {
        maximaBuffer = BatchArrays.atLeast(maximaBuffer, source.count);
        for (int key = 0, row = 0; key < keyCount; key++) {
            for (double most = Double.NEGATIVE_INFINITY; row < source.ends[key]; row++) {
                maximaBuffer[row] = most = values[row] > most ? values[row] : most;
            }
        }
        return maximaBuffer;
    }

    private double[] remainingMinima(double[] values, CandidateRows source, int keyCount) {
        minimaBuffer = BatchArrays.atLeast(minimaBuffer, source.count);
        for (int key = 0, first = 0; key < keyCount; first = source.ends[key++]) {
            double least = Double.POSITIVE_INFINITY;
            for (int row = source.ends[key] - 1; row >= first; row--) {
                minimaBuffer[row] = least = values[row] < least ? values[row] : least;
            }
        }
        return minimaBuffer;
    }
}
