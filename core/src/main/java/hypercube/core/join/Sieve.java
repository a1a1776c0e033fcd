package hypercube.core.join;

import java.util.Arrays;

/** A set of a few scrambled keys that errs towards yes. Adding and testing take a cycle or two, and no guesswork. */
final class Sieve {
    private static final int BITS = 14;
    private static final int MOST_KEYS = 1 << BITS - 2;
    /** How many tests cost as much as one search. */
    private static final int TESTS_PER_SEARCH = 32;

    /** A key is in the set if its place has the current stamp, so emptying the set costs nothing. */
    private final byte[] stamps = new byte[1 << BITS];

    private byte stamp;
    private boolean inUse;
    private long[] heldKeys;
    private long heldRange;

    /** Takes these keys if that will pay for so many tests. Otherwise it lets everything through. */
    boolean fill(long[] keys, int from, int to, int tests) {
        boolean held = keys == heldKeys && Index.range(from, to) == heldRange;
        inUse = to - from <= MOST_KEYS
                && tests <= TESTS_PER_SEARCH * (to - from)
                && (held || to - from <= TESTS_PER_SEARCH * (long) tests);
        if (inUse && !held) {
            if (++stamp == 0) {
                Arrays.fill(stamps, stamp++);
            }
            for (int at = from; at < to; at++) {
                stamps[(int) (keys[at] >>> -BITS)] = stamp;
            }
            heldKeys = keys;
            heldRange = Index.range(from, to);
        }
        return inUse;
    }

    void clear() {
        heldKeys = null;
    }

    /** The first position from {@code from} on whose key may be in the set, or {@code to}. */
    int next(long[] keys, int from, int to) {
        if (!inUse) {
            return from;
        }
        for (int at = from; at < to; at++) {
            if (stamps[(int) (keys[at] >>> -BITS)] == stamp) {
                return at;
            }
        }
        return to;
    }
}
