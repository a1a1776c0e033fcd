package hypercube.core.reduce;

/**
 * Finds the stretch of a key's rows in a semi-join's source outside which a target's row has no partner.
 *
 * <p>The running maximum of a measure ascends, and so does its minimum over the rows that remain. So both can be
 * searched, whatever order the rows are in. No row meets a floor before the first has reached it, and none meets a
 * ceiling once the second has passed it. The more nearly the rows are sorted by the measure, the narrower is the window.
 */
final class PartnerWindow {
    private static final double MOST_DISORDER = 0.3;

    /** The next row's window mostly starts within so many rows of the last one's. */
    private static final int NEAR_ROWS = 8;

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

    /** Where the row's window starts among the source's rows {@code first..last}. It is quickest near {@code guess}. */
    int start(int row, int first, int last, int guess) {
        double floor = floors[row];
        if (guess > first && maxima[guess - 1] >= floor) {
            return reaching(floor, first, guess - 1);
        }
        for (int near = Math.min(last, guess + NEAR_ROWS); guess < near; guess++) {
            if (maxima[guess] >= floor) {
                return guess;
            }
        }
        return reaching(floor, guess, last);
    }

    /** Whether the row's window has ended before this row of the source. */
    boolean endsBefore(int row, int partner) {
        return minima[partner] > ceilings[row];
    }

    private int reaching(double floor, int from, int to) {
        while (from < to) {
            int middle = from + to >>> 1;
            boolean hasReached = maxima[middle] >= floor;
            from = hasReached ? from : middle + 1;
            to = hasReached ? middle : to;
        }
        return from;
    }

    private double[] runningMaxima(double[] values, CandidateRows source, int keyCount) {
        maximaBuffer = maximaBuffer.length < source.count ? new double[source.rows.length] : maximaBuffer;
        for (int key = 0, row = 0; key < keyCount; key++) {
            for (double most = Double.NEGATIVE_INFINITY; row < source.ends[key]; row++) {
                maximaBuffer[row] = most = values[row] > most ? values[row] : most;
            }
        }
        return maximaBuffer;
    }

    private double[] remainingMinima(double[] values, CandidateRows source, int keyCount) {
        minimaBuffer = minimaBuffer.length < source.count ? new double[source.rows.length] : minimaBuffer;
        for (int key = 0, first = 0; key < keyCount; first = source.ends[key++]) {
            double least = Double.POSITIVE_INFINITY;
            for (int row = source.ends[key] - 1; row >= first; row--) {
                minimaBuffer[row] = least = values[row] < least ? values[row] : least;
            }
        }
        return minimaBuffer;
    }
}
