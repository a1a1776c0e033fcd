package hypercube.core.join;

import hypercube.core.query.Query;
import java.util.Arrays;
import java.util.function.BooleanSupplier;

/** A loop's batch as the host sees it: a cursor for each atom, and a tuple in hand. */
final class Tuples {
    final Batch batch;
    final Cursor[] cursors;
    int current;

    Tuples(Query query, Trie[] tries, Batch batch) {
        this.batch = batch;
        this.cursors = Arrays.stream(tries)
                .map(trie -> new Cursor(
                        this, trie, 1 + query.atom(trie.atom).columns().stream().reduce(0, Math::max)))
                .toArray(Cursor[]::new);
    }

    /** Call whenever the batch has changed. */
    void reset() {
        for (Cursor cursor : cursors) {
            cursor.reset();
        }
    }

    /** Keeps the tuples that pass a test over the cursors. */
    Check check(BooleanSupplier test) {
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
