package hypercube.core.vector.stream;

import hypercube.core.vector.Operator;
import hypercube.core.vector.OperatorContext;
import hypercube.core.vector.RowBatch;
import java.util.Collections;
import java.util.Iterator;
import java.util.function.Supplier;

/** Gives the batches of its host. It opens them only when the first is asked for, and their host releases them. */
public final class ScanOperator implements Operator {
    private final Supplier<Iterator<RowBatch>> source;
    private final OperatorContext context;
    private Iterator<RowBatch> batches;

    public ScanOperator(Supplier<Iterator<RowBatch>> source, OperatorContext context) {
        this.source = source;
        this.context = context;
    }

    @Override
    public RowBatch next() {
        context.checkCancelled().run();
        batches = batches == null ? source.get() : batches;
        return batches.hasNext() ? batches.next() : null;
    }

    @Override
    public void close() {
        batches = Collections.emptyIterator();
    }
}
