package hypercube.core.reduce;

import hypercube.core.layout.KeyedShard;
import hypercube.core.layout.PackedColumn;
import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.RowSets;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Evaluates the host's predicates, and keeps their verdicts among the {@link ShardFacts}.
 *
 * <p>A predicate is evaluated only for the rows that a query reaches. Once those are as many as its columns have entries
 * in a shard, it is evaluated for each entry instead. Once they have cost as much as the whole shard would, that is
 * evaluated, and later queries read the answer from a bitmap. Either may raise an error that no query would have met, and
 * is then done without.
 */
final class PredicateCache {
    /** Of predicates whose compiled code is kept. */
    private static final int CAPACITY = 128;

    private static final int BATCH_ROWS = 4096;

    final ShardFacts facts;

    private final Map<Long, CachedPredicate> recent = new LinkedHashMap<>(CAPACITY, 0.75f, true) {
        @Override
        protected boolean removeEldestEntry(Map.Entry<Long, CachedPredicate> eldest) {
            return size() > CAPACITY;
        }
    };

    PredicateCache(ShardFacts facts) {
        this.facts = facts;
    }

    synchronized CachedPredicate get(RowPredicate predicate) {
        return recent.computeIfAbsent(predicate.id(), id -> new CachedPredicate(predicate));
    }

    /** What is known of one predicate in one shard. It outlives the predicate's code. */
    private static final class Verdicts {
        final LongConsumer charge;
        final AtomicLong reachedRows = new AtomicLong();
        volatile EntryVerdicts byEntry;
        volatile long[] passing;

        Verdicts(LongConsumer charge) {
            this.charge = charge;
        }
    }

    final class CachedPredicate {
        private final RowPredicate predicate;
        private final int[] columns;
        private final Queue<Function<ColumnarRows, IntPredicate>> idle = new ConcurrentLinkedQueue<>();

        private CachedPredicate(RowPredicate predicate) {
            this.predicate = predicate;
            this.columns = predicate.columns();
        }

        /** Moves those of the first {@code count} rows that pass to the front, and returns how many they are. */
        int keep(KeyedShard shard, int[] rows, int count) {
            return memoFor(shard, count).keep(rows, count);
        }

        /** Clears the bits of the rows that do not pass. */
        void keep(KeyedShard shard, long[] bits, Runnable stopIfCancelled) {
            memoFor(shard, RowSets.count(bits)).keep(bits, stopIfCancelled);
        }

        private ShardMemo memoFor(KeyedShard shard, int reachedRows) {
            ShardMemo memo = new ShardMemo(shard, facts.of(shard, predicate.id(), Verdicts::new));
            memo.reach(reachedRows);
            return memo;
        }

        private <T> T withCompiled(Function<Function<ColumnarRows, IntPredicate>, T> work) {
            var compiled = idle.poll();
            compiled = compiled == null ? predicate.compile() : compiled;
            T result = work.apply(compiled);
            idle.add(compiled);
            return result;
        }

        private final class ShardMemo {
            private final KeyedShard shard;
            private final Verdicts fact;

            ShardMemo(KeyedShard shard, Verdicts fact) {
                this.shard = shard;
                this.fact = fact;
            }

            void reach(int rows) {
                long before = fact.reachedRows.getAndAdd(rows);
                long enough = shard.size() / ShardFacts.WORTH_EVALUATING_ALL;
                if (before > enough) {
                    return;
                }
                List<PackedColumn> read = read();
                long combinations = EntryVerdicts.combinations(read);
                if (combinations <= enough && before <= combinations && before + rows > combinations) {
                    fact.byEntry = unlessItRaises(() -> withCompiled(compiled -> new EntryVerdicts(read, compiled)));
                    fact.charge.accept(combinations / Byte.SIZE);
                }
                if (before + rows > enough && facts.admits(shard.size() / Byte.SIZE)) {
                    fact.passing = unlessItRaises(() -> {
                        long[] all = RowSets.all(shard.size());
                        keep(all, () -> {});
                        return all;
                    });
                    fact.charge.accept(shard.size() / Byte.SIZE);
                }
            }

            void keep(long[] bits, Runnable stopIfCancelled) {
                long[] known = fact.passing;
                EntryVerdicts verdicts = fact.byEntry;
                if (known != null) {
                    Arrays.setAll(bits, at -> bits[at] & known[at]);
                    return;
                }
                if (verdicts != null && columns.length == 1) {
                    verdicts.keep(shard.column(columns[0]), bits);
                    return;
                }
                int[] rows = new int[2 * BATCH_ROWS];
                for (int from = 0, to = 0; from < shard.size(); from = to) {
                    stopIfCancelled.run();
                    int count = 0;
                    for (; to < shard.size() && count < BATCH_ROWS; to += BATCH_ROWS) {
                        count = RowSets.append(bits, to, Math.min(shard.size(), to + BATCH_ROWS), rows, count);
                    }
                    Arrays.fill(bits, from / Long.SIZE, Math.min(bits.length, to / Long.SIZE), 0);
                    for (int i = 0, left = keep(rows, count); i < left; i++) {
                        RowSets.add(bits, rows[i]);
                    }
                }
            }

            int keep(int[] rows, int count) {
                long[] known = fact.passing;
                EntryVerdicts verdicts = fact.byEntry;
                if (known == null) {
                    return verdicts != null ? verdicts.keep(read(), rows, count) : evaluate(rows, count);
                }
                int kept = 0;
                for (int i = 0; i < count; i++) {
                    int row = rows[i];
                    rows[kept] = row;
                    kept += (int) (known[row >>> 6] >>> row & 1);
                }
                return kept;
            }

            private List<PackedColumn> read() {
                return Arrays.stream(columns).mapToObj(shard::column).toList();
            }

            /** In batches, since a key may have any number of rows, and their strings are copied. */
            private int evaluate(int[] rows, int count) {
                return withCompiled(compiled -> {
                    int kept = 0;
                    for (int from = 0; from < count; from += BATCH_ROWS) {
                        int batch = Math.min(BATCH_ROWS, count - from);
                        IntPredicate test = compiled.apply(shard.view(columns, rows, from, batch));
                        for (int i = 0; i < batch; i++) {
                            rows[kept] = rows[from + i];
                            kept += test.test(i) ? 1 : 0;
                        }
                    }
                    return kept;
                });
            }
        }
    }

    /** Null if it does. The host's code may throw checked exceptions without declaring them. */
    private static <T> T unlessItRaises(Supplier<T> evaluation) {
        try {
            return evaluation.get();
        } catch (Exception raised) {
            return null;
        }
    }
}
