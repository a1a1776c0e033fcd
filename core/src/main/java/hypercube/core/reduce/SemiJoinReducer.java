package hypercube.core.reduce;

import hypercube.core.exchange.PeerExchange;
import hypercube.core.exchange.PriorityThreadPool;
import hypercube.core.layout.FactColumn;
import hypercube.core.layout.KeySelection;
import hypercube.core.layout.LayoutSpec;
import hypercube.core.layout.LocalLayout;
import hypercube.core.layout.ShardRows;
import hypercube.core.tile.ColumnarRows;
import java.io.Serializable;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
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
    /** No count has the bytes of the last counts' way up the tree and down again, or those of the release. */
    private static final int CLOSING_TRIPS = 3;

    /** The order to measure goes down the tree, and the sizes up and down. */
    private static final int MEASURING_TRIPS = 3;

    private static final int MEASURING_STEP = Integer.MAX_VALUE;

    /** The part of the working memory that {@link ShardFacts} may take. */
    private static final double FACTS_PART = 0.25;

    /** Those of one query's temporary tables get a small share of as much. */
    private static final int TEMPORARY_FACT_SHARES = 16;

    private static final int CHUNK_ROWS = 1 << 16;
    private static final int CHUNK_STRING_BYTES = 4 << 20;

    private final LocalLayout layout;
    private final PeerExchange exchange;
    private final PriorityThreadPool pool;
    private final Watcher watcher;
    private final PredicateCache predicates;
    private final CoverStore covers;
    private final LongAdder busyNanos = new LongAdder();
    private final Map<Long, Reduction> reductions = new ConcurrentHashMap<>();

    private final List<FactColumn> facts = new CopyOnWriteArrayList<>();
    private final ReductionMemory memory;
    private final long workingBytes;

    /** @param networkBytes about what adding them up has put on the wire */
    public record Sums(long[] figures, long networkBytes) implements Serializable {}

    /** Runs one shard's part of a pass, and may stop it by force once it is cancelled, since one row can take for ever. */
    public interface Watcher {
        void run(BooleanSupplier isCancelled, Runnable work);
    }

    /**
     * @param workingBytes what reductions may hold beside the layout, on all the members together
     * @param earlier this member's reducer in an earlier generation. They share their memory and their verdicts
     */
    public SemiJoinReducer(
            LocalLayout layout,
            long workingBytes,
            PeerExchange exchange,
            PriorityThreadPool pool,
            Watcher watcher,
            CoverStore covers,
            Optional<SemiJoinReducer> earlier) {
        this.covers = covers;
        this.predicates =
                earlier.map(reducer -> reducer.predicates).orElseGet(() -> newPredicates(workingBytes, layout));
        this.watcher = watcher;
        this.layout = layout;
        this.exchange = exchange;
        this.pool = pool;
        this.workingBytes = workingBytes;
        this.memory = earlier.map(reducer -> reducer.memory)
                .orElseGet(() ->
                        new ReductionMemory(workingBytes, layout.assignment().members()));
    }

    /** What the survivors of covering queries may take. The rest is for bitmaps and masks. */
    public static long coverBytes(long workingBytes) {
        return workingBytes / 4;
    }

    /** The most survivors that can have cycle masks at once. */
    public static long mostMaskedRows(long workingBytes) {
        return ReductionMemory.mostMaskedRows(workingBytes);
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

    /** Reductions that begin from now on may read it. */
    public void add(FactColumn fact) {
        facts.add(fact);
    }

    /** Stops a reduction if it still runs, and frees all that it holds. */
    public void release(long id, Throwable cause) {
        stop(id, cause);
        covers.release(id);
    }

    /** Releases every reduction, but leaves the survivors of covering queries for a later generation. */
    public void halt(Throwable cause) {
        reductions.keySet().forEach(id -> stop(id, cause));
    }

    /** Forgets the verdicts on the shards that none of these other generations has, with which it may share them. */
    public void leaveVerdictsTo(List<SemiJoinReducer> others) {
        layout.shards()
                .filter(shard ->
                        others.stream().flatMap(other -> other.layout.shards()).noneMatch(theirs -> theirs == shard))
                .forEach(predicates.facts::forget);
    }

    /** Whether the reduction has begun here, and has not been released. */
    public boolean keeps(long id) {
        return reductions.containsKey(id);
    }

    public LocalLayout layout() {
        return layout;
    }

    /** How many reductions wait for memory for their bitmaps, and how many for their masks. Only the first member has any. */
    public int[] waitingForMemory() {
        return memory.waiting();
    }

    /** The time by the clock that its threads have spent on passes so far. */
    public long busyNanos() {
        return busyNanos.sum();
    }

    /** An atom's survivors in one of this member's shards, always in the same order. */
    public ShardRows survivingRows(long id, int atom, int shard, KeySelection keys) {
        Reduction reduction = find(id);
        int copy = reduction.outcome.join().atoms().get(atom).copy();
        int place = layout.assignment().place(shard);
        var keyed = reduction.tables.shard(reduction.plan.atoms().get(atom).table(), copy, place);
        int[] rows = reduction.survivors(place, new AtomCopy(atom, copy));
        int start = reduction.tables.reading(() -> rank(rows, keys.start(keyed.groups())));
        int end = reduction.tables.reading(() -> rank(rows, keys.end(keyed.groups())));
        return new ShardRows(keyed, rows, start, end);
    }

    /**
     * The same in chunks, which may be read from files too.
     *
     * @param columns the table's columns that the chunks are to have
     */
    public Iterator<ColumnarRows> survivors(long id, int atom, int shard, KeySelection keys, int[] columns) {
        Reduction reduction = find(id);
        ShardRows surviving = survivingRows(id, atom, shard, keys);
        var keyed = surviving.shard();
        int[] rows = surviving.rows();
        int end = surviving.end();
        return new Iterator<>() {
            private int from = surviving.start();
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
    public CompletableFuture<Sums> stringBytes(long id, int[] atoms, int[][] columns) {
        return addUp(id, 0, atoms.length, at -> new long[] {ownStringBytes(id, atoms[at], columns[at])});
    }

    /**
     * Adds up what all members find of a reduction's survivors, once it has ended. Every member must be told to do this.
     *
     * @param trip 0 or more, and another each time for the same reduction
     * @param own gives this member's figures for each of the pieces. The sums have them all, one piece after another
     */
    public CompletableFuture<Sums> addUp(long id, int trip, int pieces, IntFunction<long[]> own) {
        long[][] figures = new long[pieces][];
        return CompletableFuture.completedFuture(id)
                .thenCompose(this::ended)
                .thenCompose(result -> pool.newAccount().forEach(pieces, at -> figures[at] = own.apply(at)))
                .thenCompose(measured -> exchange.addUp(
                        new PeerExchange.Step(id, MEASURING_STEP - trip),
                        Stream.of(figures).flatMapToLong(Arrays::stream).toArray()))
                .thenApply(sums ->
                        new Sums(sums, MEASURING_TRIPS * exchange.treeBytes(sums.length + Long.BYTES * pieces)));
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

    private void stop(long id, Throwable cause) {
        exchange.abandon(id, cause);
        Reduction reduction = reductions.remove(id);
        if (reduction != null) {
            reduction.isReleased = true;
            reduction.loans.close();
        }
    }

    private static PredicateCache newPredicates(long workingBytes, LocalLayout layout) {
        return new PredicateCache(new ShardFacts(
                (long) (FACTS_PART * workingBytes / layout.assignment().members())));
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
        private final PriorityThreadPool.Account threads;
        private final RowMemoryForecast forecast;
        private final ReductionMemory.Loans loans;
        private final ShardReduction[] shards = new ShardReduction[layout.places()];

        /** By place, once it has ended. */
        private final List<Map<AtomCopy, byte[]>> survivors = Stream.<Map<AtomCopy, byte[]>>generate(
                        ConcurrentHashMap::new)
                .limit(shards.length)
                .toList();

        private int steps;
        private long filterBytes;

        Reduction(long id, ReductionPlan plan, LocalLayout tables) {
            this.tables = tables;
            this.id = id;
            this.plan = plan;
            this.threads = plan.limits().coversOthers()
                    ? pool.newSharedAccount()
                    : plan.limits().isInteractive() ? pool.newInteractiveAccount() : pool.newAccount();
            this.planner = new PassPlanner(plan);
            this.forecast = new RowMemoryForecast(plan);
            this.loans = memory.new Loans(exchange.self() == 0, workingBytes, forecast.mostBytes());
        }

        CompletableFuture<ReductionResult> start() {
            List<ShardOperation> first = planner.first();
            CompletableFuture.completedFuture(null)
                    .thenCompose(any -> plan.cover() == null
                                    || !reductions.containsKey(plan.cover().reduction())
                            ? CompletableFuture.completedFuture(null)
                            : ended(plan.cover().reduction()).thenApply(result -> null))
                    .thenCompose(any -> loans.begin(forecast.bytesAfter(first)))
                    .thenCompose(any -> {
                        open();
                        return run(first, List.of(), List.of());
                    })
                    .whenComplete((result, failure) -> {
                        Arrays.fill(shards, null);
                        loans.close();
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

        private void open() {
            // The shared cache would keep a temporary table's shards after its query has ended.
            var ownPredicates = newPredicates(workingBytes / TEMPORARY_FACT_SHARES, layout);
            int lasting = layout.spec().tables().size();
            var filters = plan.atoms().stream()
                    .map(atom -> new RelationFilter(atom, atom.table() < lasting ? predicates : ownPredicates))
                    .toList();
            Arrays.setAll(shards, place -> {
                Map<AtomCopy, byte[]> cover = coverAt(place);
                return new ShardReduction(
                        plan, tables, facts, place, filters, rows -> covered(cover, rows), this::stopIfReleased);
            });
        }

        /** Null if it has no covering query. One that an earlier generation has reduced is only in the store. */
        private Map<AtomCopy, byte[]> coverAt(int place) {
            if (plan.cover() == null) {
                return null;
            }
            long cover = plan.cover().reduction();
            return covers.survivors(cover, place)
                    .orElseGet(() -> find(cover).survivors.get(place));
        }

        private int[] covered(Map<AtomCopy, byte[]> cover, AtomCopy rows) {
            int atom = cover == null ? -1 : plan.cover().atoms()[rows.atom()];
            byte[] theirs = atom < 0 ? null : cover.get(new AtomCopy(atom, rows.copy()));
            return theirs == null ? null : RowSetCodec.decode(theirs);
        }

        private CompletableFuture<ReductionResult> run(
                List<ShardOperation> pass, List<ShardOperation> before, List<byte[]> messages) {
            var step = new PeerExchange.Step(id, steps++);
            var own = new PassCounts();
            var inbox = new TwinInbox(messages, shards.length);
            // The loans cover what is sent. A thread that waited for a slow link would hold up other reductions.
            var outbox = new TwinOutbox(
                    layout.assignment().members(), (part, member) -> exchange.postAtOnce(member, step, part));
            return awaitMemory(pass)
                    .thenCompose(any -> forEachShard(place -> {
                        PassCounts counts = tables.reading(() -> shards[place].run(pass, before, inbox, outbox));
                        synchronized (own) {
                            own.add(counts);
                        }
                    }))
                    .thenCompose(any -> {
                        outbox.flush();
                        own.cpuNanos = threads.servedNanos();
                        own.networkBytes = exchange.sentBytes(id);
                        return exchange.finish(
                                step, own.encode(), some -> PassCounts.sum(some).encode());
                    })
                    .thenCompose(delivery -> next(pass, delivery));
        }

        private CompletableFuture<Void> forEachShard(IntConsumer work) {
            return threads.forEach(shards.length, place -> {
                long start = System.nanoTime();
                watcher.run(() -> isReleased, () -> work.accept(place));
                busyNanos.add(System.nanoTime() - start);
            });
        }

        /** An empty step holds the other members back while the first one waits for a loan. */
        private CompletableFuture<?> awaitRoomForRows(List<ShardOperation> pass) {
            var loan = loans.beforePass(forecast.bytes(), forecast.bytesAfter(pass), forecast.mostBytes());
            if (loan.isEmpty()) {
                return CompletableFuture.completedFuture(null);
            }
            var step = new PeerExchange.Step(id, steps++);
            return loan.get().thenCompose(granted -> exchange.finish(step));
        }

        private CompletableFuture<Void> awaitMemory(List<ShardOperation> pass) {
            for (ShardOperation operation : pass) {
                if (operation instanceof ShardOperation.AwaitMemory masks) {
                    return loans.borrowForMasks(masks.rows());
                }
            }
            return CompletableFuture.completedFuture(null);
        }

        private CompletableFuture<ReductionResult> next(List<ShardOperation> done, PeerExchange.Delivery delivery) {
            var all = PassCounts.sum(List.of(delivery.counts()));
            filterBytes += all.filterBytes;
            List<ShardOperation> pass = planner.next(all);
            // The rows of one copy may yet reach another, so each is counted in full.
            planner.maskedCopies().ifPresent(loans::shrinkMasksTo);
            if (!pass.isEmpty()) {
                forecast.update(done, all);
                return awaitRoomForRows(pass).thenCompose(any -> run(pass, done, delivery.parts()));
            }
            long closingBytes = CLOSING_TRIPS * exchange.treeBytes(delivery.counts().length);
            return keepSurvivors(all.networkBytes + closingBytes, all.cpuNanos);
        }

        private CompletableFuture<ReductionResult> keepSurvivors(long networkBytes, long cpuNanos) {
            return threads.forEach(shards.length, this::keepSurvivors)
                    .thenCompose(
                            kept -> plan.limits().coversOthers() ? backUp() : CompletableFuture.completedFuture(0L))
                    .thenApply(backupBytes -> planner.result(filterBytes, networkBytes + backupBytes, cpuNanos));
        }

        /** An atom that is empty is known to be so in every copy. */
        private void keepSurvivors(int place) {
            for (int atom = 0; atom < plan.atoms().size(); atom++) {
                for (int copy = 0; planner.isEmpty(atom) && copy < LayoutSpec.MOST_COPIES; copy++) {
                    survivors.get(place).put(new AtomCopy(atom, copy), new byte[0]);
                }
            }
            survivors.get(place).putAll(shards[place].survivors(planner::isWanted));
        }

        private CompletableFuture<Long> backUp() {
            var sent = new CompletableFuture<CompletableFuture<Long>>();
            return threads.forEach(1, any -> {
                        sent.complete(covers.keep(id, survivors));
                        if (isReleased) {
                            covers.release(id);
                        }
                    })
                    .thenCompose(posted -> sent.join());
        }

        private void stopIfReleased() {
            if (isReleased) {
                throw new CancellationException("The query has ended");
            }
        }
    }
}
