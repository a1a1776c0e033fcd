package hypercube.core.vector.stream;

import hypercube.core.vector.Operator;
import hypercube.core.vector.RowBatch;
import java.util.List;

/** Gives all the rows of one input after another. */
public final class UnionOperator implements Operator {
    private final List<Operator> inputs;
    private int current;

    public UnionOperator(List<Operator> inputs) {
        this.inputs = inputs;
    }

    @Override
    public RowBatch next() {
        for (; current < inputs.size(); current++) {
            RowBatch batch = inputs.get(current).next();
            if (batch != null) {
                return batch;
            }
            inputs.get(current).close();
        }
        return null;
    }

    @Override
    public void close() {
        inputs.forEach(Operator::close);
    }
}
