package hypercube.core.reduce;

import hypercube.core.exchange.ByteReader;
import hypercube.core.exchange.ByteWriter;
import hypercube.core.layout.LayoutSpec;

/**
 * What some shards have after a pass. Every member adds up the same counts, and so plans the same next pass without
 * asking anybody.
 */
final class PassCounts {
    /** What is counted for each atom in each copy. */
    enum Figure {
        ROWS,
        /** The set bits of the rows' cycle masks. A row without a mask has all of them. */
        MASK_BITS,
        /** The heavy keys that have a live row, as a bit mask. */
        HEAVY_KEYS,
        /** What a sample suggests, in the first copy alone. */
        FILTERED_ROWS,
        /** The pairs of rows that shared a key when the atom last led a revision. */
        MATCHING_PAIRS
    }

    private static final int FIGURES = Figure.values().length;

    private final long[] counts;
    long filterBytes;
    long networkBytes;

    /** Of all passes so far. It is only reported, and nothing is planned by it. */
    long cpuNanos;

    PassCounts(int atoms) {
        counts = new long[atoms * LayoutSpec.MOST_COPIES * FIGURES];
    }

    long get(AtomCopy rows, Figure figure) {
        return counts[index(rows, figure)];
    }

    void set(AtomCopy rows, Figure figure, long count) {
        counts[index(rows, figure)] = count;
    }

    void add(PassCounts other) {
        for (int index = 0; index < counts.length; index++) {
            add(index, other.counts[index]);
        }
        filterBytes += other.filterBytes;
        networkBytes += other.networkBytes;
    }

    /** Most counts are 0, and are left out. */
    byte[] encode() {
        var out = new ByteWriter().number(filterBytes).number(networkBytes).number(cpuNanos);
        for (int index = 0; index < counts.length; index++) {
            if (counts[index] != 0) {
                out.number(index + 1).number(counts[index]);
            }
        }
        return out.number(0).toArray();
    }

    void addEncoded(byte[] bytes) {
        var in = new ByteReader(bytes);
        filterBytes += in.number();
        networkBytes += in.number();
        cpuNanos += in.number();
        for (int next; (next = in.smallNumber()) > 0; ) {
            add(next - 1, in.number());
        }
    }

    private void add(int index, long count) {
        counts[index] = index % FIGURES == Figure.HEAVY_KEYS.ordinal() ? counts[index] | count : counts[index] + count;
    }

    private static int index(AtomCopy rows, Figure figure) {
        return (rows.atom() * LayoutSpec.MOST_COPIES + rows.copy()) * FIGURES + figure.ordinal();
    }
}
