package hypercube.core.join;

import hypercube.core.tile.RecordField;
import java.util.Arrays;

/**
 * An approximate set of a few keys, with false positives but no false negatives. Adding and testing take a
 * cycle or two and have no branch. It goes by the keys' <i>fingerprints</i>, which are short hashes.
 */
final class FingerprintFilter {
    /** An array of fingerprints has this many spare entries at its end. */
    static final int STRIDE = 8;

    private static final int RECORD_STRIDE = 4;
    private static final int BITS = 15;
    private static final int MOST_SCREENED_KEYS = 96;
    private static final int MOST_KEYS = 1 << BITS - 2;
    /** How many tests cost as much as one search. */
    private static final int TESTS_PER_SEARCH = 48;

    /** A key is in the set if its place has the current stamp, so emptying the set costs nothing. */
    private final byte[] stamps = new byte[1 << BITS];

    private byte stamp;
    private boolean inUse;
    private SortedKeys held;
    private long heldRange;

    static char fingerprint(long key) {
        return (char) (key * 0x9E3779B97F4A7C15L >>> -BITS);
    }

    /** Takes these keys if that will pay for so many tests. Otherwise it lets everything through. */
    boolean fill(SortedKeys keys, int from, int to, int tests) {
        boolean isHeld = keys == held && TrieIndex.range(from, to) == heldRange;
        inUse = to - from <= MOST_KEYS
                && tests <= TESTS_PER_SEARCH * (to - from)
                && (isHeld || to - from <= TESTS_PER_SEARCH * (long) tests);
        if (inUse && !isHeld) {
            hold(keys, TrieIndex.range(from, to));
        }
        return inUse;
    }

    /**
     * A position in the other range before which it has none of the kept range's keys; or -1 if it has none at all, as is
     * usual. This reads several keys at a time, past the end if need be, and so takes the same turns for most pairs.
     */
    int firstChance(SortedKeys kept, long keptRange, SortedKeys other, long otherRange) {
        int from = TrieIndex.from(otherRange);
        if (Math.max(TrieIndex.length(keptRange), TrieIndex.length(otherRange)) > MOST_SCREENED_KEYS) {
            return from;
        }
        if (keptRange != heldRange || kept != held) {
            hold(kept, keptRange);
        }
        return other.fingerprints() == null
                ? screenRecords(other.records(), other.field(), from, TrieIndex.to(otherRange))
                : screen(other.fingerprints(), from, TrieIndex.to(otherRange));
    }

    void clear() {
        held = null;
    }

    /** The first position from {@code from} on whose key may be in the set, or {@code to}. */
    int next(SortedKeys keys, int from, int to) {
        char[] fingerprints = keys.fingerprints();
        if (!inUse) {
            return from;
        } else if (fingerprints == null) {
            return nextByRecords(keys, from, to);
        }
        int at = from;
        while (at < to && age(fingerprints[at]) != 0) {
            at++;
        }
        return at;
    }

    private int screen(char[] fingerprints, int from, int to) {
        int at = from;
        do {
            int absent = -1;
            for (int i = 0; i < STRIDE; i++) {
                absent &= age(fingerprints[at + i]);
            }
            if (absent >= 0) {
                return at;
            }
        } while ((at += STRIDE) < to);
        return -1;
    }

    private int screenRecords(byte[] records, RecordField field, int from, int to) {
        int last = (to - 1) * field.stride();
        int at = from;
        for (int start = from * field.stride(); start <= last; start += RECORD_STRIDE * field.stride()) {
            int absent = -1;
            for (int i = 0; i < RECORD_STRIDE; i++) {
                absent &= age(fingerprint(field.inRecordAt(records, Math.min(last, start + i * field.stride()))));
            }
            if (absent >= 0) {
                return at;
            }
            at += RECORD_STRIDE;
        }
        return -1;
    }

    /** 0 if the set has the fingerprint. Otherwise negative, since stamps grow until all are wiped. */
    private int age(char fingerprint) {
        return stamps[fingerprint & stamps.length - 1] - stamp;
    }

    private int nextByRecords(SortedKeys keys, int from, int to) {
        int at = from;
        while (at < to && age(fingerprint(keys.at(at))) != 0) {
            at++;
        }
        return at;
    }

    private void hold(SortedKeys keys, long range) {
        if (++stamp == Byte.MIN_VALUE) {
            Arrays.fill(stamps, stamp++);
        }
        if (keys.fingerprints() == null) {
            stampByRecords(keys.records(), keys.field(), range);
        } else {
            stamp(keys.fingerprints(), range);
        }
        if (held != keys) {
            held = keys;
        }
        heldRange = range;
    }

    private void stampByRecords(byte[] records, RecordField field, long range) {
        // By bytes, since the compiler's preparations for a counted loop cost more than a few turns do.
        int end = TrieIndex.to(range) * field.stride();
        for (int start = TrieIndex.from(range) * field.stride(); start < end; start += field.stride()) {
            stamps[fingerprint(field.inRecordAt(records, start))] = stamp;
        }
    }

    private void stamp(char[] fingerprints, long range) {
        byte current = stamp;
        int at = TrieIndex.from(range);
        do {
            for (int i = 0; i < STRIDE; i++) {
                stamps[fingerprints[at + i] & stamps.length - 1] = current;
            }
        } while ((at += STRIDE) < TrieIndex.to(range));
    }
}
