package hypercube.core.reduce;

import hypercube.core.layout.KeyedShard;
import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.RowSets;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntPredicate;

/**
 * Evaluates the host's predicates, and remembers what is worth remembering about the latest of them.
 *
 * <p>A predicate is evaluated only for the rows that a query reaches. Once that has cost as much as evaluating it for
 * a whole shard, that is done, and later queries read the answer from a bitmap.
 */
final class PredicateCache {
    static final int CAPACITY = 32;
    private static final int BATCH_ROWS = 4096;

    /** Rows that are picked here and there cost so many times as much as rows that are read in order. */
    private static final int WORTH_EVALUATING_ALL = 4;

    private final Map<Long, CachedPredicate> recent = new LinkedHashMap<>(CAPACITY, 0.75f, true) {
        @Override
        protected boolean removeEldestEntry(Map.Entry<Long, CachedPredicate> eldest) {
            return size() > CAPACITY;
        }
    };

    synchronized CachedPredicate get(RowPredicate predicate) {
        return recent.computeIfAbsent(predicate.id(), id -> new CachedPredicate(predicate));
    }

    private static final class ShardMemo {
        final AtomicLong evaluatedRows = new AtomicLong();
        volatile long[] passing;
    }

    static final class CachedPredicate {
        private final RowPredicate predicate;
        private final int[] columns;
        private final Queue<Function<ColumnarRows, IntPredicate>> idle = new ConcurrentLinkedQueue<>();
        private final Map<KeyedShard, ShardMemo> memos = Collections.synchronizedMap(new IdentityHashMap<>());

        private CachedPredicate(RowPredicate predicate) {
            this.predicate = predicate;
            this.columns = predicate.columns();
        }

        /** Moves those of the first {@code count} rows that pass to the front, and returns how many they are. */
        int keep(KeyedShard shard, int[] rows, int count) {
            ShardMemo memo = memos.computeIfAbsent(shard, any -> new ShardMemo());
            long[] passing = memo.passing;
            if (passing == null) {
                long before = memo.evaluatedRows.getAndAdd(count);
                long enough = shard.size() / WORTH_EVALUATING_ALL;
                if (before <= enough && before + count > enough) {
                    memo.passing = evaluateAll(shard);
                }
                return evaluate(shard, rows, count);
            }
            int kept = 0;
            for (int i = 0; i < count; i++) {
                int row = rows[i];
                rows[kept] = row;
                kept += (int) (passing[row >>> 6] >>> row & 1);
            }
            return kept;
        }

        /** Null if it raises an error, as it may on a row that no query would have reached. */
        private long[] evaluateAll(KeyedShard shard) {
            long[] passing = RowSets.none(shard.size());
            int[] rows = new int[BATCH_ROWS];
            try {
                for (int from = 0; from < shard.size(); from += BATCH_ROWS) {
                    int count = Math.min(BATCH_ROWS, shard.size() - from);
                    for (int i = 0; i < count; i++) {
                        rows[i] = from + i;
                    }
                    for (int i = evaluate(shard, rows, count) - 1; i >= 0; i--) {
                        RowSets.add(passing, rows[i]);
                    }
                }
                return passing;
            } catch (RuntimeException raised) {
                return null;
            }
        }

        private int evaluate(KeyedShard shard, int[] rows, int count) {
            var compiled = idle.poll();
            compiled = compiled == null ? predicate.compile() : compiled;
            IntPredicate test = compiled.apply(shard.gather(columns, rows, 0, count));
            int kept = 0;
            for (int i = 0; i < count; i++) {
                rows[kept] = rows[i];
                kept += test.test(i) ? 1 : 0;
            }
            idle.add(compiled);
            return kept;
        }
    }
}
