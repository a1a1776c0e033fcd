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

    private final LayoutSpec spec;
    private final LayoutSpec.Table table;
    private final Keys keys;
    private final List<Parcel> parcels;
    private final ParcelReader reader;

    /** @param arrived in any order */
    ShardPacker(LayoutSpec spec, LayoutSpec.Table table, Keys keys, List<byte[]> arrived) {
        this.spec = spec;
        this.table = table;
        this.keys = keys;
        this.parcels = arrived.stream()
                .map(Parcel::open)
                .sorted(Comparator.comparingInt(Parcel::origin).thenComparingInt(Parcel::sequence))
                .toList();
        this.reader = new ParcelReader(parcels, table.columns());
    }

    private record Indexes(BlockedOrder order, KeyGroups groups, Map<Integer, TwinIndex> twins, long[] spareWords) {}

    KeyedShard pack(int copy, int shard) {
        Indexes indexes = sort(copy, shard);
        BlockedOrder order = indexes.order();
        ColumnEncoder encoder = new ColumnEncoder(order.merge());
        WordColumn orderColumn = copy > 0 || table.orderColumn() < 0
                ? null
                : reader.staged(table.orderColumn(), order, new long[reader.size()])
                        .values();
        List<PackedColumn> columns = new ArrayList<>();
        List<Extent> lags = new ArrayList<>();
        for (int index = 0; index < table.columns(); index++) {
            ParcelReader.Column column = reader.staged(index, order, indexes.spareWords());
            columns.add(encoder.encode(column));
            if (orderColumn != null) {
                lags.add(
                        column.dictionary() == null
                                ? OrderLags.lag(column.values(), orderColumn, reader.size())
                                : OrderLags.UNKNOWN);
            }
        }
        return new KeyedShard(
                reader.size(),
                List.copyOf(columns),
                indexes.groups(),
                indexes.twins(),
                orderColumn == null ? OrderLags.NONE : new OrderLags(table.orderColumn(), List.copyOf(lags)));
    }

    private Indexes sort(int copy, int shard) {
        RadixSorter sorter = new RadixSorter(reader.size());
        if (table.orderColumn() >= 0) {
            WordColumn column = reader.values(table.orderColumn());
            sorter.sortBy(column.words(), column.nulls());
        }
        sorter.sortBy(keysIn(copy), null);
        int[] order = sorter.order();
        KeyGroups groups = new KeyGroups(sorter.words(), order, spec);
        Map<Integer, TwinIndex> twins = copy == 0 ? twinsInOtherCopies(order, shard) : Map.of(0, twinsInFirst(order));
        return new Indexes(new BlockedOrder(order), groups, twins, sorter.words());
    }

    private long[] keysIn(int copy) {
        WordColumn[] columns = new WordColumn[table.columns()];
        for (int column = 0; column < columns.length; column++) {
            columns[column] = keys.reads(copy, column) ? reader.values(column) : null;
        }
        return keys.of(copy, new ColumnarRows(reader.size(), columns));
    }

    private Map<Integer, TwinIndex> twinsInOtherCopies(int[] order, int shard) {
        Map<Integer, TwinIndex> twins = new HashMap<>();
        for (int other = 1; other < table.copies(); other++) {
            ShardDistribution distribution = ShardDistribution.of(spec, keysIn(other), order, shard, 0);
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
