package hypercube.core.layout;

import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.WordColumn;
import hypercube.core.tile.WordHash;
import java.io.Serializable;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * One shard of one copy of a table: its rows, grouped by the copy's key and sorted within each group.
 *
 * @param twins by the other copy. The first copy has an index for each of the others, and they have one for the first
 * @param lags known only in the first copy
 * @param files each row's file. Null except in the first copy of a table that has files
 */
public record KeyedShard(
        int size,
        List<PackedColumn> columns,
        KeyGroups groups,
        Map<Integer, TwinIndex> twins,
        OrderLags lags,
        PackedColumn files)
        implements Serializable {

    private static final int MANY_ROWS = 1024;
    private static final int SHORT_STRING_BYTES = 24;

    /** Of no files. */
    public KeyedShard(
            int size, List<PackedColumn> columns, KeyGroups groups, Map<Integer, TwinIndex> twins, OrderLags lags) {
        this(size, columns, groups, twins, lags, null);
    }

    public PackedColumn column(int index) {
        return columns.get(index);
    }

    /** Some rows, with the wanted columns in the order given. */
    public ColumnarRows gather(int[] wanted, int[] rows, int from, int count) {
        var gathered = new WordColumn[wanted.length];
        for (int i = 0; i < wanted.length; i++) {
            gathered[i] = column(wanted[i]).copy(rows, from, count);
        }
        return new ColumnarRows(count, gathered);
    }

    /** The same, but its strings may be the shard's own, so it is for use at once. */
    public ColumnarRows view(int[] wanted, int[] rows, int from, int count) {
        var gathered = new WordColumn[wanted.length];
        Arrays.setAll(gathered, i -> column(wanted[i]).gather(rows, from, count));
        return new ColumnarRows(count, gathered);
    }

    /**
     * What the strings of those rows and columns take, with a copy for each row that has them. Many short ones
     * all count as the longest, which spares reading them.
     */
    public long stringBytes(int[] wanted, int[] rows, int from, int count) {
        long bytes = 0;
        for (int index : wanted) {
            PackedColumn column = column(index);
            if (column.hasOneLength() || count >= MANY_ROWS && column.longestString() <= SHORT_STRING_BYTES) {
                bytes += (long) count * column.longestString();
                continue;
            }
            for (int i = 0; column.hasStrings() && i < count; i++) {
                bytes += column.stringLength(rows[from + i]);
            }
        }
        return bytes;
    }

    /** How many of those rows, halved as often as need be, have strings of at most so many bytes. It is at least one. */
    public int rowsWithin(long mostBytes, int[] wanted, int[] rows, int from, int count) {
        int fitting = count;
        while (fitting > 1 && stringBytes(wanted, rows, from, fitting) > mostBytes) {
            fitting /= 2;
        }
        return fitting;
    }

    public boolean isOnHeap() {
        return arrays().stream().allMatch(array -> array.onHeap() != null);
    }

    /** The same rows under another identity. */
    KeyedShard anew() {
        return new KeyedShard(size, columns, groups, twins, lags, files);
    }

    List<StoredBytes> arrays() {
        return Stream.concat(indexes(), withFiles().flatMap(PackedColumn::arrays))
                .toList();
    }

    /** Of its values in their order and of its indexes, however its strings are numbered. It must be on the heap. */
    long checksum() {
        long ofIndexes = indexes().mapToLong(StoredBytes::checksum).sum();
        return withFiles()
                .mapToLong(column -> column.checksum(size))
                .reduce(ofIndexes, (before, next) -> WordHash.route(before) + next);
    }

    private Stream<StoredBytes> indexes() {
        return Stream.concat(groups.arrays(), twins.values().stream().flatMap(TwinIndex::arrays));
    }

    private Stream<PackedColumn> withFiles() {
        return Stream.concat(columns.stream(), Stream.ofNullable(files));
    }

    long bytes() {
        return arrays().stream().mapToLong(StoredBytes::length).sum();
    }
}
