package hypercube.core.vector.sort;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.keys.KeyChanges;
import hypercube.core.vector.keys.KeyColumns;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A decoded block gives each string the offset at which the one before has ended, so a null and an empty one share a word. */
class NullsBesideEmptyStringsTest {
    private static final List<ValueKind> KINDS = List.of(ValueKind.BYTES);
    private static final long NO_BYTES = WordColumn.locate(1, 0);

    private final WordColumn strings =
            new WordColumn(new long[] {NO_BYTES, NO_BYTES, NO_BYTES}, new boolean[] {false, true, true}, new byte[8]);

    @Test
    void theyAreDifferentKeys() {
        long[] changes = new KeyChanges(KeyColumns.of(KINDS, 0)).next(RowBatch.of(3, strings));
        assertArrayEquals(new long[] {1, 1, 0}, changes);
    }

    @Test
    void theyAreSortedApart() {
        var nullsFirst = List.of(new SortKey(0, ValueKind.BYTES, false, true));
        assertArrayEquals(new int[] {1, 2, 0}, RowSorter.order(3, column -> strings, nullsFirst, () -> {}));
    }
}
