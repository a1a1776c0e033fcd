package hypercube.core.report;

import java.util.List;
import java.util.Map;

/**
 * What a query shuffled, beside its estimate.
 *
 * @param otherRows rows that Spark moved outside the cube; a broadcast row counts once for each executor
 * @param layoutRows the rows that were moved to build a layout, if this query was the first to use it
 * @param networkBytes all that crossed between executors for the query, the layout's rows included
 * @param graphRounds the rounds that questions about a graph have taken
 * @param graphRows the rows that those rounds have shuffled
 */
public record QueryReport(
        QueryEstimate estimate,
        List<JoinReport> blocks,
        long otherRows,
        long layoutRows,
        long networkBytes,
        ReductionReport reduction,
        OperatorReport operators,
        int graphRounds,
        long graphRows) {
    public long shuffledRows() {
        return blocks.stream().mapToLong(JoinReport::rows).sum() + graphRows;
    }

    /** The estimated and the measured figures, under the names that JSON output gives them. */
    public Map<String, Object> fields() {
        var fields = estimate.fields();
        fields.put("shuffled_rows", shuffledRows());
        fields.put("physical_rows", shuffledRows() + layoutRows);
        fields.put("network_bytes", networkBytes);
        fields.put(
                "shuffled_bytes", blocks.stream().mapToLong(JoinReport::bytes).sum());
        fields.put(
                "worker_rows_max",
                blocks.stream().mapToLong(JoinReport::workerRowsMax).sum());
        fields.put(
                "worker_rows_mean",
                blocks.stream()
                        .mapToDouble(block -> (double) block.rows() / block.workers())
                        .sum());
        fields.put("other_rows", otherRows);
        operators.addTo(fields);
        fields.put(
                "shuffle_rounds",
                blocks.stream().mapToInt(JoinReport::round).max().orElse(0) + graphRounds);
        fields.putAll(reduction.fields());
        fields.put("ledgers", blocks.stream().map(JoinReport::fields).toList());
        return fields;
    }
}
