package hypercube.core.join;

import hypercube.core.tile.WordHash;
import java.util.Arrays;
import java.util.function.BooleanSupplier;

/**
 * Has the host test a condition, and remembers the verdicts by the rows if it reads two atoms. A condition on a
 * looked-up value is then worked out about once for a row, and not once for each path through that row.
 *
 * <p>It begins to remember when it has made more tests than the atoms have rows, and stops if pairs seldom come again.
 */
final class ConditionFilter implements TupleFilter {
    private static final int MAX_ENTRIES = 1 << 17;
    /** No pair of positions looks like this. */
    private static final long EMPTY = -1;

    private static final long PASSED = Long.MIN_VALUE;
    private static final int PROBATION_FILLS = 4;
    private static final int MOST_LOOKUPS_PER_HIT = 8;

    /** A tuple that is tested alone costs about as much as so many that are tested together. */
    private static final int TUPLES_WORTH_ONE = 8;

    private static final int SMALLEST_BATCH = 16;

    private final int condition;
    private final long atoms;
    private final TupleBatchView tuples;
    private final AtomTrie left;
    private final AtomTrie right;
    private final BooleanSupplier test;
    private final LocalJoin.BatchTest batchTest;
    private final TupleFilter uncached;
    /** Pairs of positions with their verdicts, each in the one place where its hash says; or null. */
    private long[] entries;

    private long tests;
    private long lookups;
    private long hits;
    private boolean testsBatches;

    ConditionFilter(
            int condition,
            long atoms,
            AtomTrie[] tries,
            TupleBatchView tuples,
            BooleanSupplier test,
            LocalJoin.BatchTest batchTest) {
        this.batchTest = batchTest;
        this.tuples = tuples;
        this.condition = condition;
        this.atoms = atoms;
        this.left = tries[Long.numberOfTrailingZeros(atoms)];
        this.right = tries[Long.numberOfTrailingZeros(Long.highestOneBit(atoms))];
        this.test = test;
        this.uncached = tuples.check(test);
    }

    @Override
    public void apply(TupleBatch batch) {
        if (batch.confirmed.get(condition)) {
            return;
        }
        int rows = Math.min(MAX_ENTRIES, Math.max(left.index.size, right.index.size));
        tests += batch.size;
        boolean hasFailed = lookups > (long) PROBATION_FILLS * rows
                && (testsBatches
                        ? lookups < TUPLES_WORTH_ONE * (lookups - hits)
                        : lookups > MOST_LOOKUPS_PER_HIT * hits);
        if (tests <= rows || hasFailed || Long.bitCount(atoms) != 2) {
            entries = null;
            testAll(batch);
            return;
        }
        if (entries == null) {
            entries = new long[Math.min(MAX_ENTRIES, 4 * rows)];
            Arrays.fill(entries, EMPTY);
        }
        long[] lefts = batch.ranges(left.atom);
        long[] rights = batch.ranges(right.atom);
        int count = 0;
        for (int i = 0; i < batch.size; i++) {
            long pair = (long) TrieIndex.from(lefts[i]) << 32 | TrieIndex.from(rights[i]);
            int at = WordHash.range(WordHash.index(pair), entries.length);
            if ((entries[at] & ~PASSED) == pair) {
                hits++;
            } else {
                tuples.current = i;
                entries[at] = test.getAsBoolean() ? pair | PASSED : pair;
            }
            batch.passed[count] = i;
            count += (int) (entries[at] >>> 63);
        }
        lookups += batch.size;
        batch.keep(count);
        tuples.reset();
    }

    /** The first few tuples go together in any case, which may spare the host generating code for single ones. */
    private void testAll(TupleBatch batch) {
        int count = batch.size >= SMALLEST_BATCH || tests <= batch.capacity
                ? batchTest.select(batch.size, batch.passed)
                : LocalJoin.BatchTest.DECLINED;
        if (count == LocalJoin.BatchTest.DECLINED) {
            uncached.apply(batch);
        } else {
            testsBatches = true;
            batch.keep(count);
            tuples.reset();
        }
    }

    @Override
    public void forget() {
        entries = null;
        tests = lookups = hits = 0;
    }
}
