package hypercube.core.report;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The size of a query's reductions, either as measured or as ceilings that hold whatever the data.
 *
 * @param rows the survivors, each once for every use of its table. A grid may make several copies of each
 * @param filterBytes the sets of rows and the masks that shards send each other
 */
public record ReductionFigures(long rows, int passes, long filterBytes) {
    public ReductionFigures plus(ReductionFigures other) {
        return new ReductionFigures(rows + other.rows, passes + other.passes, filterBytes + other.filterBytes);
    }

    /** For work whose survivors are not the query's own, such as a covering query's. */
    public ReductionFigures withoutRows() {
        return new ReductionFigures(0, passes, filterBytes);
    }

    public Map<String, Object> fields() {
        var fields = new LinkedHashMap<String, Object>();
        fields.put("rows", rows);
        fields.put("passes", passes);
        fields.put("filter_bytes", filterBytes);
        return fields;
    }

    String text() {
        return "%,d surviving rows, %,d passes and %,d bytes of filters".formatted(rows, passes, filterBytes);
    }
}
