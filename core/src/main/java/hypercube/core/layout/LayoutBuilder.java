package hypercube.core.layout;

import hypercube.core.exchange.ByteReader;
import hypercube.core.exchange.ByteWriter;
import hypercube.core.exchange.MemoryQueue;
import hypercube.core.exchange.PeerExchange;
import hypercube.core.exchange.PriorityThreadPool;
import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.RadixSorter;
import hypercube.core.tile.TileBlock;
import hypercube.core.tile.TileBlockReader;
import hypercube.core.tile.TileBlockWriter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Builds one member's part of a layout, together with the other members.
 *
 * <p>Scanned rows are sent to the shards of a table's first copy, which sort and pack them. Those then send their rows on
 * to the shards of the other copies, to one copy at a time. A shard takes its blocks in the order of their origin, and not
 * of their arrival, so the result is the same whoever scanned which split.
 *
 * <p>All that grows with a table is in the {@link LayoutStorage}. Beside that, threads hold unpacked shards, as
 * many as fit the host's workspace. A shard that alone is larger fails the building.
 */
public final class LayoutBuilder {
    /** What sorting takes for a row, beside the row itself. */
    public static final int SORT_BYTES = 48;

    private static final int BLOCK_ROWS = 1 << 16;

    /** What the builder needs from the engine that it runs in. Any thread may call it. */
    public interface Host {
        /** The table's splits that this member is to scan. */
        int[] splits(int table);

        /** Gives the same chunks every time. */
        void scan(int table, int split, Consumer<ColumnarRows> chunks);

        /** Each row's key in that copy, as the join's own word for it. The result is not changed. */
        long[] keys(int table, int copy, ColumnarRows rows);

        /** For the shards that are being built, by all the builders of this process. */
        MemoryQueue workspace();
    }

    /** A block of rows for a shard. It is the {@code sequence}-th from a split, or from a shard of the first copy. */
    private record Parcel(int shard, int origin, long sequence, TileBlock block) {}

    private final long operation;
    private final LayoutSpec spec;
    private final ShardAssignment assignment;
    private final PeerExchange exchange;
    private final PriorityThreadPool.Account threads;
    private final LayoutStorage storage;
    private final Host host;
    private final CompletableFuture<LocalLayout> outcome = new CompletableFuture<>();
    private final KeyedShard[][][] shards;

    /**
     * @param operation names its steps in the exchange. It is negative, since reductions have the positive numbers
     * @param storage is the caller's to close, whether the building fails or the layout is done with
     */
    public LayoutBuilder(
            long operation,
            LayoutSpec spec,
            ShardAssignment assignment,
            PeerExchange exchange,
            PriorityThreadPool pool,
            LayoutStorage storage,
            Host host) {
        this.operation = operation;
        this.spec = spec;
        this.assignment = assignment;
        this.exchange = exchange;
        this.threads = pool.newAccount();
        this.storage = storage;
        this.host = host;
        this.shards = spec.tables().stream()
                .map(table -> new KeyedShard[table.copies()][assignment.count(exchange.self())])
                .toArray(KeyedShard[][][]::new);
    }

    /** What a row takes while its shard is built, without its strings. */
    public static long rowBytes(int columns) {
        return SORT_BYTES + (long) Long.BYTES * columns;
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
                .thenRun(() ->
                        outcome.complete(new LocalLayout(spec, assignment, exchange.self(), List.of(storage), shards)));
        return outcome.copy();
    }

    /** Fails the building here, unless it has ended. */
    public void stop(Throwable cause) {
        if (outcome.completeExceptionally(cause)) {
            exchange.abandon(operation, cause);
        }
    }

    /** What this member has sent to others, or relayed. */
    public long networkBytes() {
        return exchange.sentBytes(operation);
    }

    private CompletableFuture<Void> build(int table) {
        int[] splits = host.splits(table);
        var built = CompletableFuture.<Void>completedFuture(null);
        for (int copy = 0; copy < shards[table].length; copy++) {
            int next = copy;
            List<ParcelBuffer> arrived = receive(table, copy);
            built = built.thenCompose(before -> next == 0
                            ? threads.forEach(splits.length, index -> scan(table, splits[index]))
                            : threads.forEach(
                                    arrived.size(), place -> storage.use(() -> sendTwins(table, next, place))))
                    .thenCompose(sent -> exchange.finish(step(table, next)))
                    .thenCompose(delivery -> threads.forEach(
                            arrived.size(),
                            place -> shards[table][next][place] =
                                    storage.using(() -> buildInWorkspace(table, next, place, arrived.get(place)))));
        }
        return built;
    }

    /** By place. They fill from now on, since other members may be a copy ahead of this one. */
    private List<ParcelBuffer> receive(int table, int copy) {
        var arrived = Stream.generate(() -> new ParcelBuffer(storage))
                .limit(shards[table][copy].length)
                .toList();
        exchange.divert(step(table, copy), part -> {
            int place = assignment.place(new ByteReader(part).smallNumber());
            try {
                var header = open(part).block().header();
                long bytes = header.rows() * rowBytes(spec.tables().get(table).columns()) + header.heapBytes();
                arrived.get(place).buildingBytes.addAndGet(bytes);
                storage.use(() -> arrived.get(place).add(part));
            } catch (RuntimeException failure) {
                stop(failure);
            }
        });
        return arrived;
    }

    private void scan(int table, int split) {
        long[] chunks = {0};
        var sender = new Sender(table, 0, split);
        host.scan(table, split, rows -> {
            long chunk = chunks[0]++;
            IntUnaryOperator inTurn = row -> (int) ((split + chunk + row) % spec.shards());
            var distribution = new Distribution(host.keys(table, 0, rows), row -> row, inTurn);
            for (int shard = 0, from = 0; shard < spec.shards(); from += distribution.counts[shard++]) {
                sender.send(shard, rows, distribution.positions, from, from + distribution.counts[shard]);
            }
        });
    }

    /** From a shard of the first copy. */
    private void sendTwins(int table, int copy, int place) {
        KeyedShard source = shards[table][0][place];
        int origin = assignment.shard(exchange.self(), place);
        var sender = new Sender(table, copy, origin);
        int[] inOrder = IntStream.range(0, Math.min(BLOCK_ROWS, source.size())).toArray();
        // Each shard begins with another, so that they do not all turn to the same member at once.
        for (int turn = 0; turn < spec.shards(); turn++) {
            int shard = (origin + turn) % spec.shards();
            int[] twins = source.twins().get(copy).rowsSharedWith(shard);
            for (int from = 0; from < twins.length; from += BLOCK_ROWS) {
                int count = Math.min(BLOCK_ROWS, twins.length - from);
                sender.send(shard, source.gather(allColumns(table), twins, from, count), inOrder, 0, count);
            }
        }
    }

    /** It waits only for threads that are building shards, and those wait for nothing. */
    private KeyedShard buildInWorkspace(int table, int copy, int place, ParcelBuffer arrived) {
        long bytes = arrived.buildingBytes.get();
        if (bytes > host.workspace().capacityBytes()) {
            throw new IllegalStateException("A shard would take %,d bytes to build, and an executor can spare %,d"
                    .formatted(bytes, host.workspace().capacityBytes()));
        }
        try (var loan = host.workspace().borrow(bytes)) {
            loan.granted().join();
            return buildShard(table, copy, place, arrived);
        }
    }

    private KeyedShard buildShard(int table, int copy, int place, ParcelBuffer arrived) {
        stopIfBroken();
        int[] rowsByOrigin = new int[spec.shards()];
        ColumnarRows rows = unpack(table, arrived, parcel -> {
            if (copy > 0) {
                rowsByOrigin[parcel.origin()] += parcel.block().header().rows();
            }
        });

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
                var distribution = new Distribution(host.keys(table, other, rows), at -> order[at], at -> shard);
                twins.put(other, new TwinIndex(distribution.counts, distribution.positions));
            }
        } else {
            int[] positions = new int[order.length];
            for (int position = 0; position < order.length; position++) {
                positions[order[position]] = position;
            }
            twins.put(0, new TwinIndex(rowsByOrigin, positions));
        }
        List<PackedColumn> columns =
                Stream.of(rows.columns()).map(new ColumnEncoder(order)::encode).toList();
        OrderLags lags = copy == 0 ? OrderLags.of(rows, orderColumn) : OrderLags.NONE;
        var built = new KeyedShard(rows.size(), columns, groups, Map.copyOf(twins), lags);
        storage.keep(built.arrays());
        return built;
    }

    private ColumnarRows unpack(int table, ParcelBuffer arrived, Consumer<Parcel> count) {
        List<Parcel> parcels = arrived.drain().stream()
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

        /** The rows' positions in that order, shard after shard. */
        final int[] positions;

        /**
         * @param rowAt the row at each position
         * @param ofHeavy the shard for a heavy key's row, by its position
         */
        Distribution(long[] keys, IntUnaryOperator rowAt, IntUnaryOperator ofHeavy) {
            int[] targets = new int[keys.length];
            for (int position = 0; position < keys.length; position++) {
                long key = keys[rowAt.applyAsInt(position)];
                targets[position] = spec.heavyIndex(key) >= 0 ? ofHeavy.applyAsInt(position) : spec.shardOf(key);
                counts[targets[position]]++;
            }
            int[] next = new int[counts.length];
            Arrays.setAll(next, shard -> shard == 0 ? 0 : next[shard - 1] + counts[shard - 1]);
            positions = new int[keys.length];
            for (int position = 0; position < keys.length; position++) {
                positions[next[targets[position]]++] = position;
            }
        }
    }

    /** Makes and posts the parcels of one origin. */
    private final class Sender {
        private final TileBlockWriter blocks = new TileBlockWriter();
        private final ByteWriter part = new ByteWriter();
        private final int[] columns;
        private final PeerExchange.Step step;
        private final int origin;
        private long[] noMasks = {};
        private long sequence;

        Sender(int table, int copy, int origin) {
            this.columns = allColumns(table);
            this.step = step(table, copy);
            this.origin = origin;
        }

        /** Sends the rows {@code picks[from..end)}. */
        void send(int shard, ColumnarRows rows, int[] picks, int from, int end) {
            stopIfBroken();
            noMasks = noMasks.length < end ? new long[picks.length] : noMasks;
            int owner = assignment.owner(shard);
            for (int to; from < end; from = to) {
                to = Math.min(end, from + BLOCK_ROWS);
                part.clear().number(shard).number(origin).number(sequence++);
                part.append(blocks.write(shard, rows, columns, picks, noMasks, from, to));
                exchange.post(owner, step, part.toArray());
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
