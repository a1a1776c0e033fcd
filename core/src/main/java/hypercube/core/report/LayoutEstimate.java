package hypercube.core.report;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * What a layout will cost, known before it is built.
 *
 * @param rows exactly those that one building of it moves, with its spare copies if it is to have any, unless a reserve has been added
 * @param memoryBytes about what it takes on all the executors together, mapped files included, by a sample of its tables
 */
public record LayoutEstimate(long rows, long memoryBytes) {
    /** A query may use the first building of a layout, and one more after each of two losses. */
    public static final int MOST_BUILDINGS = 3;

    /** The figure that a query is told. All the buildings that it may use move 1.5 times as many rows. */
    public LayoutEstimate withReserve() {
        return new LayoutEstimate(rows * MOST_BUILDINGS * 2 / 3, memoryBytes);
    }

    public LayoutEstimate plus(LayoutEstimate other) {
        return new LayoutEstimate(rows + other.rows, memoryBytes + other.memoryBytes);
    }

    public Map<String, Object> fields() {
        var fields = new LinkedHashMap<String, Object>();
        fields.put("rows", rows);
        fields.put("memory_bytes", memoryBytes);
        return fields;
    }

    String text() {
        return "%,d rows to move, and about %,d bytes of memory".formatted(rows, memoryBytes);
    }
}
