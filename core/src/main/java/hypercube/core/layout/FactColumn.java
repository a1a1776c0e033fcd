package hypercube.core.layout;

import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.WordColumn;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** One more column of a table, which a member has in every copy of the shards that it may hold. Only reductions read it. */
public final class FactColumn {
    /** A deterministic value of a row, which fits a word. */
    public interface Definition extends Serializable {
        int table();

        /** The number that it gets, which is beyond the table's own columns and those of other facts. */
        int column();

        /** The table's columns that it reads. */
        int[] inputs();

        /** The tables in which it looks rows up where they lie. They all have the same {@code ownCopy}. */
        List<Partner> partners();

        /**
         * Computes it for some rows, which have just those columns. One thread at a time uses the result.
         *
         * @param partners for each, rows that include all those which have the key of one of these
         */
        Function<ColumnarRows, WordColumn> compile(List<ColumnarRows> partners);
    }

    /**
     * Some columns of another table, in its copy by the key that a fact looks up.
     *
     * @param ownCopy the copy of the fact's table by the same key
     */
    public record Partner(int table, int copy, int[] columns, int ownCopy) implements Serializable {}

    private final int table;
    private final int column;

    /** By the shard's number, in ascending order, and by copy. */
    private final Map<Integer, PackedColumn[]> own;

    /** Likewise, for the shards whose deputy this member is. */
    private final Map<Integer, PackedColumn[]> spares = new ConcurrentHashMap<>();

    private final LayoutStorage storage;

    private record Shipment(int shard, PackedColumn[] copies) implements Serializable {}

    /**
     * @param values by copy and place
     * @param storage the layout's own, with which it is freed
     */
    public FactColumn(Definition definition, PackedColumn[][] values, LocalLayout layout, LayoutStorage storage) {
        this.table = definition.table();
        this.column = definition.column();
        this.storage = storage;
        this.own = new TreeMap<>();
        for (int place = 0; place < layout.places(); place++) {
            own.put(layout.shardAt(place), kept(copiesAt(values, place)));
        }
    }

    /** One place's values for {@link #addSpare}. They must not have been given to a column yet, which may move them to files. */
    public static byte[] shipment(PackedColumn[][] values, int place, int shard) {
        var out = new ByteArrayOutputStream();
        try {
            ShardShipment.write(new Shipment(shard, copiesAt(values, place)), out);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return out.toByteArray();
    }

    public void addSpare(byte[] shipment) {
        try {
            Shipment arrived = ShardShipment.read(new ByteArrayInputStream(shipment), Shipment.class);
            spares.put(arrived.shard, kept(arrived.copies));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** Of this member's own shards, like the next. */
    public ColumnExtremes extremes() {
        return own.values().stream()
                .map(copies -> copies[0].extremes())
                .reduce(ColumnExtremes.NONE, ColumnExtremes::and);
    }

    public long bytes() {
        return own.values().stream()
                .flatMap(Arrays::stream)
                .flatMap(PackedColumn::arrays)
                .mapToLong(StoredBytes::length)
                .sum();
    }

    /** The same shard with this column, if it is of its table. The numbers of facts that it lacks have no column. */
    public KeyedShard addedTo(KeyedShard shard, int ofTable, int copy, int number) {
        if (ofTable != table) {
            return shard;
        }
        List<PackedColumn> columns = new ArrayList<>(shard.columns());
        while (columns.size() <= column) {
            columns.add(null);
        }
        columns.set(column, (own.containsKey(number) ? own : spares).get(number)[copy]);
        return new KeyedShard(shard.size(), columns, shard.groups(), shard.twins(), shard.lags());
    }

    private PackedColumn[] kept(PackedColumn[] copies) {
        storage.use(() ->
                Stream.of(copies).forEach(part -> storage.keep(part.arrays().toList())));
        return copies;
    }

    private static PackedColumn[] copiesAt(PackedColumn[][] values, int place) {
        return Stream.of(values).map(copy -> copy[place]).toArray(PackedColumn[]::new);
    }
}
