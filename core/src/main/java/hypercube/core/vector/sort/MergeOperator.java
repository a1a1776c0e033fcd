package hypercube.core.vector.sort;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.Operator;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.keys.ValueOrder;
import hypercube.core.vector.spill.RowBuffer;
import java.util.List;
import java.util.PriorityQueue;

/** Merges sorted inputs. Of equal rows, those of the earlier input come first. */
public final class MergeOperator implements Operator {
    private final List<Operator> inputs;
    private final List<ValueKind> kinds;
    private final List<SortKey> keys;

    /** The inputs that have rows left, but for the one whose row is next. */
    private final PriorityQueue<Head> waiting = new PriorityQueue<>(this::compare);

    private Head least;
    private boolean started;

    public MergeOperator(List<Operator> inputs, List<ValueKind> kinds, List<SortKey> keys) {
        this.inputs = inputs;
        this.kinds = kinds;
        this.keys = keys;
    }

    @Override
    public RowBatch next() {
        if (!started) {
            start();
        }
        var merged = new RowBuffer(kinds);
        while (least != null && merged.size() < RowBatch.MOST_ROWS) {
            merged.addRow(least.batch, least.row);
            if (!least.advance()) {
                least = waiting.poll();
            } else if (!waiting.isEmpty() && compare(least, waiting.peek()) > 0) {
                waiting.add(least);
                least = waiting.poll();
            }
        }
        return merged.size() == 0 ? null : merged.toBatch();
    }

    @Override
    public void close() {
        inputs.forEach(Operator::close);
    }

    private void start() {
        started = true;
        for (int input = 0; input < inputs.size(); input++) {
            var head = new Head(input);
            if (head.advance()) {
                waiting.add(head);
            }
        }
        least = waiting.poll();
    }

    private int compare(Head left, Head right) {
        if (left.words != null && right.words != null && left.words[left.row] != right.words[right.row]) {
            return left.words[left.row] < right.words[right.row] == keys.get(0).descending() ? 1 : -1;
        }
        int order = SortKey.compare(keys, left.batch, left.row, right.batch, right.row);
        return order != 0 ? order : Integer.compare(left.input, right.input);
    }

    private final class Head {
        private final int input;
        private RowBatch batch;
        private int row;

        /** The batch's first key, if its words alone decide its order. */
        private long[] words;

        Head(int input) {
            this.input = input;
        }

        boolean advance() {
            if (batch == null || ++row == batch.size()) {
                batch = inputs.get(input).next();
                row = 0;
                words = batch == null ? null : plainWords(keys.get(0));
            }
            return batch != null;
        }

        private long[] plainWords(SortKey key) {
            WordColumn values = batch.values(key.column());
            return values.nulls() == null && ValueOrder.areWords(key.kind(), values) ? values.words() : null;
        }
    }
}
