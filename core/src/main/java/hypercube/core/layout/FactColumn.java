package hypercube.core.layout;

import hypercube.core.exchange.PriorityThreadPool;
import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.WordColumn;
import hypercube.core.tile.WordColumnBuilder;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** One more column of a table, which a member computes from its own shards in every copy. Only reductions read it. */
public final class FactColumn {
    private static final int BATCH_ROWS = 8192;

    /** A deterministic value of a row, which fits a word. */
    public interface Definition extends Serializable {
        int table();

        /** The number that it gets, which is beyond the table's own columns and those of other facts. */
        int column();

        /** The table's columns that it reads. */
        int[] inputs();

        /** Computes it for some rows, which have just those columns. One thread at a time uses the result. */
        Function<ColumnarRows, WordColumn> compile();
    }

    private final int table;
    private final int column;

    /** By copy and place. */
    private final PackedColumn[][] values;

    private FactColumn(Definition definition, LocalLayout layout) {
        this.table = definition.table();
        this.column = definition.column();
        this.values = new PackedColumn[layout.spec().tables().get(table).copies()][layout.places()];
    }

    /**
     * It fails if the definition raises an error for any row, and then keeps nothing.
     *
     * @param storage the layout's own, with which it is freed
     */
    public static CompletableFuture<FactColumn> make(
            Definition definition, LocalLayout layout, LayoutStorage storage, PriorityThreadPool pool) {
        var fact = new FactColumn(definition, layout);
        int places = layout.places();
        return pool.newSharedAccount()
                .forEach(fact.values.length * places, piece -> {
                    KeyedShard shard = layout.shard(fact.table, piece / places, piece % places);
                    fact.values[piece / places][piece % places] =
                            layout.reading(() -> PackedColumn.of(compute(definition, shard)));
                })
                .thenApply(done -> {
                    storage.use(() -> fact.parts()
                            .forEach(part -> storage.keep(part.arrays().toList())));
                    return fact;
                });
    }

    public ColumnExtremes extremes() {
        return Stream.of(values[0]).map(PackedColumn::extremes).reduce(ColumnExtremes.NONE, ColumnExtremes::and);
    }

    public long bytes() {
        return parts().flatMap(PackedColumn::arrays)
                .mapToLong(StoredBytes::length)
                .sum();
    }

    /** The same shard with this column, if it is of its table. The numbers of facts that it lacks have no column. */
    public KeyedShard addedTo(KeyedShard shard, int ofTable, int copy, int place) {
        if (ofTable != table) {
            return shard;
        }
        List<PackedColumn> columns = new ArrayList<>(shard.columns());
        while (columns.size() <= column) {
            columns.add(null);
        }
        columns.set(column, values[copy][place]);
        return new KeyedShard(shard.size(), columns, shard.groups(), shard.twins(), shard.lags());
    }

    private Stream<PackedColumn> parts() {
        return Stream.of(values).flatMap(Arrays::stream);
    }

    private static WordColumn compute(Definition definition, KeyedShard shard) {
        var all = new WordColumnBuilder(shard.size());
        var compiled = shard.size() == 0 ? null : definition.compile();
        int[] rows = new int[BATCH_ROWS];
        for (int from = 0; from < shard.size(); from += BATCH_ROWS) {
            int first = from;
            int count = Math.min(BATCH_ROWS, shard.size() - from);
            Arrays.setAll(rows, i -> first + i);
            all.addAll(compiled.apply(shard.view(definition.inputs(), rows, 0, count)), count);
        }
        return all.build();
    }
}
