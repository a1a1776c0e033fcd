package hypercube.core.layout;

import java.io.Serializable;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * What some chunks say of one copy's key. Each chunk is counted alone, and the counts are added up.
 *
 * @param distinct the keys in a chunk
 * @param singles those that have one row there
 * @param runs the stretches of neighbouring rows that have one key
 * @param mostForecast the most keys that any chunk forecasts for the whole table, by Chao's estimator
 * @param frequent how many rows have each frequent key
 */
record KeySample(long distinct, long singles, long runs, double mostForecast, Map<Long, Long> frequent)
        implements Serializable {
    /** A key that has less of a chunk than this is not even counted. */
    private static final double FREQUENT = 1e-4;

    /** Chao's estimator is a lower bound, which skewed keys exceed by about so much. */
    private static final double UNSEEN = 2;

    static KeySample of(long[] keys) {
        var sorter = new RadixSorter(keys.length);
        sorter.sortBy(keys, null);
        long[] sorted = sorter.words();
        Map<Long, Long> frequent = new HashMap<>();
        long distinct = 0;
        long singles = 0;
        long doubles = 0;
        for (int from = 0, to = 1; from < sorted.length; to++) {
            if (to == sorted.length || sorted[to] != sorted[from]) {
                distinct++;
                singles += to - from == 1 ? 1 : 0;
                doubles += to - from == 2 ? 1 : 0;
                if (to - from > Math.max(1, FREQUENT * sorted.length)) {
                    frequent.put(sorted[from], (long) to - from);
                }
                from = to;
            }
        }
        long runs = IntStream.range(0, keys.length)
                .filter(row -> row == 0 || keys[row] != keys[row - 1])
                .count();
        return new KeySample(
                distinct, singles, runs, distinct + singles * (singles - 1.0) / (2 * doubles + 2), frequent);
    }

    KeySample and(KeySample other) {
        Map<Long, Long> both = new HashMap<>(frequent);
        other.frequent.forEach((key, count) -> both.merge(key, count, Long::sum));
        return new KeySample(
                distinct + other.distinct,
                singles + other.singles,
                runs + other.runs,
                Math.max(mostForecast, other.mostForecast),
                both);
    }

    /**
     * The table's rows for each of its keys, on the low side. If most repeats are neighbours, the table is clustered by the
     * key, and a chunk has all the rows of its keys.
     */
    double rowsPerKey(long sampledRows, long tableRows) {
        boolean isClustered = 2 * (sampledRows - runs) > sampledRows - distinct;
        double inChunks = sampledRows / Math.max(1.0, distinct);
        return isClustered ? inChunks : Math.max(inChunks, tableRows / Math.max(1, UNSEEN * mostForecast));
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
