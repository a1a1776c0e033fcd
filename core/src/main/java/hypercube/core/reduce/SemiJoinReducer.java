package hypercube.core.reduce;

import hypercube.core.exchange.MemoryQueue;
import hypercube.core.exchange.PeerExchange;
import hypercube.core.exchange.PriorityThreadPool;
import hypercube.core.layout.KeySelection;
import hypercube.core.layout.LocalLayout;
import hypercube.core.tile.ColumnarRows;
import java.io.Serializable;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs reductions over one member's part of a layout, many at once, and keeps their survivors until they are released.
 *
 * <p>Every member runs every reduction. After each pass they add up their counts, and each then works out the same next
 * pass, so no coordinator takes part. The survivors depend only on the layout and the plan, and not on the members or on
 * timing. After a loss they can therefore be computed again, and are the same.
 */
public final class SemiJoinReducer {
    /** A masked row has its mask in two copies, and once more while it is revised or sent. */
    private static final int BYTES_PER_MASKED_ROW = 24;

    /** No count has the bytes of the last counts' way up the tree and down again, or those of the release. */
    private static final int CLOSING_TRIPS = 3;

    /** The order to measure goes down the tree, and the sizes up and down. */
    private static final int MEASURING_TRIPS = 3;

    private static final int MEASURING_STEP = Integer.MAX_VALUE;
    private static final int CHUNK_ROWS = 1 << 16;
    private static final int CHUNK_STRING_BYTES = 4 << 20;

    private final LocalLayout layout;
    private final PeerExchange exchange;
    private final PriorityThreadPool pool;
    private final Watcher watcher;
    private final PredicateCache predicates = new PredicateCache();
    private final Map<Long, Reduction> reductions = new ConcurrentHashMap<>();

    /**
     * The memory of the whole cluster. Only the first member waits for it, and the others wait for that one's counts.
     * If each had its own queue, they could admit different reductions and then wait for each other.
     */
    private final MemoryQueue bitmapMemory;

    private final MemoryQueue maskMemory;

    /** @param networkBytes about what adding them up has put on the wire */
    public record StringSizes(long[] bytes, long networkBytes) implements Serializable {}

    /** Runs one shard's part of a pass, and may stop it by force once it is cancelled, since one row can take for ever. */
    public interface Watcher {
        void run(BooleanSupplier isCancelled, Runnable work);
    }

    SemiJoinReducer(LocalLayout layout, long workingBytes, PeerExchange exchange, PriorityThreadPool pool) {
        this(layout, workingBytes, exchange, pool, (isCancelled, work) -> work.run());
    }

    /** @param workingBytes what reductions may hold beside the layout, on all the members together */
    public SemiJoinReducer(
            LocalLayout layout, long workingBytes, PeerExchange exchange, PriorityThreadPool pool, Watcher watcher) {
        this.watcher = watcher;
        this.layout = layout;
        this.exchange = exchange;
        this.pool = pool;
        this.bitmapMemory = new MemoryQueue(workingBytes / 4);
        this.maskMemory = new MemoryQueue(workingBytes / 2);
    }

    /** What the survivors of covering queries may take. The rest is for bitmaps and masks. */
    public static long coverBytes(long workingBytes) {
        return workingBytes / 4;
    }

    /** The most survivors that can have cycle masks at once. */
    public static long mostMaskedRows(long workingBytes) {
        return workingBytes / 2 / BYTES_PER_MASKED_ROW;
    }

    /**
     * Every member must be told to do this. If it fails on one, the others wait until they are told to release it.
     *
     * @param id positive, and never used again in this layout
     * @param temporary tables that were laid out for one query. The plan numbers them on from the layout's own
     */
    public CompletableFuture<ReductionResult> reduce(long id, ReductionPlan plan, List<LocalLayout> temporary) {
        var reduction = new Reduction(id, plan, temporary.stream().reduce(layout, LocalLayout::and));
        reductions.put(id, reduction);
        return reduction.start();
    }

    /** Stops a reduction if it still runs, and frees all that it holds. */
    public void release(long id, Throwable cause) {
        exchange.abandon(id, cause);
        Reduction reduction = reductions.remove(id);
        if (reduction != null) {
            reduction.isReleased = true;
            reduction.returnMemory();
        }
    }

    /**
     * An atom's survivors in one of this member's shards, in chunks and always in the same order.
     *
     * @param columns the table's columns that the chunks are to have
     */
    public Iterator<ColumnarRows> survivors(long id, int atom, int shard, KeySelection keys, int[] columns) {
        Reduction reduction = find(id);
        int copy = reduction.outcome.join().atoms().get(atom).copy();
        int place = layout.assignment().place(shard);
        var keyed = reduction.tables.shard(reduction.plan.atoms().get(atom).table(), copy, place);
        int[] rows = reduction.survivors(place, new AtomCopy(atom, copy));
        int start = reduction.tables.reading(() -> rank(rows, keys.start(keyed.groups())));
        int end = reduction.tables.reading(() -> rank(rows, keys.end(keyed.groups())));
        return new Iterator<>() {
            private int from = start;
            private int count = CHUNK_ROWS;

            @Override
            public boolean hasNext() {
                return from < end;
            }

            @Override
            public ColumnarRows next() {
                int most = Math.min(Math.min(2 * count, CHUNK_ROWS), end - from);
                return reduction.tables.reading(() -> {
                    count = keyed.rowsWithin(CHUNK_STRING_BYTES, columns, rows, from, most);
                    from += count;
                    return keyed.gather(columns, rows, from - count, count);
                });
            }
        };
    }

    /**
     * What the strings of some atoms' survivors take, in all shards. Every member must be told to do this, and only once.
     *
     * @param columns for each of those atoms
     */
    public CompletableFuture<StringSizes> stringBytes(long id, int[] atoms, int[][] columns) {
        long[] own = new long[atoms.length];
        return CompletableFuture.completedFuture(id)
                .thenCompose(this::ended)
                .thenCompose(result -> pool.newAccount()
                        .forEach(own.length, at -> own[at] = ownStringBytes(id, atoms[at], columns[at])))
                .thenCompose(measured -> exchange.addUp(new PeerExchange.Step(id, MEASURING_STEP), own))
                .thenApply(
                        sums -> new StringSizes(sums, MEASURING_TRIPS * exchange.treeBytes(Long.BYTES * sums.length)));
    }

    private long ownStringBytes(long id, int atom, int[] columns) {
        Reduction reduction = find(id);
        int copy = reduction.outcome.join().atoms().get(atom).copy();
        return reduction.tables.reading(() -> IntStream.range(0, layout.places())
                .mapToLong(place -> {
                    int[] rows = reduction.survivors(place, new AtomCopy(atom, copy));
                    var keyed = reduction.tables.shard(
                            reduction.plan.atoms().get(atom).table(), copy, place);
                    return keyed.stringBytes(columns, rows, 0, rows.length);
                })
                .sum());
    }

    /** Completes when this member has ended the reduction, which may be a moment after another has. */
    public CompletableFuture<ReductionResult> ended(long id) {
        return find(id).outcome.copy();
    }

    /** How many of the sorted rows come before this one. */
    private static int rank(int[] rows, int row) {
        int found = Arrays.binarySearch(rows, row);
        return found < 0 ? -found - 1 : found;
    }

    private Reduction find(long id) {
        Reduction reduction = reductions.get(id);
        if (reduction == null) {
            throw new NoSuchElementException("Reduction %d has been released".formatted(id));
        }
        return reduction;
    }

    private final class Reduction {
        final ReductionPlan plan;
        final LocalLayout tables;
        final CompletableFuture<ReductionResult> outcome = new CompletableFuture<>();
        volatile boolean isReleased;

        private final long id;
        private final PassPlanner planner;
        private final PriorityThreadPool.Account threads = pool.newAccount();
        private final ConcurrentLinkedQueue<MemoryQueue.Loan> loans = new ConcurrentLinkedQueue<>();
        private final ShardReduction[] shards = new ShardReduction[layout.places()];

        /** By place, once it has ended. */
        private final List<Map<AtomCopy, byte[]>> survivors = Stream.<Map<AtomCopy, byte[]>>generate(
                        ConcurrentHashMap::new)
                .limit(shards.length)
                .toList();

        private MemoryQueue.Loan maskLoan;
        private int passes;
        private long filterBytes;

        Reduction(long id, ReductionPlan plan, LocalLayout tables) {
            this.tables = tables;
            this.id = id;
            this.plan = plan;
            this.planner = new PassPlanner(plan);
        }

        CompletableFuture<ReductionResult> start() {
            CompletableFuture.completedFuture(null)
                    .thenCompose(any -> plan.cover() == null
                            ? CompletableFuture.completedFuture(null)
                            : ended(plan.cover().reduction()).thenApply(result -> null))
                    .thenCompose(any -> borrow(bitmapMemory, bitmapBytes()).granted())
                    .thenCompose(any -> {
                        open();
                        return run(planner.first(), List.of(), List.of());
                    })
                    .whenComplete((result, failure) -> {
                        Arrays.fill(shards, null);
                        returnMemory();
                        if (failure == null) {
                            outcome.complete(result);
                        } else {
                            outcome.completeExceptionally(failure);
                        }
                    });
            return outcome.copy();
        }

        /** No rows where the reduction kept none for this copy, since the atom had none. */
        int[] survivors(int place, AtomCopy rows) {
            return RowSetCodec.decode(survivors.get(place).getOrDefault(rows, new byte[0]));
        }

        void returnMemory() {
            loans.forEach(MemoryQueue.Loan::close);
        }

        /** A bit for each row of each copy that is used, and a third more for what a pass makes. */
        private long bitmapBytes() {
            return plan.tableRows(plan.usedCopies().toList()) / 6;
        }

        private MemoryQueue.Loan borrow(MemoryQueue memory, long bytes) {
            var loan = (exchange.self() == 0 ? memory : new MemoryQueue(0)).borrow(bytes);
            loans.add(loan);
            if (isReleased) {
                loan.close();
            }
            return loan;
        }

        private void open() {
            // The shared cache would keep a temporary table's shards after its query has ended.
            var ownPredicates = new PredicateCache();
            int lasting = layout.spec().tables().size();
            var filters = plan.atoms().stream()
                    .map(atom -> new RelationFilter(atom, atom.table() < lasting ? predicates : ownPredicates))
                    .toList();
            Reduction cover = plan.cover() == null ? null : find(plan.cover().reduction());
            Arrays.setAll(
                    shards,
                    place -> new ShardReduction(
                            plan, tables, place, filters, rows -> covered(cover, place, rows), this::stopIfReleased));
        }

        private int[] covered(Reduction cover, int place, AtomCopy rows) {
            int atom = cover == null ? -1 : plan.cover().atoms()[rows.atom()];
            if (atom < 0) {
                return null;
            }
            var theirs = new AtomCopy(atom, rows.copy());
            boolean isKnown =
                    cover.planner.isEmpty(atom) || cover.survivors.get(place).containsKey(theirs);
            return isKnown ? cover.survivors(place, theirs) : null;
        }

        private CompletableFuture<ReductionResult> run(
                List<ShardOperation> pass, List<ShardOperation> before, List<byte[]> messages) {
            var step = new PeerExchange.Step(id, passes++);
            var own = new PassCounts();
            return awaitMemory(pass)
                    .thenCompose(any -> forEachShard(place -> {
                        var sent = new PassCounts();
                        ObjIntConsumer<byte[]> toMember = (message, member) -> {
                            sent.filterBytes += message.length;
                            exchange.post(member, step, message);
                        };
                        PassCounts counts = tables.reading(() -> shards[place].run(pass, before, messages, toMember));
                        counts.filterBytes = sent.filterBytes;
                        synchronized (own) {
                            own.add(counts);
                        }
                    }))
                    .thenCompose(any -> {
                        own.cpuNanos = threads.servedNanos();
                        own.networkBytes = exchange.sentBytes(id);
                        return exchange.finish(
                                step, own.encode(), some -> PassCounts.sum(some).encode());
                    })
                    .thenCompose(delivery -> next(pass, delivery));
        }

        private CompletableFuture<Void> forEachShard(IntConsumer work) {
            return threads.forEach(shards.length, place -> watcher.run(() -> isReleased, () -> work.accept(place)));
        }

        private CompletableFuture<Void> awaitMemory(List<ShardOperation> pass) {
            for (ShardOperation operation : pass) {
                if (operation instanceof ShardOperation.AwaitMemory masks) {
                    // Two reductions that each held one loan and waited for another could wait for ever.
                    if (maskLoan != null) {
                        maskLoan.close();
                    }
                    maskLoan = borrow(maskMemory, masks.rows() * BYTES_PER_MASKED_ROW);
                    return maskLoan.granted();
                }
            }
            return CompletableFuture.completedFuture(null);
        }

        private CompletableFuture<ReductionResult> next(List<ShardOperation> done, PeerExchange.Delivery delivery) {
            var all = PassCounts.sum(List.of(delivery.counts()));
            filterBytes += all.filterBytes;
            List<ShardOperation> pass = planner.next(all);
            if (!pass.isEmpty()) {
                return run(pass, done, delivery.parts());
            }
            long closingBytes = CLOSING_TRIPS * exchange.treeBytes(delivery.counts().length);
            return keepSurvivors(all.networkBytes + closingBytes, all.cpuNanos);
        }

        private CompletableFuture<ReductionResult> keepSurvivors(long networkBytes, long cpuNanos) {
            ReductionResult result = planner.result(filterBytes, networkBytes, cpuNanos);
            return threads.forEach(
                            shards.length,
                            place -> survivors.get(place).putAll(shards[place].survivors(planner::isWanted)))
                    .thenApply(kept -> result);
        }

        private void stopIfReleased() {
            if (isReleased) {
                throw new CancellationException("The query has ended");
            }
        }
    }
}
