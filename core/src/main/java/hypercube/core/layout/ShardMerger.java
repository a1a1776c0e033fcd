package hypercube.core.layout;

import hypercube.core.exchange.ByteReader;
import hypercube.core.exchange.ByteWriter;
import hypercube.core.tile.WordColumn;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Makes a shard of a table's next version from the same shard of an earlier version, and the rows that have been added to it.
 * The result has the rows, the order and the indexes that {@link ShardPacker} gives a shard which is built anew.
 *
 * <p>Only the first copy knows each row's file. It tells each shard of the other copies what has become of the rows that the two
 * share, by an <i>edit</i>. That is a list of numbers, each of which keeps so many rows, and then drops one or takes an added one.
 */
final class ShardMerger {
    private static final int DROP = 0;
    private static final int ADD = 1;

    /** @param edits by the other copy and its shard. One that changes nothing is empty */
    record Merged(KeyedShard shard, KeyedShard added, Map<Integer, byte[][]> edits) {}

    private final LayoutSpec spec;
    private final LayoutSpec.Table table;
    private final KeyedShard earlier;
    private final KeyedShard added;

    /** @param added the added rows, packed as if they were the whole table */
    ShardMerger(LayoutSpec spec, LayoutSpec.Table table, KeyedShard earlier, KeyedShard added) {
        this.spec = spec;
        this.table = table;
        this.earlier = earlier;
        this.added = added;
    }

    /** @param fileNumbers by the earlier number of each file, its number now or -1. They ascend */
    Merged firstCopy(int[] fileNumbers) {
        int[] earlierFiles = filesOf(earlier);
        Arrays.setAll(earlierFiles, row -> fileNumbers[earlierFiles[row]]);
        int[] addedFiles = filesOf(added);
        var merge = new RowMerge(spec, table.orderColumn(), earlier, earlierFiles, added, addedFiles);
        Map<Integer, TwinIndex> twins = new HashMap<>();
        Map<Integer, byte[][]> edits = new HashMap<>();
        for (int other = 1; other < table.copies(); other++) {
            edits.put(other, new byte[spec.shards()][]);
            twins.put(other, twinsIn(other, merge, edits.get(other)));
        }
        long[] files = new long[merge.size()];
        if (merge.size() > added.size()) {
            Arrays.setAll(files, row -> earlierFiles[merge.earlierRows[row]]);
        }
        for (int row = 0; row < added.size(); row++) {
            files[merge.rowOfAdded[row]] = addedFiles[row];
        }
        return new Merged(pack(0, merge, Map.copyOf(twins), new WordColumn(files, null, null)), added, edits);
    }

    /** @param edits in any order, from those shards of the first copy that have any */
    Merged otherCopy(int copy, List<Parcel> edits) {
        Parcel[] byOrigin = new Parcel[spec.shards()];
        edits.forEach(edit -> byOrigin[edit.origin()] = edit);
        int[] earlierRanks = new int[earlier.size()];
        int[] addedRanks = new int[added.size()];
        int[] shared = new int[spec.shards()];
        for (int origin = 0, first = 0; origin < shared.length; first += shared[origin++]) {
            shared[origin] = rank(origin, byOrigin[origin], first, earlierRanks, addedRanks) - first;
        }
        var merge = new RowMerge(spec, table.orderColumn(), earlier, earlierRanks, added, addedRanks);
        int[] rowsByRank = new int[merge.size()];
        for (int row = 0; row < earlierRanks.length; row++) {
            if (earlierRanks[row] != RowMerge.DROPPED) {
                rowsByRank[earlierRanks[row]] = merge.rowOfEarlier[row];
            }
        }
        for (int row = 0; row < addedRanks.length; row++) {
            rowsByRank[addedRanks[row]] = merge.rowOfAdded[row];
        }
        return new Merged(pack(copy, merge, Map.of(0, new TwinIndex(shared, rowsByRank)), null), added, Map.of());
    }

    /** @param edits gets one for each of the other copy's shards */
    private TwinIndex twinsIn(int other, RowMerge merge, byte[][] edits) {
        int[] shared = new int[spec.shards()];
        int[] rows = new int[merge.size()];
        var edit = new ByteWriter();
        for (int shard = 0, next = 0; shard < shared.length; shard++) {
            int[] old = renumbered(earlier.twins().get(other).rowsSharedWith(shard), merge.rowOfEarlier);
            int[] fresh = renumbered(added.twins().get(other).rowsSharedWith(shard), merge.rowOfAdded);
            int first = next;
            long kept = 0;
            for (int i = 0, j = 0; i < old.length || j < fresh.length; ) {
                if (i < old.length && old[i] == RowMerge.DROPPED) {
                    edit.number(kept << 1 | DROP);
                    kept = 0;
                    i++;
                } else if (i == old.length || j < fresh.length && fresh[j] < old[i]) {
                    edit.number(kept << 1 | ADD);
                    kept = 0;
                    rows[next++] = fresh[j++];
                } else {
                    kept++;
                    rows[next++] = old[i++];
                }
            }
            shared[shard] = next - first;
            edits[shard] = edit.toArray();
            edit.clear();
        }
        return new TwinIndex(shared, rows);
    }

    /** Numbers the rows that have their twins in one shard, as its edit orders them. Gives the next number. */
    private int rank(int origin, Parcel edit, int next, int[] earlierRanks, int[] addedRanks) {
        int[] old = earlier.twins().get(0).rowsSharedWith(origin);
        int[] fresh = added.twins().get(0).rowsSharedWith(origin);
        int i = 0;
        int j = 0;
        if (edit != null) {
            var in = new ByteReader(edit.bytes());
            in.skip(Parcel.HEADER_BYTES);
            while (in.hasMore()) {
                long step = in.number();
                for (long kept = step >>> 1; kept > 0; kept--) {
                    earlierRanks[old[i++]] = next++;
                }
                if ((step & 1) == ADD) {
                    addedRanks[fresh[j++]] = next++;
                } else {
                    earlierRanks[old[i++]] = RowMerge.DROPPED;
                }
            }
        }
        if (j < fresh.length) {
            throw new IllegalStateException("Shard %d has sent rows that its edit does not place".formatted(origin));
        }
        while (i < old.length) {
            earlierRanks[old[i++]] = next++;
        }
        return next;
    }

    private KeyedShard pack(int copy, RowMerge merge, Map<Integer, TwinIndex> twins, WordColumn files) {
        int[] inOrder = IntStream.range(0, merge.size()).toArray();
        // The heavy keys' rows are last already, so none moves.
        var groups = new KeyGroups(merge.keys, inOrder, spec);
        var columns = new ColumnMerger(merge);
        ShardPacker.Columns unpacked = (column, words) -> column == table.columns()
                ? new ParcelReader.Column(files, null)
                : columns.merged(earlier.column(column), added.column(column), words);
        return ShardPacker.encode(table, copy, inOrder, unpacked, merge.keys, groups, twins);
    }

    private static int[] renumbered(int[] rows, int[] numbers) {
        for (int i = 0; i < rows.length; i++) {
            rows[i] = numbers[rows[i]];
        }
        return rows;
    }

    private static int[] filesOf(KeyedShard shard) {
        int[] files = new int[shard.size()];
        PackedColumn column = shard.files();
        for (int row = 0; row < files.length; row++) {
            files[row] = (int) column.word(row);
        }
        return files;
    }
}
