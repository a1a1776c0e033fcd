package hypercube.core.layout;

import hypercube.core.query.Formula.Extent;
import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.RadixSorter;
import hypercube.core.tile.WordColumn;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Sorts the rows that have arrived for one shard of one copy, and packs them a column at a time. */
final class ShardPacker {
    /** The keys of a table's copies. */
    interface Keys {
        boolean reads(int copy, int column);

        /** @param rows have at least the columns that the key reads */
        long[] of(int copy, ColumnarRows rows);
    }

    /** A shard's columns before they are packed, and after those its rows' files. */
    interface Columns {
        /** @param words one for each row, which the result may take for its own */
        ParcelReader.Column unpacked(int column, long[] words);
    }

    private final LayoutSpec spec;
    private final LayoutSpec.Table table;
    private final int copy;
    private final Keys keys;
    private final List<Parcel> parcels;
    private final ParcelReader reader;

    /** @param arrived in any order */
    ShardPacker(LayoutSpec spec, LayoutSpec.Table table, int copy, Keys keys, List<Parcel> arrived) {
        this.spec = spec;
        this.table = table;
        this.copy = copy;
        this.keys = keys;
        this.parcels = arrived.stream()
                .sorted(Comparator.comparingInt(Parcel::origin).thenComparingInt(Parcel::sequence))
                .toList();
        this.reader = new ParcelReader(parcels, table.columns() + (table.keepsFiles(copy) ? 1 : 0));
    }

    private record Indexes(BlockedOrder order, KeyGroups groups, Map<Integer, TwinIndex> twins, long[] spareWords) {}

    KeyedShard pack(int shard) {
        Indexes indexes = sort(shard);
        Columns staged = (column, words) -> reader.staged(column, indexes.order(), words);
        return encode(
                table, copy, indexes.order().merge(), staged, indexes.spareWords(), indexes.groups(), indexes.twins());
    }

    /**
     * @param order the unpacked row at each position
     * @param spareWords one for each row
     */
    static KeyedShard encode(
            LayoutSpec.Table table,
            int copy,
            int[] order,
            Columns source,
            long[] spareWords,
            KeyGroups groups,
            Map<Integer, TwinIndex> twins) {
        ColumnEncoder encoder = new ColumnEncoder(order);
        ParcelReader.Column orderColumn = copy > 0 || table.orderColumn() < 0
                ? null
                : source.unpacked(table.orderColumn(), new long[order.length]);
        List<PackedColumn> columns = new ArrayList<>();
        List<Extent> lags = new ArrayList<>();
        for (int index = 0; index < table.columns(); index++) {
            ParcelReader.Column column = orderColumn != null && index == table.orderColumn()
                    ? orderColumn
                    : source.unpacked(index, spareWords);
            columns.add(encoder.encode(column));
            if (orderColumn != null) {
                lags.add(
                        column.dictionary() == null
                                ? OrderLags.lag(column.values(), orderColumn.values(), order.length)
                                : OrderLags.UNKNOWN);
            }
        }
        return new KeyedShard(
                order.length,
                List.copyOf(columns),
                groups,
                twins,
                orderColumn == null ? OrderLags.NONE : new OrderLags(table.orderColumn(), List.copyOf(lags)),
                table.keepsFiles(copy) ? encoder.encode(source.unpacked(table.columns(), spareWords)) : null);
    }

    /** A null goes before every word but the least possible, so no two rows' order depends on which others there are. */
    private static long[] withNullsFirst(WordColumn column) {
        long[] words = column.words();
        if (column.nulls() != null) {
            long least = Long.MAX_VALUE;
            for (int row = 0; row < words.length; row++) {
                least = column.isNull(row) ? least : Math.min(least, words[row]);
            }
            for (int row = 0; row < words.length; row++) {
                words[row] = column.isNull(row) ? Math.min(least, least - 1) : words[row];
            }
        }
        return words;
    }

    private Indexes sort(int shard) {
        RadixSorter sorter = new RadixSorter(reader.size());
        if (table.orderColumn() >= 0) {
            sorter.sortBy(withNullsFirst(reader.values(table.orderColumn())), null);
        }
        sorter.sortBy(keysIn(copy), null);
        int[] order = sorter.order();
        KeyGroups groups = new KeyGroups(sorter.words(), order, spec);
        Map<Integer, TwinIndex> twins = copy == 0 ? twinsInOtherCopies(order, shard) : Map.of(0, twinsInFirst(order));
        return new Indexes(new BlockedOrder(order), groups, twins, sorter.words());
    }

    private long[] keysIn(int keyed) {
        WordColumn[] columns = new WordColumn[table.columns()];
        for (int column = 0; column < columns.length; column++) {
            columns[column] = keys.reads(keyed, column) ? reader.values(column) : null;
        }
        return keys.of(keyed, new ColumnarRows(reader.size(), columns));
    }

    private Map<Integer, TwinIndex> twinsInOtherCopies(int[] order, int shard) {
        Map<Integer, TwinIndex> twins = new HashMap<>();
        for (int other = 1; other < table.copies(); other++) {
            ShardDistribution distribution = ShardDistribution.of(spec, keysIn(other), order, position -> shard);
            twins.put(other, new TwinIndex(distribution.counts(), distribution.positions()));
        }
        return Map.copyOf(twins);
    }

    private TwinIndex twinsInFirst(int[] order) {
        int[] rowsByOrigin = new int[spec.shards()];
        parcels.forEach(parcel -> rowsByOrigin[parcel.origin()] += parcel.rows());
        return new TwinIndex(rowsByOrigin, inverseOf(order));
    }

    private static int[] inverseOf(int[] order) {
        int[] positions = new int[order.length];
        for (int position = 0; position < order.length; position++) {
            positions[order[position]] = position;
        }
        return positions;
    }
}
