package hypercube.core.vector.stream;

import hypercube.core.vector.Operator;
import hypercube.core.vector.RowBatch;
import java.util.function.LongConsumer;

/** Tells its host how many rows each batch of an operator has. */
public record CountingOperator(Operator input, LongConsumer onRows) implements Operator {
    @Override
    public RowBatch next() {
        RowBatch batch = input.next();
        if (batch != null) {
            onRows.accept(batch.size());
        }
        return batch;
    }

    @Override
    public void close() {
        input.close();
    }
}
