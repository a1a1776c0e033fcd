package hypercube.core.reduce;

import hypercube.core.layout.PackedColumn;
import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.RowSets;
import hypercube.core.tile.WordColumn;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;

/**
 * What a predicate says of every combination of its columns' {@link PackedColumn#entries entries} in one shard. Testing a
 * row is then a lookup, whatever the predicate is. It holds no column, since it may outlive the generation that made one.
 */
final class EntryVerdicts {
    private static final int BATCH_COMBINATIONS = 4096;

    private final long[] passing;

    /** Raises whatever the predicate does, also for a combination that no row has. */
    EntryVerdicts(List<PackedColumn> columns, Function<ColumnarRows, IntPredicate> predicate) {
        int combinations = (int) combinations(columns);
        this.passing = RowSets.none(combinations);
        for (int from = 0; from < combinations; from += BATCH_COMBINATIONS) {
            int count = Math.min(BATCH_COMBINATIONS, combinations - from);
            IntPredicate test = predicate.apply(valuesOf(columns, from, count));
            for (int i = 0; i < count; i++) {
                if (test.test(i)) {
                    RowSets.add(passing, from + i);
                }
            }
        }
    }

    /** At most {@link Integer#MAX_VALUE}, which stands for too many. */
    static long combinations(List<PackedColumn> columns) {
        return columns.stream()
                .mapToLong(PackedColumn::entries)
                .reduce(1, (product, entries) -> Math.min(Integer.MAX_VALUE, product * entries));
    }

    /** Moves those of the first {@code count} rows that pass to the front, and returns how many they are. */
    int keep(List<PackedColumn> columns, int[] rows, int count) {
        int[] combinations = new int[count];
        columns.forEach(column -> column.appendEntries(rows, count, combinations));
        int kept = 0;
        for (int i = 0; i < count; i++) {
            rows[kept] = rows[i];
            kept += (int) (passing[combinations[i] >>> 6] >>> combinations[i] & 1);
        }
        return kept;
    }

    /** Clears the bits of the rows that do not pass. The predicate must read just one column. */
    void keep(PackedColumn column, long[] bits) {
        column.keepEntries(passing, bits);
    }

    private static ColumnarRows valuesOf(List<PackedColumn> columns, int from, int count) {
        var values = new WordColumn[columns.size()];
        int[] entries = new int[count];
        for (int index = values.length - 1, later = 1; index >= 0; index--) {
            int base = columns.get(index).entries();
            int unit = later;
            Arrays.setAll(entries, i -> (from + i) / unit % base);
            values[index] = columns.get(index).entryValues(entries);
            later *= base;
        }
        return new ColumnarRows(count, values);
    }
}
