package hypercube.core.join;

import hypercube.core.query.JoinQuery;
import java.util.Arrays;
import java.util.function.BooleanSupplier;

/** A loop's batch as the host sees it: a cursor for each atom, and a tuple in hand. */
final class TupleBatchView {
    final TupleBatch batch;
    final AtomCursor[] cursors;
    int current;

    TupleBatchView(JoinQuery query, AtomTrie[] tries, TupleBatch batch) {
        this.batch = batch;
        this.cursors = Arrays.stream(tries)
                .map(trie -> new AtomCursor(
                        this, trie, 1 + query.atom(trie.atom).columns().stream().reduce(0, Math::max)))
                .toArray(AtomCursor[]::new);
    }

    /** Call whenever the batch has changed. */
    void reset() {
        for (AtomCursor cursor : cursors) {
            cursor.reset();
        }
    }

    /** Keeps the tuples that pass a test over the cursors. */
    TupleFilter check(BooleanSupplier test) {
        return same -> {
            int count = 0;
            for (current = 0; current < batch.size; current++) {
                batch.passed[count] = current;
                count += test.getAsBoolean() ? 1 : 0;
            }
            batch.keep(count);
            reset();
        };
    }
}
