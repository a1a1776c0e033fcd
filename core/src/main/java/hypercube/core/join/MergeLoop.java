package hypercube.core.join;

import hypercube.core.query.AtomColumn;
import hypercube.core.query.JoinQuery;
import hypercube.core.tile.WordHash;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Lets one partial tuple stand for all that the inner loops cannot tell apart, with their count. This is variable
 * elimination in bounded memory. To count rings, it is enough to know how many paths lead from one account to another,
 * so the work grows with the length of the ring and not as a power of it.
 *
 * <p>Tuples wait in a table until it is full or the outer loops have ended. Merging is tried only once the tuples have
 * multiplied, and is paused while it finds little. Until then they pass straight through.
 */
final class MergeLoop implements JoinLoop {
    /** A count that has overflowed. It is an error only if the number is ever asked for. */
    static final long TOO_MANY = Long.MAX_VALUE;

    private static final int TABLE_BATCHES = 32;
    private static final double WORTH_MERGING = 0.9;
    private static final int PAUSE_FACTOR = 16;

    /**
     * What the steps so far have done with the atoms.
     *
     * @param first the one that the outermost loop scans
     * @param touched those whose range has been narrowed
     * @param spent those among them that neither a later step nor the output reads
     * @param newlySpent those that no earlier merge has counted
     * @param values the variables that are still to be looked up
     * @param read what later conditions read of spent atoms, such as a key that its hash must be confirmed by
     * @param due the other conditions on spent atoms, which would have waited for a finished tuple
     * @param tests of those conditions
     */
    record Frontier(
            int first,
            long touched,
            long spent,
            long newlySpent,
            List<TupleValue> values,
            List<AtomColumn> read,
            BitSet due,
            List<TupleFilter> tests) {}

    private final TupleBatch root;
    private final TupleBatch outer;
    private final TupleBatch batch;
    private final AtomTrie[] tries;
    private final Frontier frontier;
    private final DeferredErrors errors;
    /** The touched atoms, of which the first {@link #keyAtoms} tell tuples apart. */
    private final int[] atoms;

    private final int keyAtoms;
    /** The outer batch's values of the frontier's variables, and then its ranges of the atoms. */
    private final long[][] given;

    /** For each column that is read, which of those has its atom's ranges. */
    private final int[] readFrom;

    private final long[] counts;
    /** The same columns for the first tuple of each group, and a last one with the counts. */
    private long[][] groups;
    /** Each holds a group's number plus 1, or 0. */
    private int[] slots;

    private int size;
    private int emitted;
    private boolean isEmitting;
    private boolean isPassing;
    private long seen;
    private long absorbed;
    private long pause;

    MergeLoop(
            TupleBatch root,
            TupleBatch outer,
            TupleBatch batch,
            AtomTrie[] tries,
            Frontier frontier,
            DeferredErrors errors) {
        this.root = root;
        this.outer = outer;
        this.batch = batch;
        this.tries = tries;
        this.frontier = frontier;
        this.errors = errors;
        int[] telling = JoinQuery.members(frontier.touched & ~frontier.spent);
        int[] spent = JoinQuery.members(frontier.spent);
        this.keyAtoms = telling.length;
        this.atoms = Arrays.copyOf(telling, telling.length + spent.length);
        System.arraycopy(spent, 0, atoms, keyAtoms, spent.length);
        this.given = new long[frontier.values.size() + atoms.length][];
        Arrays.setAll(given, column -> column < frontier.values.size() ? new long[outer.capacity] : null);
        this.readFrom = frontier.read.stream()
                .mapToInt(column -> frontier.values.size() + keyAtoms + Arrays.binarySearch(spent, column.atom()))
                .toArray();
        this.counts = batch.ownCounts();
    }

    static long times(long count, long factor) {
        long product = count * factor;
        return Math.multiplyHigh(count, factor) != 0 || product < 0 ? TOO_MANY : product;
    }

    @Override
    public void open() {
        seen += outer.size;
        pause -= outer.size;
        boolean merges = pause < 0 && seen > 2L * TrieIndex.length(root.ranges(frontier.first)[0]);
        for (int test = 0; merges && test < frontier.tests.size() && outer.size > 0; test++) {
            frontier.tests.get(test).apply(outer);
        }
        System.arraycopy(outer.counts(), 0, counts, 0, outer.size);
        for (int atom : JoinQuery.members(frontier.newlySpent)) {
            long[] ranges = outer.ranges(atom);
            for (int i = 0; i < outer.size; i++) {
                counts[i] = times(counts[i], tries[atom].index.weight(ranges[i]));
            }
        }
        // A tuple on which a condition has raised an error must reach the end as itself.
        isPassing = !merges || errors.anyRaised();
        if (!isPassing) {
            absorb();
            isEmitting = size >= TABLE_BATCHES * batch.capacity;
        }
    }

    @Override
    public boolean next() {
        batch.clear();
        if (isPassing) {
            isPassing = false;
            batch.size = outer.size;
            for (int i = 0; i < batch.size; i++) {
                batch.parents[i] = i;
            }
            return true;
        }
        if (isEmitting && emitted == size) {
            pause = size > WORTH_MERGING * absorbed ? PAUSE_FACTOR * absorbed : 0;
            empty();
        }
        if (isEmitting) {
            emit();
        }
        return isEmitting;
    }

    @Override
    public boolean flush() {
        isEmitting = size > 0;
        return isEmitting;
    }

    @Override
    public void forget() {
        empty();
        isPassing = false;
        seen = 0;
        frontier.tests.forEach(TupleFilter::forget);
    }

    private void empty() {
        if (size > 0) {
            Arrays.fill(slots, 0);
        }
        absorbed = size = emitted = 0;
        isEmitting = false;
    }

    private void absorb() {
        if (groups == null) {
            groups = new long[given.length + 1][(TABLE_BATCHES + 1) * batch.capacity];
            slots = new int[4 * TABLE_BATCHES * batch.capacity];
        }
        int values = frontier.values.size();
        for (int column = 0; column < given.length; column++) {
            if (column < values) {
                frontier.values.get(column).gather(outer, given[column]);
            } else {
                given[column] = outer.ranges(atoms[column - values]);
            }
        }
        long[] totals = groups[given.length];
        for (int i = 0; i < outer.size; i++) {
            int group = groupOf(i, values + keyAtoms);
            totals[group] = totals[group] + counts[i] < 0 ? TOO_MANY : totals[group] + counts[i];
        }
        absorbed += outer.size;
    }

    /** Begins a group if the tuple has none. */
    private int groupOf(int tuple, int keys) {
        long hash = 0;
        for (int key = 0; key < keys; key++) {
            hash = WordHash.index(hash + given[key][tuple]);
        }
        for (int column = 0; column < readFrom.length; column++) {
            AtomColumn read = frontier.read.get(column);
            int position = TrieIndex.from(given[readFrom[column]][tuple]);
            hash = WordHash.index(hash + tries[read.atom()].index.digest(read.column(), position));
        }
        int at = WordHash.slot(hash, slots.length);
        for (; slots[at] != 0; at = at + 1 == slots.length ? 0 : at + 1) {
            int key = 0;
            while (key < keys && groups[key][slots[at] - 1] == given[key][tuple]) {
                key++;
            }
            if (key == keys && readsAlike(tuple, slots[at] - 1)) {
                return slots[at] - 1;
            }
        }
        for (int column = 0; column < given.length; column++) {
            groups[column][size] = given[column][tuple];
        }
        groups[given.length][size] = 0;
        slots[at] = size + 1;
        return size++;
    }

    private boolean readsAlike(int tuple, int group) {
        for (int column = 0; column < readFrom.length; column++) {
            AtomColumn read = frontier.read.get(column);
            int own = TrieIndex.from(given[readFrom[column]][tuple]);
            int theirs = TrieIndex.from(groups[readFrom[column]][group]);
            if (own != theirs && !tries[read.atom()].index.isSame(read.column(), own, theirs)) {
                return false;
            }
        }
        return true;
    }

    /** These tuples have outlived their outer batches, so they inherit nothing. */
    private void emit() {
        batch.size = Math.min(batch.capacity, size - emitted);
        batch.confirmed = frontier.due;
        for (AtomTrie trie : tries) {
            if (!JoinQuery.has(frontier.touched, trie.atom)) {
                Arrays.fill(batch.blank(trie.atom), 0, batch.size, root.ranges(trie.atom)[0]);
            }
        }
        for (int place = 0; place < atoms.length; place++) {
            System.arraycopy(groups[frontier.values.size() + place], emitted, batch.blank(atoms[place]), 0, batch.size);
        }
        System.arraycopy(groups[given.length], emitted, counts, 0, batch.size);
        emitted += batch.size;
    }
}
