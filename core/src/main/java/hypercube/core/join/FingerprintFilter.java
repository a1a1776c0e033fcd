package hypercube.core.join;

import java.util.Arrays;

/**
 * An approximate set of a few scrambled keys, with false positives but no false negatives. Adding and testing take a
 * cycle or two and have no branch. It reads only the keys' <i>fingerprints</i>, their highest bits, of which a cache
 * line holds four times as many.
 */
final class FingerprintFilter {
    /** An array of fingerprints has this many spare entries at its end. */
    static final int STRIDE = 8;

    private static final int BITS = 15;
    private static final int MASK = (1 << BITS) - 1;
    private static final int MOST_SCREENED_KEYS = 96;
    private static final int MOST_KEYS = 1 << BITS - 2;
    /** How many tests cost as much as one search. */
    private static final int TESTS_PER_SEARCH = 48;

    /** A key is in the set if its place has the current stamp, so emptying the set costs nothing. */
    private final byte[] stamps = new byte[1 << BITS];

    private byte stamp;
    private boolean inUse;
    private char[] held;
    private long heldRange;

    static char fingerprint(long key) {
        return (char) (key >>> -BITS);
    }

    /** Takes these keys if that will pay for so many tests. Otherwise it lets everything through. */
    boolean fill(char[] fingerprints, int from, int to, int tests) {
        boolean isHeld = fingerprints == held && TrieIndex.range(from, to) == heldRange;
        inUse = to - from <= MOST_KEYS
                && tests <= TESTS_PER_SEARCH * (to - from)
                && (isHeld || to - from <= TESTS_PER_SEARCH * (long) tests);
        if (inUse && !isHeld) {
            hold(fingerprints, TrieIndex.range(from, to));
        }
        return inUse;
    }

    /**
     * False only if two ranges have no key in common. Most ranges are short and most pairs have none, so this reads a
     * whole stride at a time, past the end if need be, and takes the same turns for most pairs.
     */
    boolean mayMeet(char[] kept, long keptRange, char[] other, long otherRange) {
        if (Math.max(TrieIndex.length(keptRange), TrieIndex.length(otherRange)) > MOST_SCREENED_KEYS) {
            return true;
        }
        if (TrieIndex.length(keptRange) <= STRIDE || keptRange != heldRange || kept != held) {
            hold(kept, keptRange);
        }
        int hits = 0;
        int at = TrieIndex.from(otherRange);
        do {
            for (int i = 0; i < STRIDE; i++) {
                hits |= ((stamps[other[at + i] & MASK] ^ stamp) & 0xFF) - 1;
            }
        } while ((at += STRIDE) < TrieIndex.to(otherRange));
        return hits < 0;
    }

    void clear() {
        held = null;
    }

    /** The first position from {@code from} on whose key may be in the set, or {@code to}. */
    int next(char[] fingerprints, int from, int to) {
        if (!inUse) {
            return from;
        }
        int at = from;
        while (at < to && stamps[fingerprints[at] & MASK] != stamp) {
            at++;
        }
        return at;
    }

    private void hold(char[] fingerprints, long range) {
        if (++stamp == 0) {
            Arrays.fill(stamps, stamp++);
        }
        byte current = stamp;
        int at = TrieIndex.from(range);
        do {
            for (int i = 0; i < STRIDE; i++) {
                stamps[fingerprints[at + i] & MASK] = current;
            }
        } while ((at += STRIDE) < TrieIndex.to(range));
        if (held != fingerprints) {
            held = fingerprints;
        }
        heldRange = range;
    }
}
