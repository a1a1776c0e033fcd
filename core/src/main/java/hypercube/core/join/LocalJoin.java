package hypercube.core.join;

import hypercube.core.query.JoinQuery;
import hypercube.core.tile.ParallelLoop;
import hypercube.core.tile.TileRows;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * The local join: nested loops that each bind a variable or take a row. Nearly every step misses the cache, so each loop
 * works on a batch of partial tuples, whose misses overlap. The only other intermediate results are the
 * bounded tables of the {@link MergeLoop}s.
 *
 * <p>One thread uses one of these for region after region. After {@link #next}, the cursors stand on the tuple's rows.
 */
public final class LocalJoin {
    private static final int MAX_BATCH_ROWS = 1024;
    private static final int MAX_BATCH_RANGES = 8 * MAX_BATCH_ROWS;
    private static final int BATCHES_BETWEEN_PULSES = 64;

    /** What the join needs from the engine that it runs in. */
    public interface Host {
        /** Makes the test of one of the query's conditions, on the rows that the cursors stand on. */
        BooleanSupplier condition(int condition, AtomCursor[] cursors);

        /** Makes a test of the same condition on all the tuples that the cursors have, which costs less for each. */
        default BatchTest batchCondition(int condition, AtomCursor[] cursors) {
            return (size, passing) -> BatchTest.DECLINED;
        }

        /** Called every so often, also while nothing is found. The host may let other work go first. */
        void yieldToOthers();

        /** Throws if the join is no longer wanted. It is called very often and from any thread, so it must be cheap. */
        void stopIfCancelled();
    }

    /** A condition's test of a whole batch. It raises no error. */
    public interface BatchTest {
        /** The tuples must be tested one at a time. */
        int DECLINED = -1;

        /** Lists the tuples that pass, in order, and returns how many they are. */
        int select(int size, int[] passing);
    }

    /** An atom's index in a region. It is built on demand, and may be shared with other atoms and threads. */
    public interface AtomInput {
        TrieIndex index(ParallelLoop cores);
    }

    /** An index that no other atom or thread reads. */
    private static final class UnsharedInput implements AtomInput {
        private final IndexSchema schema;
        private TrieIndex index;

        UnsharedInput(IndexSchema schema) {
            this.schema = schema;
        }

        @Override
        public TrieIndex index(ParallelLoop cores) {
            if (index == null) {
                index = new TrieIndex(
                        schema,
                        schema.needsHeap() ? schema.rows.unpackHeap(cores) : null,
                        fingerprintBytes -> true,
                        cores);
            }
            return index;
        }
    }

    private final JoinQuery query;
    private final JoinOrder order;
    private final Host host;
    private final ParallelLoop cores;
    private final AtomTrie[] tries;
    private final IndexPlan schemas;
    private final LoopNest nest;
    private final TupleBatchView output;
    private final long[] counts;
    private int depth = -1;
    /** The loops outside this one have ended. */
    private int outermost;

    private int untilPulse;
    private long partialTuples;

    public LocalJoin(JoinQuery query, JoinOrder order, Host host, int batchRows) {
        this.query = query;
        this.order = order;
        this.host = host;
        this.cores = new ParallelLoop(host::stopIfCancelled);
        this.schemas = new IndexPlan(query, order);
        this.tries = IntStream.range(0, query.size())
                .mapToObj(atom -> new AtomTrie(atom, schemas.rowOrder(atom)))
                .toArray(AtomTrie[]::new);
        this.nest = new LoopNest(
                query,
                order,
                tries,
                host,
                Math.min(batchRows, Math.min(MAX_BATCH_ROWS, MAX_BATCH_RANGES / query.size())));
        this.output = new TupleBatchView(query, tries, nest.innermost().batch());
        this.counts = new long[output.batch.capacity];
        this.outermost = nest.levels.size();
    }

    public JoinQuery query() {
        return query;
    }

    public JoinOrder order() {
        return order;
    }

    /** Lets other work go first. Call it now and then while preparing inputs takes long. */
    public void yieldToOthers() {
        host.stopIfCancelled();
        host.yieldToOthers();
    }

    public AtomCursor[] cursors() {
        return output.cursors;
    }

    /**
     * The index that this join needs of an atom's rows.
     *
     * @param mayWiden whether it may hold other atoms' columns too. That pays only if they read these rows at this time.
     */
    public IndexSchema indexSchema(int atom, TileRows rows, boolean mayWiden) {
        return schemas.schema(atom, rows, mayWiden);
    }

    /** Rows that were picked for one atom of this join alone. The caller has allowed for their fingerprints. */
    public AtomInput unsharedInput(int atom, TileRows rows) {
        return new UnsharedInput(indexSchema(atom, rows, false));
    }

    /** Begins the given parts of the join of one input for each atom. */
    public void start(List<? extends AtomInput> inputs, PartRange parts) {
        release();
        // Threads that arrive together begin with different atoms, and so build their indexes side by side.
        int offset = ThreadLocalRandom.current().nextInt(tries.length);
        for (int turn = 0; turn < tries.length; turn++) {
            AtomTrie trie = tries[(offset + turn) % tries.length];
            trie.index = inputs.get(trie.atom).index(cores);
            if (trie.index.all() == 0) {
                return;
            }
            boolean divides = trie.atom == schemas.first && !order.partitioner().outOfCore();
            nest.root.blank(trie.atom)[0] = divides ? trie.index.of(parts) : trie.index.all();
        }
        nest.root.size = 1;
        depth = outermost = 0;
        nest.levels.get(0).loop().open();
    }

    public boolean next() {
        return ++output.current < output.batch.size || nextBatch();
    }

    /** How many times the tuple in hand is in the result. Throws if that is more than a long can hold. */
    public long count() {
        if (cappedCount() == MergeLoop.TOO_MANY) {
            throw new ArithmeticException("long overflow");
        }
        return cappedCount();
    }

    /** The same, or the largest long, for a reader that lists the copies and so will never come to their end. */
    public long cappedCount() {
        return counts[output.current];
    }

    /** How many tuples all the loops have formed so far, which measures their work. */
    public long partialTuples() {
        return partialTuples;
    }

    /** Lets go of the rows and indexes. */
    public void release() {
        depth = -1;
        outermost = nest.levels.size();
        output.batch.clear();
        output.reset();
        nest.levels.forEach(LoopNest.Level::forget);
        for (AtomTrie trie : tries) {
            trie.index = null;
        }
    }

    private boolean nextBatch() {
        output.current = 0;
        output.reset();
        while (depth >= outermost || flush()) {
            host.stopIfCancelled();
            if (--untilPulse < 0) {
                untilPulse = BATCHES_BETWEEN_PULSES;
                host.yieldToOthers();
            }
            LoopNest.Level level = nest.levels.get(depth);
            if (!level.loop().next()) {
                depth--;
            } else if (survives(level)) {
                if (level == nest.innermost()) {
                    multiply(level.batch());
                    return true;
                }
                nest.levels.get(++depth).loop().open();
            }
        }
        output.batch.clear();
        return false;
    }

    /** Goes on from the next loop that has held tuples back, if there is one. */
    private boolean flush() {
        while (outermost < nest.levels.size() - 1) {
            if (nest.levels.get(++outermost).loop().flush()) {
                depth = outermost;
                return true;
            }
        }
        depth = -1;
        return false;
    }

    private boolean survives(LoopNest.Level level) {
        partialTuples += level.loop() instanceof MergeLoop ? 0 : level.batch().size;
        for (int check = 0; check < level.checks().size() && level.batch().size > 0; check++) {
            level.checks().get(check).apply(level.batch());
        }
        return level.batch().size > 0;
    }

    /** Atoms that were never scanned, and rows that stand for several, are multiplied out here. */
    private void multiply(TupleBatch batch) {
        if (nest.spent() == 0) {
            Arrays.fill(counts, 0, batch.size, 1);
        } else {
            System.arraycopy(batch.counts(), 0, counts, 0, batch.size);
        }
        for (AtomTrie trie : tries) {
            boolean isOneRow = JoinQuery.has(nest.scanned(), trie.atom) && !trie.index.isWeighted();
            if (!isOneRow && !JoinQuery.has(nest.spent(), trie.atom)) {
                long[] ranges = batch.ranges(trie.atom);
                for (int i = 0; i < batch.size; i++) {
                    counts[i] = MergeLoop.times(counts[i], trie.index.weight(ranges[i]));
                }
            }
        }
    }
}
