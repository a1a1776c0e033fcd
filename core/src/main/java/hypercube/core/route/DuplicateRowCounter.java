package hypercube.core.route;

import hypercube.core.tile.WordHash;

/**
 * Numbers the repeats of each row in a split. Spreading by a row and its number scatters equal rows too, and sends the
 * same multiset to each tile whatever order the rows are read in.
 */
final class DuplicateRowCounter {
    private long[] hashes = new long[64];
    private int[] counts = new int[64];
    private int distinct;

    int next(long hash) {
        if (4L * distinct > 3L * hashes.length) {
            grow();
        }
        int at = find(hash);
        distinct += counts[at] == 0 ? 1 : 0;
        hashes[at] = hash;
        return counts[at]++;
    }

    private int find(long hash) {
        int at = WordHash.slot(hash, hashes.length);
        while (counts[at] != 0 && hashes[at] != hash) {
            at = at + 1 & hashes.length - 1;
        }
        return at;
    }

    private void grow() {
        long[] oldHashes = hashes;
        int[] oldCounts = counts;
        hashes = new long[2 * oldHashes.length];
        counts = new int[hashes.length];
        for (int old = 0; old < oldHashes.length; old++) {
            if (oldCounts[old] != 0) {
                int at = find(oldHashes[old]);
                hashes[at] = oldHashes[old];
                counts[at] = oldCounts[old];
            }
        }
    }
}
