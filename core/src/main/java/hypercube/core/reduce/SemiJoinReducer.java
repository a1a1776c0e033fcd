package hypercube.core.reduce;

import hypercube.core.exchange.PeerExchange;
import hypercube.core.exchange.PriorityThreadPool;
import hypercube.core.layout.FactColumn;
import hypercube.core.layout.KeySelection;
import hypercube.core.layout.LayoutSpec;
import hypercube.core.layout.LocalLayout;
import hypercube.core.layout.MemberLoad;
import hypercube.core.layout.ShardAssignment;
import hypercube.core.layout.ShardRows;
import hypercube.core.tile.ColumnarRows;
import java.io.Serializable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs reductions over one member's part of a layout, many at once, and keeps their survivors until they are released.
 *
 * <p>Every member runs every reduction. After each pass they add up their counts, and each then works out the same next
 * pass, so no coordinator takes part. The survivors depend only on the layout and the plan, and not on the members or on
 * timing. After a loss they can therefore be computed again, and are the same. Nor does it matter which of a shard's two
 * holders works on it, so that may change from pass to pass ({@link PlacedShards}).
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
    private final LongAdder usualNanos = new LongAdder();
    private final Map<Long, Reduction> reductions = new ConcurrentHashMap<>();

    private final List<FactColumn> facts = new CopyOnWriteArrayList<>();
    private final ReductionMemory memory;
    private final long workingBytes;
    private volatile BitSet advised = new BitSet();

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
     * @param temporary tables that were laid out for one query, under its placement. The plan numbers them on from the
     *     layout's own
     */
    public CompletableFuture<ReductionResult> reduce(
            long id, ReductionPlan plan, ReductionPlacement placement, List<LocalLayout> temporary) {
        var reduction = new Reduction(id, plan, placement, temporary);
        reductions.put(id, reduction);
        return reduction.start();
    }

    /** Says which shards had best be with their deputies, who must have them. The reductions that this member leads follow. */
    public void advise(BitSet atDeputies) {
        advised = atDeputies;
    }

    /** Under which a reduction had best begin now. */
    public ReductionPlacement advisedPlacement() {
        return new ReductionPlacement(advised, false);
    }

    /** The shards whose survivors are with their deputies. Empty unless the reduction has had its last pass here. */
    public Optional<BitSet> endedAtDeputies(long id) {
        return Optional.ofNullable(reductions.get(id))
                .filter(own -> own.hasSettled)
                .map(own -> own.shards.atDeputies());
    }

    /** Where its survivors are, likewise. */
    public Optional<ShardAssignment> survivorsAssignment(long id) {
        return Optional.ofNullable(reductions.get(id))
                .filter(own -> own.hasSettled)
                .map(own -> own.shards.now());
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
        layout.heldShards()
                .filter(shard -> others.stream()
                        .flatMap(other -> other.layout.heldShards())
                        .noneMatch(theirs -> theirs == shard))
                .forEach(predicates.facts::forget);
    }

    public LocalLayout layout() {
        return layout;
    }

    /** How many reductions wait for memory for their bitmaps, and how many for their masks. Only the first member has any. */
    public int[] waitingForMemory() {
        return memory.waiting();
    }

    public MemberLoad load() {
        long queuedNanos = reductions.values().stream()
                .mapToLong(own -> own.waitingShards.get() * own.nanosPerShard)
                .sum();
        return new MemberLoad(busyNanos.sum(), usualNanos.sum(), queuedNanos);
    }

    /** An atom's survivors in one of the shards that this member ended with, always in the same order. */
    public ShardRows survivingRows(long id, int atom, int shard, KeySelection keys) {
        Reduction reduction = find(id);
        int copy = reduction.outcome.join().atoms().get(atom).copy();
        var keyed = reduction.tables.numbered(reduction.plan.atoms().get(atom).table(), copy, shard);
        int[] rows = reduction.survivors(shard, new AtomCopy(atom, copy));
        int start = reduction.tables.reading(() -> rank(rows, keys.start(keyed.groups())));
        int end = reduction.tables.reading(() -> rank(rows, keys.end(keyed.groups())));
        return new ShardRows(keyed, rows, start, end);
    }

    /** The shards that this member has ended the reduction with. */
    public IntStream endedShards(long id) {
        return find(id).survivors.keySet().stream().mapToInt(Integer::intValue);
    }

    /**
     * As {@link #survivingRows} in chunks, which may be read from files too.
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
        return reduction.tables.reading(() -> endedShards(id)
                .mapToLong(shard -> {
                    int[] rows = reduction.survivors(shard, new AtomCopy(atom, copy));
                    var keyed = reduction.tables.numbered(
                            reduction.plan.atoms().get(atom).table(), copy, shard);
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
        private final PlacedShards shards;

        /** Whether this is the one member that may move its shards. */
        private final boolean leads;

        private final AtomicInteger waitingShards = new AtomicInteger();

        /** On the average member, in the latest pass. */
        private volatile long nanosPerShard;

        /** Whether its shards will move no more. */
        private volatile boolean hasSettled;

        /** By shard, once it has ended. */
        private final Map<Integer, Map<AtomCopy, byte[]>> survivors = new ConcurrentHashMap<>();

        private List<RelationFilter> filters;
        private int steps;
        private long filterBytes;

        Reduction(long id, ReductionPlan plan, ReductionPlacement placement, List<LocalLayout> temporary) {
            this.shards = new PlacedShards(covers.holders(), exchange.self(), placement.atDeputies(), this::open);
            this.tables = temporary.isEmpty()
                    ? layout
                    : temporary.stream().reduce(layout.placedAs(shards.now()), LocalLayout::and);
            this.leads = !placement.isFixed() && id % shards.now().members() == exchange.self();
            this.id = id;
            this.plan = plan;
            this.threads = plan.limits().coversOthers()
                    ? pool.newSharedAccount()
                    : plan.limits().isInteractive() ? pool.newInteractiveAccount() : pool.newBatchAccount();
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
                        filters = newFilters();
                        return run(first, List.of(), List.of());
                    })
                    .whenComplete((result, failure) -> {
                        shards.clear();
                        filters = null;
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
        int[] survivors(int shard, AtomCopy rows) {
            Map<AtomCopy, byte[]> kept = survivors.get(shard);
            if (kept == null) {
                throw new NoSuchElementException("Reduction %d has not left shard %d here".formatted(id, shard));
            }
            return RowSetCodec.decode(kept.getOrDefault(rows, new byte[0]));
        }

        private List<RelationFilter> newFilters() {
            // The shared cache would keep a temporary table's shards after its query has ended.
            var ownPredicates = newPredicates(workingBytes / TEMPORARY_FACT_SHARES, layout);
            int lasting = layout.spec().tables().size();
            return plan.atoms().stream()
                    .map(atom -> new RelationFilter(atom, atom.table() < lasting ? predicates : ownPredicates))
                    .toList();
        }

        private ShardReduction open(int shard) {
            Map<AtomCopy, byte[]> cover = coverIn(shard);
            return new ShardReduction(
                    plan, tables, facts, shard, filters, rows -> covered(cover, rows), this::stopIfReleased);
        }

        /** Null if it has no covering query. */
        private Map<AtomCopy, byte[]> coverIn(int shard) {
            if (plan.cover() == null) {
                return null;
            }
            long cover = plan.cover().reduction();
            return covers.survivors(cover, shard)
                    .orElseThrow(() -> new NoSuchElementException("Reduction %d has been released".formatted(cover)));
        }

        private int[] covered(Map<AtomCopy, byte[]> cover, AtomCopy rows) {
            int atom = cover == null ? -1 : plan.cover().atoms()[rows.atom()];
            byte[] theirs = atom < 0 ? null : cover.get(new AtomCopy(atom, rows.copy()));
            return theirs == null ? null : RowSetCodec.decode(theirs);
        }

        private CompletableFuture<ReductionResult> run(
                List<ShardOperation> pass, List<ShardOperation> before, List<byte[]> messages) {
            var step = new PeerExchange.Step(id, steps++);
            var handover = shards.areMoving() ? new PeerExchange.Step(id, steps++) : null;
            var own = new PassCounts();
            var inbox = new TwinInbox(messages, shards.places());
            // The loans cover what is sent. A thread that waited for a slow link would hold up other reductions.
            var outbox = new TwinOutbox(
                    layout.assignment().members(), (part, member) -> exchange.postAtOnce(member, step, part));
            return awaitMemory(pass)
                    .thenCompose(any -> forEachShard(own, place -> {
                        PassCounts counts = tables.reading(() ->
                                shards.at(place).run(pass, before, inbox.sectionsFor(place), shards.next(), outbox));
                        shards.handOverIfLeaving(place, (part, member) -> exchange.postAtOnce(member, handover, part));
                        return counts;
                    }))
                    .thenCompose(any -> {
                        outbox.flush();
                        own.cpuNanos = threads.servedNanos();
                        own.networkBytes = exchange.sentBytes(id);
                        BitSet best = advised;
                        own.atDeputies = leads && !shards.willBeAt(best) ? best : null;
                        var handedOver = handover == null
                                ? CompletableFuture.completedFuture(List.<byte[]>of())
                                : exchange.finish(handover).thenApply(PeerExchange.Delivery::parts);
                        return exchange.finish(
                                        step,
                                        own.encode(),
                                        some -> PassCounts.sum(some).encode())
                                .thenCompose(delivery ->
                                        handedOver.thenCompose(states -> next(pass, own, delivery, states)));
                    });
        }

        private CompletableFuture<Void> forEachShard(PassCounts sum, IntFunction<PassCounts> work) {
            waitingShards.set(shards.places());
            return threads.forEach(
                    shards.places(),
                    place -> watcher.run(() -> isReleased, () -> {
                        long start = System.nanoTime();
                        PassCounts counts = work.apply(place);
                        long nanos = System.nanoTime() - start;
                        waitingShards.decrementAndGet();
                        synchronized (sum) {
                            sum.add(counts);
                            sum.busyNanos += nanos;
                        }
                    }));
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

        private CompletableFuture<ReductionResult> next(
                List<ShardOperation> done, PassCounts own, PeerExchange.Delivery delivery, List<byte[]> handedOver) {
            var all = PassCounts.sum(List.of(delivery.counts()));
            nanosPerShard = all.busyNanos / layout.spec().shards();
            busyNanos.add(own.busyNanos);
            usualNanos.add(nanosPerShard * shards.places());
            shards.advance(handedOver, all.atDeputies);
            filterBytes += all.filterBytes;
            List<ShardOperation> pass = planner.next(all);
            // The rows of one copy may yet reach another, so each is counted in full.
            planner.maskedCopies().ifPresent(loans::shrinkMasksTo);
            if (!pass.isEmpty()) {
                forecast.update(done, all);
                return awaitRoomForRows(pass).thenCompose(any -> run(pass, done, delivery.parts()));
            }
            hasSettled = true;
            long closingBytes = CLOSING_TRIPS * exchange.treeBytes(delivery.counts().length);
            return keepSurvivors(all.networkBytes + closingBytes, all.cpuNanos);
        }

        private CompletableFuture<ReductionResult> keepSurvivors(long networkBytes, long cpuNanos) {
            return threads.forEach(shards.places(), this::keepSurvivors)
                    .thenCompose(
                            kept -> plan.limits().coversOthers() ? backUp() : CompletableFuture.completedFuture(0L))
                    .thenApply(backupBytes -> planner.result(filterBytes, networkBytes + backupBytes, cpuNanos));
        }

        /** An atom that is empty is known to be so in every copy. */
        private void keepSurvivors(int place) {
            Map<AtomCopy, byte[]> kept = new HashMap<>();
            for (int atom = 0; atom < plan.atoms().size(); atom++) {
                for (int copy = 0; planner.isEmpty(atom) && copy < LayoutSpec.MOST_COPIES; copy++) {
                    kept.put(new AtomCopy(atom, copy), new byte[0]);
                }
            }
            kept.putAll(shards.at(place).survivors(planner::isWanted));
            survivors.put(shards.numberAt(place), kept);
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
