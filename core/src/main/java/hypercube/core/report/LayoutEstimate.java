package hypercube.core.report;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * What a layout will cost, known before it is built.
 *
 * @param rows exactly those that one building of it moves
 * @param memoryBytes about what it takes on all the executors together, mapped files included, by a sample of its tables
 */
public record LayoutEstimate(long rows, long memoryBytes) {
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
