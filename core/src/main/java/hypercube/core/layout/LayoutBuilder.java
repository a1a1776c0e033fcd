package hypercube.core.layout;

import hypercube.core.exchange.ByteReader;
import hypercube.core.exchange.ByteWriter;
import hypercube.core.exchange.PeerExchange;
import hypercube.core.exchange.PriorityThreadPool;
import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.TileBlock;
import hypercube.core.tile.TileBlockReader;
import hypercube.core.tile.TileBlockWriter;
import hypercube.core.tile.WordColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Builds one member's part of a layout, together with the other members.
 *
 * <p>Scanned rows are sent to the shards of a table's first copy. Each of those sorts its rows, and sends them on to the
 * shards of the other copies. A shard takes its blocks in the order of their origin, and not of their arrival, so the
 * result is the same whoever scanned which split.
 */
public final class LayoutBuilder {
    private static final int BLOCK_ROWS = 1 << 16;

    /** What the builder needs from the engine that it runs in. Any thread may call it. */
    public interface Host {
        /** The table's splits that this member is to scan. */
        int[] splits(int table);

        /** Gives the same chunks every time. */
        void scan(int table, int split, Consumer<ColumnarRows> chunks);

        /** Each row's key in that copy, as the join's own word for it. The result is not changed. */
        long[] keys(int table, int copy, ColumnarRows rows);
    }

    /** A block of rows for a shard. It is the {@code sequence}-th from a split, or from a shard of the first copy. */
    private record Parcel(int shard, int origin, long sequence, TileBlock block) {}

    private final long operation;
    private final LayoutSpec spec;
    private final ShardAssignment assignment;
    private final PeerExchange exchange;
    private final PriorityThreadPool.Account threads;
    private final Host host;
    private final CompletableFuture<LocalLayout> outcome = new CompletableFuture<>();
    private final KeyedShard[][][] shards;
    private final AtomicLong networkBytes = new AtomicLong();

    /** @param operation names its steps in the exchange. It is negative, since reductions have the positive numbers */
    public LayoutBuilder(
            long operation,
            LayoutSpec spec,
            ShardAssignment assignment,
            PeerExchange exchange,
            PriorityThreadPool pool,
            Host host) {
        this.operation = operation;
        this.spec = spec;
        this.assignment = assignment;
        this.exchange = exchange;
        this.threads = pool.newAccount();
        this.host = host;
        this.shards = spec.tables().stream()
                .map(table -> new KeyedShard[table.copies()][assignment.count(exchange.self())])
                .toArray(KeyedShard[][][]::new);
    }

    /** If it fails on one member, the others wait until they are stopped or the exchange is closed. */
    public CompletableFuture<LocalLayout> build() {
        var tables = IntStream.range(0, shards.length)
                .mapToObj(table -> build(table).whenComplete((built, failure) -> {
                    if (failure != null) {
                        stop(failure);
                    }
                }))
                .toArray(CompletableFuture[]::new);
        CompletableFuture.allOf(tables)
                .thenRun(() -> outcome.complete(new LocalLayout(spec, assignment, exchange.self(), shards)));
        return outcome.copy();
    }

    /** Fails the building here, unless it has ended. */
    public void stop(Throwable cause) {
        if (outcome.completeExceptionally(cause)) {
            exchange.abandon(operation, cause);
        }
    }

    /** What this member has sent to others. */
    public long networkBytes() {
        return networkBytes.get();
    }

    private CompletableFuture<Void> build(int table) {
        int[] splits = host.splits(table);
        var built = threads.forEach(splits.length, index -> scan(table, splits[index]));
        for (int copy = 0; copy < shards[table].length; copy++) {
            int next = copy;
            built = built.thenCompose(sent -> buildCopy(table, next));
        }
        return built;
    }

    private void scan(int table, int split) {
        long[] chunks = {0};
        host.scan(table, split, rows -> {
            long chunk = chunks[0]++;
            int[] order = IntStream.range(0, rows.size()).toArray();
            IntUnaryOperator inTurn = position -> (int) ((split + chunk + position) % spec.shards());
            new Distribution(host.keys(table, 0, rows), order, inTurn).send(table, 0, rows, split, chunk << 32);
        });
    }

    private CompletableFuture<Void> buildCopy(int table, int copy) {
        return exchange.finish(step(table, copy), new byte[0]).thenCompose(delivery -> {
            List<List<byte[]>> byPlace = Stream.<List<byte[]>>generate(ArrayList::new)
                    .limit(shards[table][copy].length)
                    .toList();
            delivery.parts()
                    .forEach(part -> byPlace.get(assignment.place(new ByteReader(part).smallNumber()))
                            .add(part));
            delivery.parts().clear();
            return threads.forEach(
                    byPlace.size(),
                    place -> shards[table][copy][place] = buildShard(table, copy, place, byPlace.get(place)));
        });
    }

    /** Empties {@code parts}, so that their memory is free for the next shard. */
    private KeyedShard buildShard(int table, int copy, int place, List<byte[]> parts) {
        stopIfBroken();
        int[] rowsByOrigin = new int[spec.shards()];
        ColumnarRows rows = unpack(
                table,
                parts,
                copy == 0
                        ? parcel -> {}
                        : parcel -> {
                            rowsByOrigin[parcel.origin()] +=
                                    parcel.block().header().rows();
                        });
        parts.clear();

        var sorter = new RadixSorter(rows.size());
        int orderColumn = spec.tables().get(table).orderColumn();
        if (orderColumn >= 0) {
            sorter.sortBy(rows.words(orderColumn), rows.columns()[orderColumn].nulls());
        }
        sorter.sortBy(host.keys(table, copy, rows), null);
        int[] order = sorter.order();
        var groups = new KeyGroups(sorter.words(), order, spec);

        Map<Integer, TwinIndex> twins = new HashMap<>();
        if (copy == 0) {
            int shard = assignment.shard(exchange.self(), place);
            for (int other = 1; other < shards[table].length; other++) {
                var distribution = new Distribution(host.keys(table, other, rows), order, position -> shard);
                distribution.send(table, other, rows, shard, 0);
                twins.put(other, new TwinIndex(distribution.counts, distribution.positions));
            }
        } else {
            int[] positions = new int[order.length];
            for (int position = 0; position < order.length; position++) {
                positions[order[position]] = position;
            }
            twins.put(0, new TwinIndex(rowsByOrigin, positions));
        }
        List<PackedColumn> columns = Stream.of(rows.columns())
                .map((WordColumn column) -> PackedColumn.of(column, order))
                .toList();
        return new KeyedShard(rows.size(), columns, groups, Map.copyOf(twins));
    }

    private ColumnarRows unpack(int table, List<byte[]> parts, Consumer<Parcel> count) {
        List<Parcel> parcels = parts.stream()
                .map(LayoutBuilder::open)
                .sorted(Comparator.comparingInt(Parcel::origin).thenComparingLong(Parcel::sequence))
                .toList();
        parcels.forEach(count);
        return TileBlockReader.read(parcels.stream().map(Parcel::block).toList(), allColumns(table), 0);
    }

    private static Parcel open(byte[] part) {
        var in = new ByteReader(part);
        int shard = in.smallNumber();
        int origin = in.smallNumber();
        long sequence = in.number();
        return new Parcel(shard, origin, sequence, TileBlock.of(part, in.position()));
    }

    /** Some rows, dealt out to the shards of a copy by a counting sort that keeps their order. */
    private final class Distribution {
        final int[] counts = new int[spec.shards()];

        /** Positions in {@code order}, shard after shard. */
        final int[] positions;

        private final int[] order;

        /** @param ofHeavy the shard for a heavy key's row, by its position */
        Distribution(long[] keys, int[] order, IntUnaryOperator ofHeavy) {
            this.order = order;
            int[] targets = new int[order.length];
            for (int position = 0; position < order.length; position++) {
                long key = keys[order[position]];
                targets[position] = spec.heavyIndex(key) >= 0 ? ofHeavy.applyAsInt(position) : spec.shardOf(key);
                counts[targets[position]]++;
            }
            int[] next = new int[counts.length];
            Arrays.setAll(next, shard -> shard == 0 ? 0 : next[shard - 1] + counts[shard - 1]);
            positions = new int[order.length];
            for (int position = 0; position < order.length; position++) {
                positions[next[targets[position]]++] = position;
            }
        }

        void send(int table, int copy, ColumnarRows rows, int origin, long sequence) {
            int[] picks = new int[positions.length];
            Arrays.setAll(picks, index -> order[positions[index]]);
            long[] noMasks = new long[picks.length];
            var blocks = new TileBlockWriter();
            var part = new ByteWriter();
            for (int shard = 0, from = 0; shard < counts.length; shard++) {
                stopIfBroken();
                for (int end = from + counts[shard], to; from < end; from = to) {
                    to = Math.min(end, from + BLOCK_ROWS);
                    part.clear().number(shard).number(origin).number(sequence + from);
                    part.append(blocks.write(shard, rows, allColumns(table), picks, noMasks, from, to));
                    int owner = assignment.owner(shard);
                    networkBytes.addAndGet(owner == exchange.self() ? 0 : part.length());
                    exchange.post(owner, step(table, copy), part.toArray());
                }
            }
        }
    }

    private PeerExchange.Step step(int table, int copy) {
        return new PeerExchange.Step(operation, copy * shards.length + table);
    }

    private int[] allColumns(int table) {
        return IntStream.range(0, spec.tables().get(table).columns()).toArray();
    }

    private void stopIfBroken() {
        if (outcome.isDone() || exchange.isBroken()) {
            throw new CancellationException("The layout has been given up");
        }
    }
}
