package hypercube.core.layout;

import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.WordColumn;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** One more column of a table, which a member has for its own shards in every copy. Only reductions read it. */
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

    /** By copy and place. */
    private final PackedColumn[][] values;

    /**
     * @param values by copy and place
     * @param storage the layout's own, with which it is freed
     */
    public FactColumn(Definition definition, PackedColumn[][] values, LayoutStorage storage) {
        this.table = definition.table();
        this.column = definition.column();
        this.values = values;
        storage.use(() -> parts().forEach(part -> storage.keep(part.arrays().toList())));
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
}
