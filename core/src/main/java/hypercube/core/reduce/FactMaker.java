package hypercube.core.reduce;

import hypercube.core.exchange.PeerExchange;
import hypercube.core.exchange.PriorityThreadPool;
import hypercube.core.layout.FactColumn;
import hypercube.core.layout.KeyGroups;
import hypercube.core.layout.KeyedShard;
import hypercube.core.layout.LayoutStorage;
import hypercube.core.layout.LocalLayout;
import hypercube.core.layout.PackedColumn;
import hypercube.core.layout.ShardHolders;
import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.TileBlock;
import hypercube.core.tile.TileBlockReader;
import hypercube.core.tile.TileBlockWriter;
import hypercube.core.tile.WordColumn;
import hypercube.core.tile.WordColumnBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * One member's part in making a {@link FactColumn}. Every member must be told to make it.
 *
 * <p>A fact that has no partners in the shards is computed in each copy. Any other is computed in the copy whose rows lie
 * beside their partners, and is then passed to the twins. A heavy key's rows lie in all shards, so every member first gets
 * the partners that have such a key. See journal/decisions/lookups-in-shards.md.
 */
public final class FactMaker {
    private static final int BATCH_ROWS = 8192;

    private final long id;
    private final FactColumn.Definition definition;
    private final LocalLayout layout;
    private final PeerExchange exchange;
    private final PriorityThreadPool.Account threads;

    /** By copy and place. */
    private final PackedColumn[][] values;

    /** By partner, the blocks of its rows that have a heavy key. */
    private final List<List<TileBlock>> heavyPartners = new ArrayList<>();

    private final LongAdder sentRows = new LongAdder();
    private int steps;

    /** @param id names its steps in the exchange */
    public FactMaker(
            long id,
            FactColumn.Definition definition,
            LocalLayout layout,
            PeerExchange exchange,
            PriorityThreadPool pool) {
        this.id = id;
        this.definition = definition;
        this.layout = layout;
        this.exchange = exchange;
        this.threads = pool.newSharedAccount();
        this.values =
                new PackedColumn[layout.spec().tables().get(definition.table()).copies()][layout.places()];
    }

    /**
     * Empty on every member if the definition raises an error for any row. Any other failure breaks the exchange, since the
     * other members would wait for this one.
     *
     * @param storage the layout's own, with which the fact is freed
     * @param holders if the shards' deputies are to have it too
     */
    public CompletableFuture<Optional<FactColumn>> make(LayoutStorage storage, Optional<ShardHolders> holders) {
        int[] computed = definition.partners().isEmpty()
                ? IntStream.range(0, values.length).toArray()
                : new int[] {definition.partners().get(0).ownCopy()};
        CompletableFuture<?> ready = CompletableFuture.completedFuture(null);
        for (FactColumn.Partner partner : definition.partners()) {
            ready = ready.thenCompose(any -> shareHeavyRows(partner));
        }
        return ready.thenCompose(any -> computeIn(computed))
                .handle((done, failure) -> new long[] {failure == null ? 0 : 1})
                .thenCompose(failed -> exchange.addUp(nextStep(), failed))
                .thenCompose(failures -> failures[0] > 0
                        ? CompletableFuture.completedFuture(Optional.<FactColumn>empty())
                        : passOn(computed)
                                .thenCompose(done -> keep(storage, holders))
                                .thenApply(Optional::of))
                .whenComplete((fact, failure) -> breakOn(failure));
    }

    /** The partners that this member has sent, counted once for each receiver. */
    public long sentRows() {
        return sentRows.sum();
    }

    private CompletableFuture<?> shareHeavyRows(FactColumn.Partner partner) {
        var step = nextStep();
        return threads.forEach(layout.places(), place -> {
                    ColumnarRows rows = layout.reading(() -> {
                        KeyedShard shard = layout.shard(partner.table(), partner.copy(), place);
                        return rowsOf(shard, partner.columns(), ordinaryRows(shard), shard.size());
                    });
                    byte[] block = rows.size() == 0 ? null : blockOf(rows);
                    for (int member = 0;
                            block != null && member < layout.assignment().members();
                            member++) {
                        exchange.postAtOnce(member, step, block);
                        sentRows.add(rows.size());
                    }
                })
                .thenCompose(posted -> exchange.finish(step))
                .thenAccept(delivery -> heavyPartners.add(delivery.parts().stream()
                        .map(block -> TileBlock.of(block, 0))
                        .toList()))
                .whenComplete((done, failure) -> breakOn(failure));
    }

    private CompletableFuture<Void> computeIn(int[] copies) {
        int places = layout.places();
        return threads.forEach(copies.length * places, piece -> {
            int copy = copies[piece / places];
            values[copy][piece % places] = layout.reading(() -> PackedColumn.of(compute(copy, piece % places)));
        });
    }

    private WordColumn compute(int copy, int place) {
        KeyedShard shard = layout.shard(definition.table(), copy, place);
        var all = new WordColumnBuilder(shard.size());
        var compiled = shard.size() == 0 ? null : definition.compile(partnersAt(place));
        for (int from = 0; from < shard.size(); from += BATCH_ROWS) {
            int[] rows = range(from, Math.min(shard.size(), from + BATCH_ROWS));
            all.addAll(compiled.apply(shard.view(definition.inputs(), rows, 0, rows.length)), rows.length);
        }
        return all.build();
    }

    private List<ColumnarRows> partnersAt(int place) {
        List<ColumnarRows> all = new ArrayList<>();
        for (FactColumn.Partner partner : definition.partners()) {
            KeyedShard shard = layout.shard(partner.table(), partner.copy(), place);
            List<TileBlock> blocks = new ArrayList<>(heavyPartners.get(all.size()));
            ColumnarRows own = rowsOf(shard, partner.columns(), 0, ordinaryRows(shard));
            if (!blocks.isEmpty() && own.size() > 0) {
                blocks.add(TileBlock.of(blockOf(own), 0));
            }
            all.add(blocks.isEmpty() ? own : TileBlockReader.read(blocks, range(0, partner.columns().length), 0));
        }
        return all;
    }

    /** Only the first copy has twins in all the others. */
    private CompletableFuture<Void> passOn(int[] computed) {
        CompletableFuture<Void> passed = CompletableFuture.completedFuture(null);
        for (int copy = 0; computed.length == 1 && copy < values.length; copy++) {
            int to = copy;
            if (to != computed[0]) {
                passed = passed.thenCompose(any -> pass(to == 0 ? computed[0] : 0, to));
            }
        }
        return passed;
    }

    private CompletableFuture<Void> pass(int from, int to) {
        var step = nextStep();
        var outbox = new TwinOutbox(
                layout.assignment().members(), (part, member) -> exchange.postAtOnce(member, step, part));
        return threads.forEach(
                        layout.places(),
                        place -> layout.reading(() -> {
                            var twins = layout.shard(definition.table(), from, place)
                                    .twins()
                                    .get(to);
                            TwinValues.send(
                                    layout.shardAt(place), values[from][place], twins, layout.assignment(), outbox);
                            return null;
                        }))
                .thenCompose(posted -> {
                    outbox.flush();
                    return exchange.finish(step);
                })
                .thenCompose(delivery -> {
                    var inbox = new TwinInbox(delivery.parts(), layout.places());
                    return threads.forEach(layout.places(), place -> {
                        KeyedShard shard = layout.shard(definition.table(), to, place);
                        values[to][place] = PackedColumn.of(layout.reading(() ->
                                TwinValues.receive(shard.size(), shard.twins().get(from), inbox.sectionsFor(place))));
                    });
                });
    }

    private CompletableFuture<FactColumn> keep(LayoutStorage storage, Optional<ShardHolders> holders) {
        return holders.map(this::exchangeSpares)
                .orElseGet(() -> CompletableFuture.completedFuture(List.of()))
                .thenCompose(spares -> {
                    var fact = new FactColumn(definition, values, layout, storage);
                    return threads.forEach(spares.size(), at -> fact.addSpare(spares.get(at)))
                            .thenApply(added -> fact);
                });
    }

    private CompletableFuture<List<byte[]>> exchangeSpares(ShardHolders holders) {
        var step = nextStep();
        return threads.forEach(layout.places(), place -> {
                    int shard = layout.shardAt(place);
                    exchange.postAtOnce(holders.deputy(shard), step, FactColumn.shipment(values, place, shard));
                })
                .thenCompose(posted -> exchange.finish(step))
                .thenApply(PeerExchange.Delivery::parts);
    }

    private PeerExchange.Step nextStep() {
        return new PeerExchange.Step(id, steps++);
    }

    private void breakOn(Throwable failure) {
        if (failure != null) {
            exchange.close(failure);
        }
    }

    private static int ordinaryRows(KeyedShard shard) {
        KeyGroups groups = shard.groups();
        return groups.start(groups.ordinary());
    }

    private static ColumnarRows rowsOf(KeyedShard shard, int[] columns, int from, int to) {
        return shard.gather(columns, range(from, to), 0, to - from);
    }

    private static byte[] blockOf(ColumnarRows rows) {
        int size = rows.size();
        return new TileBlockWriter()
                .write(0, rows, range(0, rows.columns().length), range(0, size), new long[size], 0, size);
    }

    private static int[] range(int from, int to) {
        return IntStream.range(from, to).toArray();
    }
}
