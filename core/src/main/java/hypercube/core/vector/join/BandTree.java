package hypercube.core.vector.join;

import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * A k-d tree of one key's rows, whose dimensions are the scores of the join's bounds. Each node knows the best score below
 * it for each bound, so a search leaves out whatever fails any one of them, in whatever order the rows are.
 */
final class BandTree {
    private static final int LEAF_ROWS = 32;

    /** Takes a leaf's places, and tells whether the search is to go on. */
    interface LeafReader {
        boolean read(int[] places, int from, int to);
    }

    private final long[][] scores;
    private final int[] rowsByKey;

    /** Places in {@code rowsByKey}. A node has a stretch of them, and each of its children a half of that. */
    private final int[] places;

    /** By node and then by bound. The root is node 1, and the children of n are 2n and 2n + 1. */
    private final long[] bestScores;

    /** @param scores by bound and then by row */
    BandTree(long[][] scores, int[] rowsByKey, int from, int to, Runnable checkCancelled) {
        this.scores = scores;
        this.rowsByKey = rowsByKey;
        this.places = IntStream.range(from, to).toArray();
        this.bestScores = new long[4 * Integer.highestOneBit(places.length / LEAF_ROWS + 1) * scores.length];
        build(1, 0, places.length, 0, new SplittableRandom(0), checkCancelled);
    }

    /** Reads each leaf that may have a row with at least these scores. False if the reader has stopped it. */
    boolean search(long[] leastScores, LeafReader reader) {
        return search(1, 0, places.length, leastScores, reader);
    }

    private boolean search(int node, int from, int to, long[] leastScores, LeafReader reader) {
        for (int bound = 0; bound < leastScores.length; bound++) {
            if (bestScores[node * scores.length + bound] < leastScores[bound]) {
                return true;
            }
        }
        if (to - from <= LEAF_ROWS) {
            return reader.read(places, from, to);
        }
        int middle = from + to >>> 1;
        return search(2 * node, from, middle, leastScores, reader)
                && search(2 * node + 1, middle, to, leastScores, reader);
    }

    private void build(int node, int from, int to, int depth, SplittableRandom random, Runnable checkCancelled) {
        int bounds = scores.length;
        boolean isLeaf = to - from <= LEAF_ROWS;
        if (!isLeaf) {
            checkCancelled.run();
            int middle = from + to >>> 1;
            partitionAt(middle, from, to, scores[depth % bounds], random);
            build(2 * node, from, middle, depth + 1, random, checkCancelled);
            build(2 * node + 1, middle, to, depth + 1, random, checkCancelled);
        }
        for (int bound = 0; bound < bounds; bound++) {
            bestScores[node * bounds + bound] = isLeaf
                    ? best(scores[bound], from, to)
                    : Math.max(bestScores[2 * node * bounds + bound], bestScores[(2 * node + 1) * bounds + bound]);
        }
    }

    private long best(long[] own, int from, int to) {
        long best = Long.MIN_VALUE;
        for (int at = from; at < to; at++) {
            best = Math.max(best, own[rowsByKey[places[at]]]);
        }
        return best;
    }

    /** Hoare's selection: no score before the middle is then above one after it. */
    private void partitionAt(int middle, int from, int to, long[] own, SplittableRandom random) {
        int low = from;
        int high = to - 1;
        while (low < high) {
            long pivot = own[rowsByKey[places[random.nextInt(low, high + 1)]]];
            int left = low;
            int right = high;
            while (left <= right) {
                while (own[rowsByKey[places[left]]] < pivot) {
                    left++;
                }
                while (own[rowsByKey[places[right]]] > pivot) {
                    right--;
                }
                if (left <= right) {
                    int swapped = places[left];
                    places[left++] = places[right];
                    places[right--] = swapped;
                }
            }
            low = right < middle ? left : low;
            high = middle < left ? right : high;
        }
    }
}
