package hypercube.core.layout;

import java.io.Serializable;

/**
 * Tells in which run of consecutive rows a row lies, with one load and two bits for each row. Each word has a bit for
 * each of 32 rows that begins a run, and above those the number of runs that began earlier.
 */
final class RunIndex implements Serializable {
    private static final long serialVersionUID = 1;

    static final int BITS_PER_ROW = 2;

    private final StoredBytes words;

    /** @param firstRows the set of the rows that begin a run, which includes row 0 */
    RunIndex(long[] firstRows) {
        long[] ranked = new long[2 * firstRows.length];
        long before = 0;
        for (int at = 0; at < ranked.length; at++) {
            long half = firstRows[at / 2] >>> at % 2 * Integer.SIZE & 0xFFFFFFFFL;
            ranked[at] = before << Integer.SIZE | half;
            before += Long.bitCount(half);
        }
        words = StoredBytes.ofWords(ranked);
    }

    int runOf(int row) {
        long word = words.word((row >>> 5) * Long.BYTES);
        return (int) (word >>> Integer.SIZE) + Integer.bitCount((int) word << ~row) - 1;
    }

    StoredBytes bytes() {
        return words;
    }
}
