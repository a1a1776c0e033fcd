package hypercube.core.vector.window;

import hypercube.core.vector.BatchColumn;
import hypercube.core.vector.Operator;
import hypercube.core.vector.OperatorContext;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.sort.SortKey;
import java.util.ArrayList;
import java.util.List;

/**
 * Appends the columns of window functions to rows that come partition by partition, each in the window's order. The
 * partitions themselves may come in any order. Row numbers and ranks need neither earlier nor later rows to be kept.
 */
public final class WindowOperator implements Operator {
    private final int inputWidth;
    private final RetainedRows rows;
    private final RowRanges partitions;
    private final RowRanges peers;
    private final List<FunctionEvaluator> evaluators;
    private final boolean readsEarlierRows;
    private long nextRow;

    public WindowOperator(
            Operator input,
            List<ValueKind> kinds,
            int[] partitionKeys,
            List<SortKey> order,
            List<WindowFunction> functions,
            OperatorContext context) {
        int[] orderKeys = order.stream().mapToInt(SortKey::column).toArray();
        this.inputWidth = kinds.size();
        this.rows = new RetainedRows(input, kinds, partitionKeys, orderKeys, context);
        this.partitions = new RowRanges(rows, rows.beginsPartitionColumn());
        this.peers = new RowRanges(rows, rows.beginsPeersColumn());
        this.evaluators =
                functions.stream().map(function -> evaluator(function, order)).toList();
        this.readsEarlierRows = functions.stream().anyMatch(WindowFunction.Framed.class::isInstance);
    }

    @Override
    public RowBatch next() {
        if (!rows.readTo(nextRow)) {
            rows.discardBefore(nextRow);
            return null;
        }
        RowBatch batch = rows.batchAt(nextRow);
        partitions.advance(batch, nextRow);
        peers.advance(batch, nextRow);
        var current = new WindowBatch(batch, nextRow, partitions, peers);
        var columns = new ArrayList<>(batch.columns().subList(0, inputWidth));
        for (FunctionEvaluator evaluator : evaluators) {
            evaluator.evaluate(current).forEach(values -> columns.add(new BatchColumn(values)));
        }
        nextRow += batch.size();
        rows.discardBefore(readsEarlierRows ? partitions.starts()[batch.size() - 1] : nextRow);
        return new RowBatch(batch.size(), columns);
    }

    @Override
    public void close() {
        rows.close();
    }

    private FunctionEvaluator evaluator(WindowFunction function, List<SortKey> order) {
        if (function instanceof WindowFunction.Ranking ranking) {
            return Rankings.evaluator(ranking);
        } else if (function instanceof WindowFunction.Ntile ntile) {
            return Rankings.evaluator(ntile);
        }
        var framed = (WindowFunction.Framed) function;
        var start = new FrameEdge(framed.first(), false, rows, order);
        var end = new FrameEdge(framed.last(), true, rows, order);
        FrameAggregator aggregator = FrameAggregator.of(framed.aggregate(), rows);
        return batch -> {
            long[] ends = end.find(batch, batch.partitions().ends());
            return aggregator.aggregate(start.find(batch, ends), ends);
        };
    }
}
