package hypercube.core.reduce;

import hypercube.core.query.Formula;
import hypercube.core.query.InequalityBound;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Drops the rows of two ends whose further keys the other end does not have at the same key. It is a Bloom filter with one
 * hash for a batch of rows, so it stays in a core's cache, and spares most rows the search for a partner within the bounds.
 */
final class DigestFilter {
    /** For each row of the smaller end. So at most one row in so many is kept by chance. */
    private static final int BITS_PER_ROW = 32;

    private static final int MOST_BITS_LOG = 26;
    private static final long ODD_FACTOR = 0xC4CEB9FE1A85EC53L;

    /** While a round leaves less than half of the rows, many of those are there by chance, and another follows. */
    private static final int MOST_ROUNDS = 3;

    /** One of an end's atoms. */
    private static final class Alternative {
        final CandidateRows rows;
        final Formula.Digest digest;
        final KeyDigests digests = new KeyDigests();

        /** For each row, its place in the filter. */
        long[] bits;

        Alternative(CandidateRows rows, Formula.Digest digest) {
            this.rows = rows;
            this.digest = digest;
        }
    }

    private final List<Alternative> one;
    private final List<Alternative> other;
    private long[] offered = new long[0];
    private long[] taken = offered;

    private DigestFilter(List<Alternative> one, List<Alternative> other) {
        this.one = one;
        this.other = other;
    }

    /** Null unless each atom has one digest that the bounds equate with that of every atom at the other end. */
    static DigestFilter of(
            List<InequalityBound> bounds,
            List<AtomCopy> end,
            CandidateRows[] rows,
            List<AtomCopy> otherEnd,
            CandidateRows[] otherRows) {
        var own = new Formula.Digest[rows.length];
        var theirs = new Formula.Digest[otherRows.length];
        for (int at = 0; at < own.length; at++) {
            for (int there = 0; there < theirs.length; there++) {
                InequalityBound bound = digestBound(bounds, end.get(at), otherEnd.get(there));
                if (bound == null
                        || !agrees(own, at, bound.low().formula())
                        || !agrees(theirs, there, bound.high().formula())) {
                    return null;
                }
            }
        }
        return new DigestFilter(alternatives(rows, own), alternatives(otherRows, theirs));
    }

    static boolean isOnDigests(InequalityBound bound) {
        return bound.low().formula() instanceof Formula.Digest;
    }

    void apply(int keyCount) {
        for (int round = 1, before = Integer.MAX_VALUE; round <= MOST_ROUNDS; round++) {
            int rows = rows(one) + rows(other);
            if (rows == 0 || rows > before / 2) {
                return;
            }
            before = rows;
            boolean isSmaller = rows(one) <= rows(other);
            thin(isSmaller ? one : other, isSmaller ? other : one, keyCount, round);
        }
    }

    private static InequalityBound digestBound(List<InequalityBound> bounds, AtomCopy low, AtomCopy high) {
        return bounds.stream()
                .filter(bound ->
                        bound.low().atom() == low.atom() && bound.high().atom() == high.atom())
                .filter(DigestFilter::isOnDigests)
                .findFirst()
                .orElse(null);
    }

    private static boolean agrees(Formula.Digest[] known, int at, Formula digest) {
        known[at] = known[at] == null ? (Formula.Digest) digest : known[at];
        return known[at].equals(digest);
    }

    private static List<Alternative> alternatives(CandidateRows[] rows, Formula.Digest[] digests) {
        return IntStream.range(0, rows.length)
                .mapToObj(at -> new Alternative(rows[at], digests[at]))
                .toList();
    }

    private static int rows(List<Alternative> end) {
        int count = 0;
        for (Alternative own : end) {
            count += own.rows.count;
        }
        return count;
    }

    private void thin(List<Alternative> small, List<Alternative> large, int keyCount, int round) {
        long wantedBits = (long) BITS_PER_ROW * rows(small) + Long.SIZE;
        int bitsLog = Math.min(MOST_BITS_LOG, Long.SIZE - Long.numberOfLeadingZeros(wantedBits));
        clear(1 << bitsLog >>> 6);
        for (Alternative own : small) {
            place(own, keyCount, bitsLog, round);
            for (int row = 0; row < own.rows.count; row++) {
                offered[(int) own.bits[row] >>> 6] |= 1L << own.bits[row];
            }
        }
        for (Alternative own : large) {
            place(own, keyCount, bitsLog, round);
            retain(own.rows, own.bits, offered, taken, keyCount);
        }
        small.forEach(own -> retain(own.rows, own.bits, taken, offered, keyCount));
    }

    private void clear(int words) {
        if (offered.length < words) {
            offered = new long[words];
            taken = new long[words];
        }
        Arrays.fill(offered, 0, words, 0);
        Arrays.fill(taken, 0, words, 0);
    }

    /** Each round has a hash of its own. */
    private static void place(Alternative own, int keyCount, int bitsLog, int round) {
        long[] bits = own.bits = own.digests.of(own.digest, own.rows);
        long factor = (2 * round + 1) * ODD_FACTOR;
        for (int key = 0, row = 0; key < keyCount; key++) {
            for (int end = own.rows.ends[key]; row < end; row++) {
                bits[row] = (bits[row] + key) * factor >>> Long.SIZE - bitsLog;
            }
        }
    }

    /** Keeps the rows whose bits are in the filter, and adds those bits to {@code found}. */
    private static void retain(CandidateRows rows, long[] bits, long[] filter, long[] found, int keyCount) {
        rows.clearMarks();
        for (int first = 0; first < rows.count; first += Long.SIZE) {
            long marks = 0;
            for (int row = first, end = Math.min(rows.count, first + Long.SIZE); row < end; row++) {
                marks |= (filter[(int) bits[row] >>> 6] >>> bits[row] & 1) << row;
            }
            rows.marks[first >>> 6] = marks;
            for (; marks != 0; marks &= marks - 1) {
                long bit = bits[first + Long.numberOfTrailingZeros(marks)];
                found[(int) bit >>> 6] |= 1L << bit;
            }
        }
        rows.retainMarked(keyCount);
    }
}
