package hypercube.core.join;

import java.util.BitSet;
import java.util.function.BooleanSupplier;

/**
 * Puts off a condition's error until a whole tuple has met all the other conditions.
 *
 * <p>The loops do not run in the order in which the query was written, so a condition may meet a partial tuple that an
 * earlier join or condition was meant to keep from it. A condition that raises an error therefore lets the tuple pass.
 * If the tuple is ever finished, the condition is tested on it again, and only then does the error end the join.
 */
final class DeferredErrors {
    private final LocalJoin.Host host;
    private final BitSet raised = new BitSet();

    DeferredErrors(LocalJoin.Host host) {
        this.host = host;
    }

    boolean anyRaised() {
        return !raised.isEmpty();
    }

    /** The test of a condition on partial tuples. */
    BooleanSupplier lenient(int condition, TupleBatchView tuples) {
        BooleanSupplier test = host.condition(condition, tuples.cursors);
        return () -> {
            try {
                return test.getAsBoolean();
            } catch (Exception error) {
                raised.set(condition);
                return true;
            }
        };
    }

    /** The same for whole batches, which declines those that have an error. */
    LocalJoin.BatchTest inBatches(int condition, TupleBatchView tuples) {
        return host.batchCondition(condition, tuples.cursors);
    }

    /** Tests it on finished tuples, which costs nothing until it has raised an error. */
    TupleFilter strict(int condition, TupleBatchView tuples) {
        TupleFilter again = tuples.check(host.condition(condition, tuples.cursors));
        return batch -> {
            if (raised.get(condition)) {
                again.apply(batch);
            }
        };
    }
}
