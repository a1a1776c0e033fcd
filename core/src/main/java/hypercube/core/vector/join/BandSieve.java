package hypercube.core.vector.join;

import hypercube.core.vector.RowBatch;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Picks from a stretch of a key's rows those that pass all of a join's bounds. A {@link BandIndex} leaves a stretch loose
 * if one wide range comes early in the order, or if the tightest bound is on another column than the order's. A short
 * stretch is then scanned, and a long one is searched in a {@link BandTree}, which is built when its key first needs it.
 */
final class BandSieve {
    /** A shorter stretch is left to the join's condition. */
    static final int FEWEST_ROWS = 64;

    private static final int MOST_SCANNED_ROWS = 512;
    private static final int SAMPLED_ROWS = 8;

    /** A stretch is tight enough if so many of its sample pass. */
    private static final int ENOUGH_PASSING = 4;

    private final long[][] scores;
    private final int[] rowsByKey;
    private final int[] keyStarts;

    /** By the place at which their key's rows start. */
    private final Map<Integer, BandTree> trees = new ConcurrentHashMap<>();

    /** @param scores by bound and then by row */
    BandSieve(long[][] scores, int[] rowsByKey, int[] keyStarts) {
        this.scores = scores;
        this.rowsByKey = rowsByKey;
        this.keyStarts = keyStarts;
    }

    /** One thread's search, and its latest result. */
    final class Search {
        private final long[] leastScores = new long[scores.length];
        private int[] found = new int[RowBatch.MOST_ROWS];
        private int count;
        private int most;
        private int stretchFrom;

        /** The tree is given up once it has read more rows than a scan would. */
        private int readsLeft;

        private BandTree tree;
        private int treeFrom;
        private int treeTo;

        /**
         * Lists at most so many of the passing rows, in the stretch's order. False if that is not worth doing.
         *
         * @param limits the least scores, by bound and then by probe row
         */
        boolean sift(int from, int to, long[][] limits, int probeRow, int mostRows, Runnable checkCancelled) {
            if (to - from < FEWEST_ROWS) {
                return false;
            }
            for (int bound = 0; bound < leastScores.length; bound++) {
                leastScores[bound] = limits[bound][probeRow];
            }
            if (isTight(from, to)) {
                return false;
            }
            checkCancelled.run();
            most = mostRows;
            if (to - from <= MOST_SCANNED_ROWS || !searchTree(from, to, checkCancelled)) {
                count = 0;
                for (int place = from; place < to && count < most; place++) {
                    keepIfPassing(place);
                }
            }
            for (int at = 0; at < count; at++) {
                found[at] = rowsByKey[found[at]];
            }
            return true;
        }

        int[] rows() {
            return found;
        }

        int count() {
            return count;
        }

        /** Whether more rows may pass than were wanted. */
        boolean isPartial() {
            return count >= most;
        }

        private boolean isTight(int from, int to) {
            int step = (to - from) / SAMPLED_ROWS;
            int passing = 0;
            for (int sample = 0; sample < SAMPLED_ROWS; sample++) {
                passing += passes(from + step / 2 + sample * step) ? 1 : 0;
            }
            return passing >= ENOUGH_PASSING;
        }

        private boolean searchTree(int from, int to, Runnable checkCancelled) {
            if (from < treeFrom || from >= treeTo) {
                findTree(from, checkCancelled);
            }
            count = 0;
            stretchFrom = from;
            readsLeft = to - from;
            boolean isDone = tree.search(leastScores, this::readLeaf) || isPartial();
            if (isDone) {
                Arrays.sort(found, 0, count);
            }
            return isDone;
        }

        /** The rows before the stretch may pass, but have been paired already. Those after it cannot pass. */
        private boolean readLeaf(int[] places, int from, int to) {
            for (int at = from; at < to && count < most; at++) {
                if (places[at] >= stretchFrom) {
                    keepIfPassing(places[at]);
                }
            }
            readsLeft -= to - from;
            return readsLeft > 0 && count < most;
        }

        private void findTree(int place, Runnable checkCancelled) {
            int low = 0;
            int high = keyStarts.length - 1;
            while (high - low > 1) {
                int middle = low + high >>> 1;
                if (keyStarts[middle] <= place) {
                    low = middle;
                } else {
                    high = middle;
                }
            }
            int end = keyStarts[high];
            tree = trees.computeIfAbsent(
                    keyStarts[low], start -> new BandTree(scores, rowsByKey, start, end, checkCancelled));
            treeFrom = keyStarts[low];
            treeTo = end;
        }

        private void keepIfPassing(int place) {
            if (passes(place)) {
                found = count == found.length ? Arrays.copyOf(found, 2 * count) : found;
                found[count++] = place;
            }
        }

        private boolean passes(int place) {
            int row = rowsByKey[place];
            boolean passes = true;
            for (int bound = 0; bound < leastScores.length; bound++) {
                passes &= scores[bound][row] >= leastScores[bound];
            }
            return passes;
        }
    }
}
