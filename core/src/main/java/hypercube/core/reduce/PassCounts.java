package hypercube.core.reduce;

import hypercube.core.exchange.ByteReader;
import hypercube.core.exchange.ByteWriter;
import hypercube.core.layout.LayoutSpec;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What some shards have after a pass, of the sets that it has changed. Every member gets the same sum, and so plans
 * the same next pass without asking anybody.
 */
final class PassCounts {
    /** What is counted for an atom in a copy. */
    enum Figure {
        ROWS,
        /** The set bits of the rows' cycle masks. A row without a mask has all of them. */
        MASK_BITS,
        /** The heavy keys that have a live row, as a bit mask. */
        HEAVY_KEYS,
        /** What a sample suggests, in the first copy alone. */
        FILTERED_ROWS,
        /** The distinct keys that are not heavy, before any filter. */
        TABLE_KEYS
    }

    /** One more, for what is counted by operation. */
    private static final int FIGURES = Figure.values().length + 1;

    private final Map<Integer, Long> counts = new HashMap<>();
    long filterBytes;

    /** Of all passes so far. */
    long networkBytes;

    /** Of all passes so far. It is only reported, and nothing is planned by it. */
    long cpuNanos;

    /** Of this pass, by the clock. */
    long busyNanos;

    /** The shards that are to be with their deputies in the pass after the next. One member may say so, and it is otherwise null. */
    BitSet atDeputies;

    long get(AtomCopy rows, Figure figure) {
        return counts.getOrDefault(index(rows, figure), 0L);
    }

    void set(AtomCopy rows, Figure figure, long count) {
        counts.put(index(rows, figure), count);
    }

    /** The pairs of rows that shared a key in a revision, by its place in the pass. */
    long matchingPairs(int operation) {
        return counts.getOrDefault(pairsIndex(operation), 0L);
    }

    void setMatchingPairs(int operation, long pairs) {
        counts.put(pairsIndex(operation), pairs);
    }

    void add(PassCounts other) {
        other.counts.forEach(this::add);
        filterBytes += other.filterBytes;
    }

    byte[] encode() {
        var out = new ByteWriter().number(filterBytes).number(networkBytes).number(cpuNanos);
        byte[] placement = atDeputies == null ? new byte[0] : atDeputies.toByteArray();
        out.number(busyNanos)
                .number(atDeputies == null ? 0 : 1 + placement.length)
                .append(placement);
        counts.forEach((index, count) -> {
            if (count != 0) {
                out.number(index + 1).number(count);
            }
        });
        return out.number(0).toArray();
    }

    static PassCounts sum(List<byte[]> encoded) {
        var sum = new PassCounts();
        encoded.forEach(sum::addEncoded);
        return sum;
    }

    private void addEncoded(byte[] bytes) {
        var in = new ByteReader(bytes);
        filterBytes += in.number();
        networkBytes += in.number();
        cpuNanos += in.number();
        busyNanos += in.number();
        int length = in.smallNumber();
        atDeputies = length == 0 ? atDeputies : BitSet.valueOf(in.bytes(length - 1));
        for (int next; (next = in.smallNumber()) > 0; ) {
            add(next - 1, in.number());
        }
    }

    private void add(int index, long count) {
        counts.merge(index, count, index % FIGURES == Figure.HEAVY_KEYS.ordinal() ? (a, b) -> a | b : Long::sum);
    }

    private static int index(AtomCopy rows, Figure figure) {
        return (rows.atom() * LayoutSpec.MOST_COPIES + rows.copy()) * FIGURES + figure.ordinal();
    }

    private static int pairsIndex(int operation) {
        return (operation + 1) * FIGURES - 1;
    }
}
