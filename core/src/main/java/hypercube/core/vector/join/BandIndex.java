package hypercube.core.vector.join;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.VectorExpression;
import hypercube.core.vector.keys.KeyTable;
import hypercube.core.vector.spill.RowBuffer;
import java.util.Arrays;

/**
 * Narrows a key's rows to those that may pass a bound. For a lower bound it keeps the best score up to each of the key's
 * rows, and for an upper bound the best from each on. Those are monotone in any order of the rows, so a binary search is
 * always right. It is tight when the values rise with that order, as both ends of ranges that do not overlap do.
 * Where it is not, a {@link BandSieve} takes over.
 *
 * <p>A bound's expression may fail on a row that the join's condition would never reach. Such a batch is not narrowed,
 * and the condition raises the error if it is a real one.
 */
final class BandIndex {
    private final long[] bestScores;

    /** @param scores by row, from {@link #scores} */
    BandIndex(boolean isLower, long[] scores, int[] rowsByKey, int[] keyStarts) {
        bestScores = new long[rowsByKey.length];
        for (int key = 0; key + 1 < keyStarts.length; key++) {
            long best = Long.MIN_VALUE;
            for (int step = 0; step < keyStarts[key + 1] - keyStarts[key]; step++) {
                int place = isLower ? keyStarts[key] + step : keyStarts[key + 1] - 1 - step;
                best = Math.max(best, scores[rowsByKey[place]]);
                bestScores[place] = best;
            }
        }
    }

    /** Each row's score. A row that can pass no limit loses its key. */
    static long[] scores(BandBound bound, RowBuffer rows, int[] keyOfRow, Runnable checkCancelled) {
        long[] scores = new long[rows.size()];
        Arrays.fill(scores, Long.MAX_VALUE);
        for (int first = 0; first < rows.size(); first += RowBatch.MOST_ROWS) {
            RowBatch batch = rows.batchFrom(first);
            WordColumn values = unlessFailing(bound.value(), batch, checkCancelled);
            for (int row = 0; values != null && row < batch.size(); row++) {
                if (!values.isNull(row)) {
                    scores[first + row] = bound.score(values, row);
                } else if (!bound.nullPasses()) {
                    keyOfRow[first + row] = KeyTable.ABSENT;
                }
            }
        }
        return scores;
    }

    /** @param leastScores gets, for each probe row, the score below which no build row passes */
    void narrow(BandBound bound, RowBatch probe, int[] from, int[] to, long[] leastScores, Runnable checkCancelled) {
        WordColumn limits = unlessFailing(bound.limit(), probe, checkCancelled);
        if (limits == null) {
            Arrays.fill(leastScores, Long.MIN_VALUE);
            return;
        }
        int[] narrowed = bound.isLower() ? from : to;
        for (int row = 0; row < probe.size(); row++) {
            leastScores[row] = bound.leastScore(limits, row);
            narrowed[row] = edge(from[row], to[row], leastScores[row], bound.isLower());
        }
    }

    private int edge(int from, int to, long leastScore, boolean rising) {
        int low = from;
        int high = to;
        while (low < high) {
            int middle = low + high >>> 1;
            if (bestScores[middle] >= leastScore == rising) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private static WordColumn unlessFailing(VectorExpression expression, RowBatch batch, Runnable checkCancelled) {
        checkCancelled.run();
        try {
            return expression.evaluate(batch);
        } catch (RuntimeException perhapsNeverReached) {
            return null;
        }
    }
}
