package hypercube.core.reduce;

import hypercube.core.exchange.PeerExchange;
import hypercube.core.exchange.PriorityThreadPool;
import hypercube.core.exchange.RelayGrid;
import hypercube.core.exchange.Urgency;
import hypercube.core.layout.KeySelection;
import hypercube.core.layout.LayoutBuilder;
import hypercube.core.layout.LayoutSpec;
import hypercube.core.layout.LayoutStorage;
import hypercube.core.layout.ShardAssignment;
import hypercube.core.query.InequalityBound;
import hypercube.core.query.Measure;
import hypercube.core.reduce.ReductionPlan.Link;
import hypercube.core.reduce.ReductionPlan.Relation;
import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.RangeFilter;
import hypercube.core.tile.WordColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Lays out a small random graph and reduces some rings over it, only so that the JVM compiles that code.
 *
 * <p>Until HotSpot has optimised a loop, every thread in it updates the same profiling counters, and many threads are then
 * slower than one. It goes back to that state whenever a branch is taken for the first time. A few threads that have taken
 * the usual branches beforehand spare the first real layout and its first reductions most of this.
 */
public final class ReducerWarmUp implements LayoutBuilder.Host, PeerExchange.Host {
    private static final int SHARDS = 4;
    private static final int SPLITS = 4;
    private static final int SPLIT_ROWS = 40_000;
    private static final int ROWS = SPLITS * SPLIT_ROWS;
    private static final int VERTICES = ROWS / 16;
    private static final int WEIGHTS = 1 << 16;

    /** The columns of an edge. The first two are the keys of the two copies. */
    private static final int FROM = 0, TO = 1, ORDER = 2, WEIGHT = 3;

    private static final int[] COLUMNS = {FROM, TO, ORDER, WEIGHT};

    private final PeerExchange exchange = new PeerExchange(0, RelayGrid.of(1), this);
    private final LayoutStorage storage;
    private final PriorityThreadPool pool;

    /** @param storage holds about ten megabytes until the warm-up ends, and is then closed */
    public ReducerWarmUp(LayoutStorage storage, PriorityThreadPool pool) {
        this.storage = storage;
        this.pool = pool;
    }

    /** Gives the number of rows that the reductions have left. */
    public CompletableFuture<Long> start() {
        var spec = new LayoutSpec(SHARDS, List.of(new LayoutSpec.Table(COLUMNS.length, 2, ORDER)), new long[0]);
        return new LayoutBuilder(-1, spec, new ShardAssignment(SHARDS, 1), exchange, pool, storage, this)
                .build()
                .thenCompose(layout -> reduceRings(new SemiJoinReducer(layout, Long.MAX_VALUE, exchange, pool)))
                .whenComplete((rows, failure) -> storage.close());
    }

    /** Has it end soon, since the real work has come. */
    public void stop() {
        exchange.close(new CancellationException("The warm-up has been stopped"));
    }

    @Override
    public int[] splits(int table) {
        return IntStream.range(0, SPLITS).toArray();
    }

    @Override
    public void scan(int table, int split, Consumer<ColumnarRows> chunks) {
        var random = new SplittableRandom(split);
        LongSupplier skewedVertex = () -> (long) (VERTICES * Math.pow(random.nextDouble(), 3)) * 31;
        chunks.accept(new ColumnarRows(SPLIT_ROWS, new WordColumn[] {
            column(skewedVertex),
            column(skewedVertex),
            column(() -> 1000L * random.nextInt(1 << 24)),
            column(() -> random.nextInt(WEIGHTS))
        }));
    }

    @Override
    public long[] keys(int table, int copy, ColumnarRows rows) {
        return rows.words(copy);
    }

    @Override
    public CompletableFuture<?> send(int peer, byte[] message) {
        throw new IllegalStateException("The warm-up has no peer");
    }

    @Override
    public void hear(byte[] notice) {}

    /** Dense and sparse ones, with and without a second bound, and one that starts from another's survivors. */
    private CompletableFuture<Long> reduceRings(SemiJoinReducer reducer) {
        var covered = new ReductionPlan.Cover(1, new int[] {0, 1, 2});
        var plans = List.of(
                ring(3, 0, true, true),
                ring(4, WEIGHTS - 16, false, false),
                ring(4, WEIGHTS / 2, true, false),
                ring(3, WEIGHTS / 4 * 3, false, false),
                ring(3, WEIGHTS / 8, true, false).startingFrom(covered));
        var rows = CompletableFuture.completedFuture(0L);
        for (int index = 0; index < plans.size(); index++) {
            long id = index + 1;
            var own = reducer.reduce(id, plans.get(index), List.of(), Urgency.BATCH)
                    .thenApply(result -> read(reducer, id));
            rows = rows.thenCombine(own, Long::sum);
        }
        return rows;
    }

    private static long read(SemiJoinReducer reducer, long id) {
        long[] rows = {0};
        for (int shard = 0; shard < SHARDS; shard++) {
            reducer.survivors(id, 0, shard, KeySelection.ALL, COLUMNS)
                    .forEachRemaining(chunk -> rows[0] += chunk.size());
        }
        return rows[0];
    }

    /** Each edge comes after the one before it in their order, and perhaps has nearly its weight. */
    private static ReductionPlan ring(int edges, long leastFirstWeight, boolean keepsWeight, boolean coversOthers) {
        List<Relation> atoms = new ArrayList<>();
        List<Link> links = new ArrayList<>();
        List<InequalityBound> bounds = new ArrayList<>();
        for (int edge = 0; edge < edges; edge++) {
            var filter = edge == 0 ? new RangeFilter(WEIGHT, leastFirstWeight, WEIGHTS) : RangeFilter.notNull(ORDER);
            atoms.add(new Relation(0, ROWS, List.of(filter), List.of(), Relation.ANY_COPY));
            links.add(Link.of(List.of(new AtomCopy(edge, TO), new AtomCopy((edge + 1) % edges, FROM))));
            if (edge > 0) {
                bounds.add(InequalityBound.below(measure(edge - 1, ORDER), measure(edge, ORDER)));
            }
            if (edge > 0 && keepsWeight) {
                bounds.add(new InequalityBound(measure(edge, WEIGHT), measure(edge - 1, WEIGHT), 1, 0, 0));
                bounds.add(new InequalityBound(measure(edge - 1, WEIGHT), measure(edge, WEIGHT), 1.1, 0, 0));
            }
        }
        var limits = new ReductionPlan.Limits(ROWS / 1000, ROWS / 100, Long.MAX_VALUE, coversOthers);
        return new ReductionPlan(atoms, links, List.of(), bounds, null, limits);
    }

    private static Measure measure(int edge, int column) {
        return new Measure("column " + column, edge, column, false, false);
    }

    private static WordColumn column(LongSupplier words) {
        return new WordColumn(LongStream.generate(words).limit(SPLIT_ROWS).toArray(), null, null);
    }
}
