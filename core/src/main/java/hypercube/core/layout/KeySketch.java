package hypercube.core.layout;

import hypercube.core.tile.WordHash;
import java.io.Serializable;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;

/**
 * The ordinary keys of a copy that have the smallest hashes. Every copy draws its keys alike, so two sketches tell how many
 * rows of one copy have a partner in the other.
 *
 * @param keys how many there are in all
 * @param hashes ascending
 * @param rows by hash
 */
public record KeySketch(long keys, long[] hashes, int[] rows) implements Serializable {
    private static final int SIZE = 512;

    /** Of these shards and the other's. */
    public KeySketch and(KeySketch other) {
        var both = new Builder();
        for (KeySketch part : List.of(this, other)) {
            for (int index = 0; index < part.hashes.length; index++) {
                both.offer(part.hashes[index], part.rows[index]);
            }
        }
        both.keys = keys + other.keys;
        return both.build();
    }

    /** About what part of the rows have a key that all the others have too. It is 0 if the sketches tell nothing. */
    public double fractionMatchedIn(List<KeySketch> others) {
        long bound = others.stream().mapToLong(KeySketch::bound).reduce(bound(), Math::min);
        long all = 0;
        long matched = 0;
        for (int index = 0; index < hashes.length && hashes[index] <= bound; index++) {
            long hash = hashes[index];
            all += rows[index];
            if (others.stream().allMatch(other -> Arrays.binarySearch(other.hashes, hash) >= 0)) {
                matched += rows[index];
            }
        }
        return (double) matched / Math.max(1, all);
    }

    /** It has every key whose hash is at most this. */
    private long bound() {
        return hashes.length < SIZE ? Long.MAX_VALUE : hashes[SIZE - 1];
    }

    /** Is given each key once. */
    public static final class Builder {
        private final TreeMap<Long, Integer> rowsByHash = new TreeMap<>();
        private long bound = Long.MAX_VALUE;
        private long keys;

        public void add(long key, int rows) {
            keys++;
            offer(WordHash.index(key), rows);
        }

        public KeySketch build() {
            return new KeySketch(
                    keys,
                    rowsByHash.keySet().stream().mapToLong(Long::longValue).toArray(),
                    rowsByHash.values().stream().mapToInt(Integer::intValue).toArray());
        }

        private void offer(long hash, int rows) {
            if (hash <= bound) {
                rowsByHash.put(hash, rows);
                if (rowsByHash.size() > SIZE) {
                    rowsByHash.pollLastEntry();
                    bound = rowsByHash.lastKey();
                }
            }
        }
    }
}
