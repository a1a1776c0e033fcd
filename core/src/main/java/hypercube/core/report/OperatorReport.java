package hypercube.core.report;

import java.util.List;
import java.util.Map;

/**
 * How a query's operators ran, beside its blocks of joins.
 *
 * @param rowOperators each of Spark's operators that had no vector operator, and why
 */
public record OperatorReport(int vectorOperators, List<String> rowOperators) {
    public static final OperatorReport NONE = new OperatorReport(0, List.of());

    void addTo(Map<String, Object> fields) {
        fields.put("vector_operators", vectorOperators);
        fields.put("row_operators", rowOperators);
    }
}
