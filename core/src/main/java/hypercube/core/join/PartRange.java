package hypercube.core.join;

import java.io.Serializable;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A range of a cell's work. The rows of the first atom are hashed into classes, called parts, and a slice takes a range
 * of them. It gives the same tuples wherever it runs, in whatever order the rows arrived.
 */
public record PartRange(int from, int to) implements Serializable {
    static final int BITS = 8;

    public static final int COUNT = 1 << BITS;
    public static final PartRange ALL = new PartRange(0, COUNT);

    /** Into so many even ranges, or as many as there are classes. */
    public List<PartRange> divide(int most) {
        int size = to - from;
        int count = Math.min(most, size);
        return IntStream.range(0, count)
                .mapToObj(at -> new PartRange(from + at * size / count, from + (at + 1) * size / count))
                .toList();
    }

    /** 0 if an out-of-core partitioner puts a row with this hash here, and otherwise 1. */
    public long excludes(long hash) {
        int part = (int) hash >>> -BITS;
        return (part - from | to - 1 - part) >>> 31;
    }
}
