package hypercube.core.layout;

import hypercube.core.exchange.MemoryQueue;
import hypercube.core.exchange.PeerExchange;
import hypercube.core.exchange.PriorityThreadPool;
import hypercube.core.tile.ColumnarRows;
import java.io.ByteArrayInputStream;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Builds one member's part of a layout, together with the other members.
 *
 * <p>Scanned rows are sent to the shards of a table's first copy, which sort and pack them. Those then send their rows on
 * to the shards of the other copies, to one copy at a time. A shard takes its blocks in the order of their origin, and not
 * of their arrival, so the result is the same whoever scanned which split.
 *
 * <p>Where there is no room for a whole copy's rows to wait for their shards, each copy is built in several <i>waves</i>. A
 * wave reads all the rows, and sends only those for its part of every member's shards. The shards come out the same.
 *
 * <p>It can also take over the shards of an earlier generation, which stay where they are or are shipped whole. If some are
 * missing, every split is scanned again, but only the rows of those are sent.
 *
 * <p>A table that an earlier layout has in another version is merged. Only its added files are scanned, and each shard drops
 * the rows of the removed ones by itself ({@link ShardMerger}).
 *
 * <p>All that grows with a table is in the {@link LayoutStorage}. Beside that, threads hold unpacked shards, as
 * many as fit the host's workspace. A shard that alone is larger fails the building.
 */
public final class LayoutBuilder {
    /** What sorting takes for a row, beside the row itself. */
    public static final int SORT_BYTES = 48;

    /** What the builder needs from the engine that it runs in. Any thread may call it. */
    public interface Host {
        /** The table's splits that this member is to scan. */
        int[] splits(int table);

        /** Gives the same chunks every time. */
        void scan(int table, int split, Consumer<ColumnarRows> chunks);

        /** Each row's key in that copy, as the join's own word for it. The result is not changed. */
        long[] keys(int table, int copy, ColumnarRows rows);

        /** Whether {@link #keys} needs the column. Its rows may lack the others. */
        default boolean keyReads(int table, int copy, int column) {
            return true;
        }

        /** For the shards that are being built, by all the builders of this process. */
        MemoryQueue workspace();
    }

    private final long operation;
    private final LayoutSpec spec;
    private final ShardAssignment assignment;
    private final PeerExchange exchange;
    private final PriorityThreadPool pool;
    private final PriorityThreadPool.Account threads;
    private final LayoutStorage storage;
    private final Host host;
    private final CompletableFuture<LocalLayout> outcome = new CompletableFuture<>();
    private final KeyedShard[][][] shards;

    /** By table, copy and place, like the shards. */
    private final LayoutStorage[][][] parts;

    private record Merge(CarriedTable earlier, int[] fileNumbers) {}

    /** The building of some shards of one copy, which is one step in the exchange. */
    private record Wave(int table, int copy, int number) {}

    /** By table. */
    private final Map<Integer, Merge> merges = new HashMap<>();

    /** The tables that need no building. */
    private final BitSet carried = new BitSet();

    /** By table, the shards that are not sent, since their owners have them or get them whole. */
    private final BitSet[] existing;

    private boolean isRepair;
    private int waves = 1;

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
        this.pool = pool;
        this.parts = spec.tables().stream()
                .map(table -> new LayoutStorage[table.copies()][assignment.count(exchange.self())])
                .toArray(LayoutStorage[][][]::new);
        this.threads = pool.newAccount();
        this.storage = storage;
        this.host = host;
        this.existing = Stream.generate(BitSet::new).limit(spec.tables().size()).toArray(BitSet[]::new);
        this.shards = spec.tables().stream()
                .map(table -> new KeyedShard[table.copies()][assignment.count(exchange.self())])
                .toArray(KeyedShard[][][]::new);
    }

    /** What a row takes while its shard is built, without its strings. */
    public static long rowBytes(int columns) {
        return SORT_BYTES + (long) Long.BYTES * columns;
    }

    /** The size of a host's workspace, beside a pool of so many bytes that its engine manages. */
    public static long workspaceBytes(long managedBytes) {
        return managedBytes / 3;
    }

    /**
     * Takes a table as it is. Every member must do this for the same tables, before it builds.
     *
     * @param missing the shards that their owners lack, and that are to be built
     */
    public void carry(int table, CarriedTable earlier, BitSet missing) {
        carried.set(table, missing.isEmpty());
        existing[table].set(0, spec.shards());
        existing[table].andNot(missing);
        shards[table] = earlier.shards;
        parts[table] = earlier.parts;
    }

    /**
     * Likewise, but the table has changed. The host's splits are those of the added files, and nothing may be inherited.
     *
     * @param fileNumbers by the earlier number of each file, its number now or -1. The files that are left keep their order
     */
    public void merge(int table, CarriedTable earlier, int[] fileNumbers) {
        merges.put(table, new Merge(earlier, fileNumbers));
    }

    /** Builds all but the merged tables in so many waves. Every member must be told the same, before it builds. */
    public LayoutBuilder inWaves(int count) {
        waves = count;
        return this;
    }

    /** If it fails on one member, the others wait until they are stopped or the exchange is closed. */
    public CompletableFuture<LocalLayout> build() {
        return build(Optional.empty(), new BitSet(), new BitSet());
    }

    /**
     * As {@link #build()}, for all but the shards that members have from an earlier generation.
     *
     * @param earlier this member's part in that generation, if it had one
     * @param kept the shards that stay with their owners. Like the next, it is the same for all members
     * @param shipped those that a member has, and another is to get
     */
    public CompletableFuture<LocalLayout> build(Optional<LocalLayout> earlier, BitSet kept, BitSet shipped) {
        isRepair = !kept.isEmpty() || !shipped.isEmpty();
        int[] wanted = IntStream.range(0, shards.length)
                .filter(table -> !carried.get(table))
                .toArray();
        for (int table : wanted) {
            existing[table].or(kept);
            existing[table].or(shipped);
            for (int copy = 0; copy < parts[table].length; copy++) {
                for (int place = 0; place < parts[table][copy].length; place++) {
                    if (kept.get(assignment.shard(exchange.self(), place))) {
                        parts[table][copy][place] = inherit(earlier.orElseThrow(), table, copy, place);
                    } else if (parts[table][copy][place] == null) {
                        parts[table][copy][place] = storage.newPart();
                    }
                }
            }
        }
        var tables = IntStream.of(wanted)
                .mapToObj(table -> build(table, earlier, shipped).whenComplete((built, failure) -> {
                    if (failure != null) {
                        stop(failure);
                    }
                }))
                .toArray(CompletableFuture[]::new);
        CompletableFuture.allOf(tables)
                .thenRun(() -> outcome.complete(
                        new LocalLayout(spec, assignment, exchange.self(), List.of(storage), shards, parts)));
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

    private LayoutStorage inherit(LocalLayout earlier, int table, int copy, int place) {
        int shard = assignment.shard(exchange.self(), place);
        LayoutStorage part = earlier.shareWith(storage, table, copy, shard);
        shards[table][copy][place] =
                earlier.shard(table, copy, earlier.assignment().place(shard));
        return part;
    }

    /** Each step of a repair starts a new account, or it would wait behind the queries that run meanwhile. */
    private CompletableFuture<Void> forEach(int pieces, IntConsumer work) {
        return (isRepair ? pool.newAccount() : threads).forEach(pieces, work);
    }

    private CompletableFuture<Void> build(int table, Optional<LocalLayout> earlier, BitSet shipped) {
        int[] leaving = earlier.stream()
                .flatMapToInt(before -> shipped.stream().filter(before::holds))
                .toArray();
        int[] splits = existing[table].cardinality() == spec.shards() ? new int[0] : host.splits(table);
        var built = CompletableFuture.<Void>completedFuture(null);
        for (int copy = 0; copy < shards[table].length; copy++) {
            for (int number = 0; number < wavesOf(table); number++) {
                var wave = new Wave(table, copy, number);
                List<ParcelBuffer> arrived = receive(wave);
                int[] due = IntStream.of(leaving)
                        .filter(shard -> isIn(wave, assignment.place(shard)))
                        .toArray();
                built = built.thenCompose(
                                before -> forEach(due.length, at -> ship(earlier.orElseThrow(), wave, due[at])))
                        .thenCompose(before -> send(wave, splits))
                        .thenCompose(sent -> exchange.finish(step(wave)))
                        .thenCompose(delivery -> buildWave(wave, arrived));
            }
        }
        return built;
    }

    private int wavesOf(int table) {
        return merges.containsKey(table) ? 1 : waves;
    }

    private boolean isIn(Wave wave, int place) {
        return place % wavesOf(wave.table) == wave.number;
    }

    /** The rows of a later copy's first wave have been sent while the copy before it was built. */
    private CompletableFuture<Void> send(Wave wave, int[] splits) {
        if (wave.copy == 0) {
            return forEach(splits.length, index -> scan(wave, splits[index]));
        }
        int places = wave.number == 0 ? 0 : shards[wave.table][0].length;
        return forEach(places, place -> storage.use(() -> sendTwins(wave, place)));
    }

    private void sendTwins(Wave wave, int place) {
        dealer(wave, assignment.shard(exchange.self(), place)).dealTwins(shards[wave.table][0][place], wave.copy);
    }

    /**
     * The largest shards go first, so that none of them is left for the end. In a copy's last wave each place then sends its
     * rows for the next copy, which keeps the network busy while the others are built.
     */
    private CompletableFuture<Void> buildWave(Wave wave, List<ParcelBuffer> arrived) {
        int table = wave.table;
        int copy = wave.copy;
        List<Integer> places = IntStream.range(0, arrived.size())
                .boxed()
                .sorted(Comparator.comparingLong(
                        place -> -arrived.get(place).buildingBytes.get()))
                .toList();
        return forEach(
                places.size(),
                turn -> storage.use(() -> {
                    int place = places.get(turn);
                    if (merges.containsKey(table)) {
                        mergeShard(table, copy, place, arrived.get(place));
                        return;
                    }
                    if (shards[table][copy][place] == null && isIn(wave, place)) {
                        buildShard(table, copy, place, arrived.get(place));
                    }
                    if (copy + 1 < shards[table].length && wave.number + 1 == waves) {
                        sendTwins(new Wave(table, copy + 1, 0), place);
                    }
                }));
    }

    /** By place. They fill from now on, since other members may be a wave ahead of this one. */
    private List<ParcelBuffer> receive(Wave wave) {
        var arrived = Stream.generate(() -> new ParcelBuffer(storage))
                .limit(shards[wave.table][wave.copy].length)
                .toList();
        long rowBytes = rowBytes(spec.tables().get(wave.table).columns());
        exchange.divert(step(wave), part -> {
            try {
                var parcel = Parcel.open(part);
                int place = assignment.place(parcel.shard());
                arrived.get(place).buildingBytes.addAndGet(parcel.rows() * rowBytes + parcel.moreBytes());
                storage.use(() -> arrived.get(place).add(part));
            } catch (RuntimeException failure) {
                stop(failure);
            }
        });
        return arrived;
    }

    private void ship(LocalLayout earlier, Wave wave, int shard) {
        int[] sequence = {0};
        earlier.reading(() -> {
            ShardShipment.write(
                    earlier.shard(wave.table, wave.copy, earlier.assignment().place(shard)), piece -> {
                        stopIfBroken();
                        exchange.post(
                                assignment.owner(shard), step(wave), Parcel.carrying(shard, 0, sequence[0]++, piece));
                    });
            return null;
        });
    }

    private KeyedShard takeShipment(ParcelBuffer arrived) {
        List<byte[]> pieces = arrived.drain();
        var inOrder = new ByteArrayInputStream[pieces.size()];
        for (byte[] piece : pieces) {
            inOrder[Parcel.open(piece).sequence()] = new ByteArrayInputStream(piece, Parcel.HEADER_BYTES, piece.length);
        }
        return ShardShipment.read(List.of(inOrder));
    }

    private void scan(Wave wave, int split) {
        int table = wave.table;
        ParcelDealer dealer = dealer(wave, split);
        var merger = new ChunkMerger(
                spec.shards(), rows -> dealer.dealScanned(spec.tables().get(table), rows, host.keys(table, 0, rows)));
        host.scan(table, split, merger.andThen(rows -> stopIfBroken()));
        merger.flush();
    }

    private ParcelDealer dealer(Wave wave, int origin) {
        PeerExchange.Step step = step(wave);
        IntPredicate isWanted = shard -> !existing[wave.table].get(shard) && isIn(wave, assignment.place(shard));
        return new ParcelDealer(spec, origin, isWanted, (parcel, shard) -> {
            stopIfBroken();
            exchange.post(assignment.owner(shard), step, parcel);
        });
    }

    private void buildShard(int table, int copy, int place, ParcelBuffer arrived) {
        shards[table][copy][place] = inWorkspace(arrived.buildingBytes.get(), () -> {
            KeyedShard built = existing[table].get(assignment.shard(exchange.self(), place))
                    ? takeShipment(arrived)
                    : pack(
                            table,
                            copy,
                            place,
                            arrived.drain().stream().map(Parcel::open).toList());
            return parts[table][copy][place].keep(built);
        });
    }

    /**
     * The earlier shard is let go before the merged one is given a place, so a layout that fills the heap can be merged there.
     * The first copy then sends its added rows to all the others at once.
     */
    private void mergeShard(int table, int copy, int place, ParcelBuffer arrived) {
        Merge merge = merges.get(table);
        LayoutSpec.Table own = spec.tables().get(table);
        KeyedShard earlier = merge.earlier.shards[copy][place];
        long stringBytes = earlier.columns().stream()
                .mapToLong(PackedColumn::stringHeapBytes)
                .sum();
        long bytes = arrived.buildingBytes.get() + earlier.size() * rowBytes(own.columns()) + stringBytes;
        // It holds one column of the earlier rows at a time, so it never needs more than building them took.
        ShardMerger.Merged merged = inWorkspace(Math.min(bytes, host.workspace().capacityBytes()), () -> {
            var byKind = arrived.drain().stream()
                    .map(Parcel::open)
                    .collect(Collectors.partitioningBy(parcel -> parcel.rows() > 0));
            var merger = new ShardMerger(spec, own, earlier, pack(table, copy, place, byKind.get(true)));
            var result = copy == 0 ? merger.firstCopy(merge.fileNumbers) : merger.otherCopy(copy, byKind.get(false));
            merge.earlier.release(copy, place, storage);
            shards[table][copy][place] = parts[table][copy][place].keep(result.shard());
            return result;
        });
        merged.edits().forEach((other, edits) -> {
            ParcelDealer dealer = dealer(new Wave(table, other, 0), assignment.shard(exchange.self(), place));
            dealer.dealTwins(merged.added(), other);
            dealer.dealEdits(edits);
        });
    }

    /** It waits only for threads that are building shards, and those wait for nothing. */
    private <T> T inWorkspace(long bytes, Supplier<T> work) {
        if (bytes > host.workspace().capacityBytes()) {
            throw new IllegalStateException("A shard would take %,d bytes to build, and an executor can spare %,d"
                    .formatted(bytes, host.workspace().capacityBytes()));
        }
        try (var loan = host.workspace().borrow(bytes)) {
            loan.granted().join();
            stopIfBroken();
            return work.get();
        }
    }

    private KeyedShard pack(int table, int copy, int place, List<Parcel> parcels) {
        var keys = new ShardPacker.Keys() {
            @Override
            public boolean reads(int keyed, int column) {
                return host.keyReads(table, keyed, column);
            }

            @Override
            public long[] of(int keyed, ColumnarRows rows) {
                return host.keys(table, keyed, rows);
            }
        };
        return new ShardPacker(spec, spec.tables().get(table), copy, keys, parcels)
                .pack(assignment.shard(exchange.self(), place));
    }

    private PeerExchange.Step step(Wave wave) {
        return new PeerExchange.Step(operation, (wave.copy * waves + wave.number) * shards.length + wave.table);
    }

    private void stopIfBroken() {
        if (outcome.isDone() || exchange.isBroken()) {
            throw new CancellationException("The layout has been given up");
        }
    }
}
