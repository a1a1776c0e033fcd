package hypercube.core.layout;

import hypercube.core.tile.RadixSorter;
import java.io.Serializable;

/**
 * What some chunks say of one copy's key. Each chunk is counted alone, and the counts are added up.
 *
 * @param distinct the keys in a chunk
 * @param singles those that have one row there
 * @param mostForecast the most keys that any chunk forecasts for the whole table, by Chao's estimator
 */
record KeySample(long distinct, long singles, double mostForecast) implements Serializable {
    /** Chao's estimator is a lower bound, which skewed keys exceed by about so much. */
    private static final double UNSEEN = 2;

    static KeySample of(long[] keys) {
        var sorter = new RadixSorter(keys.length);
        sorter.sortBy(keys, null);
        long[] sorted = sorter.words();
        long distinct = 0;
        long singles = 0;
        long doubles = 0;
        for (int from = 0, to = 1; from < sorted.length; to++) {
            if (to == sorted.length || sorted[to] != sorted[from]) {
                distinct++;
                singles += to - from == 1 ? 1 : 0;
                doubles += to - from == 2 ? 1 : 0;
                from = to;
            }
        }
        return new KeySample(distinct, singles, distinct + singles * (singles - 1.0) / (2 * doubles + 2));
    }

    KeySample and(KeySample other) {
        return new KeySample(
                distinct + other.distinct, singles + other.singles, Math.max(mostForecast, other.mostForecast));
    }

    /**
     * The table's keys for each of its rows. It is at most what the chunks have. If the table is sorted by the key, the
     * estimator sees no further than a chunk, but then the keys that recur within chunks tell as much.
     */
    double keysPerRow(long sampledRows, long tableRows) {
        double rows = Math.max(1, sampledRows);
        double forecast = UNSEEN * mostForecast / Math.max(1, tableRows);
        return Math.min(distinct / rows, Math.max(forecast, (distinct - singles) / rows));
    }
}
