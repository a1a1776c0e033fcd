package hypercube.core.vector.window;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.keys.KeyTable;
import java.util.Arrays;
import java.util.List;

/** Counts a frame's different values that are not null, by how often each is in it. Its memory goes by the frame's length. */
final class SlidingDistinctCount implements FrameAggregator {
    private static final int SPARE_VALUES = 8 * RowBatch.MOST_ROWS;

    private final RetainedRows rows;
    private final int column;
    private final NumberedValues entering;
    private final NumberedValues leaving;
    private KeyTable values;

    /** By a value's number. */
    private int[] occurrences;

    private long from;
    private long to;
    private long count;

    SlidingDistinctCount(RetainedRows rows, int column) {
        this.rows = rows;
        this.column = column;
        this.entering = new NumberedValues();
        this.leaving = new NumberedValues();
        forgetValues();
    }

    @Override
    public List<WordColumn> aggregate(long[] starts, long[] ends) {
        long[] counts = new long[starts.length];
        for (int i = 0; i < counts.length; i++) {
            if (values.size() > 2 * (ends[i] - starts[i]) + SPARE_VALUES) {
                forgetValues();
            }
            if (starts[i] >= to || starts[i] < from || ends[i] < to) {
                leaveUpTo(to);
                from = starts[i];
                to = from;
            }
            leaveUpTo(starts[i]);
            for (; to < ends[i]; to++) {
                int value = entering.numberAt(to);
                count += value != KeyTable.ABSENT && occurrences[value]++ == 0 ? 1 : 0;
            }
            counts[i] = count;
        }
        return List.of(new WordColumn(counts, null, null));
    }

    private void leaveUpTo(long row) {
        for (; from < row; from++) {
            int value = leaving.numberAt(from);
            count -= value != KeyTable.ABSENT && --occurrences[value] == 0 ? 1 : 0;
        }
    }

    /** Leaves an empty frame. */
    private void forgetValues() {
        values = new KeyTable(List.of(rows.kind(column)));
        occurrences = new int[0];
        entering.numbered = null;
        leaving.numbered = null;
        from = to;
        count = 0;
    }

    /** Numbers a batch of the column at a time. */
    private final class NumberedValues {
        private final ColumnCursor cursor = new ColumnCursor(rows, column);
        private final int[] numbers = new int[RowBatch.MOST_ROWS];
        private WordColumn numbered;

        int numberAt(long row) {
            int place = cursor.seek(row);
            if (numbered != cursor.values()) {
                numbered = cursor.values();
                values.insert(new WordColumn[] {numbered}, numbered.words().length, numbers);
                if (values.size() > occurrences.length) {
                    occurrences = Arrays.copyOf(occurrences, 2 * values.size());
                }
            }
            return numbered.isNull(place) ? KeyTable.ABSENT : numbers[place];
        }
    }
}
