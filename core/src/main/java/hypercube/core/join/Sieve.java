package hypercube.core.join;

import java.util.Arrays;

/**
 * A set of a few scrambled keys that errs towards yes. Adding and testing take a cycle or two, and no guesswork. It
 * reads only the keys' <i>prints</i>, their highest bits, of which a cache line holds four times as many.
 */
final class Sieve {
    private static final int BITS = 15;
    private static final int MOST_KEYS = 1 << BITS - 2;
    /** How many tests cost as much as one search. */
    private static final int TESTS_PER_SEARCH = 48;

    /** A key is in the set if its place has the current stamp, so emptying the set costs nothing. */
    private final byte[] stamps = new byte[1 << BITS];

    private byte stamp;
    private boolean inUse;
    private char[] held;
    private long heldRange;

    static char print(long key) {
        return (char) (key >>> -BITS);
    }

    /** Takes these keys if that will pay for so many tests. Otherwise it lets everything through. */
    boolean fill(char[] prints, int from, int to, int tests) {
        boolean isHeld = prints == held && Index.range(from, to) == heldRange;
        inUse = to - from <= MOST_KEYS
                && tests <= TESTS_PER_SEARCH * (to - from)
                && (isHeld || to - from <= TESTS_PER_SEARCH * (long) tests);
        if (inUse && !isHeld) {
            if (++stamp == 0) {
                Arrays.fill(stamps, stamp++);
            }
            for (int at = from; at < to; at++) {
                stamps[prints[at]] = stamp;
            }
            held = prints;
            heldRange = Index.range(from, to);
        }
        return inUse;
    }

    void clear() {
        held = null;
    }

    /** The first position from {@code from} on whose key may be in the set, or {@code to}. */
    int next(char[] prints, int from, int to) {
        if (!inUse) {
            return from;
        }
        int at = from;
        while (at < to && stamps[prints[at]] != stamp) {
            at++;
        }
        return at;
    }
}
