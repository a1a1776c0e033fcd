package hypercube.core.vector.window;

import static hypercube.core.vector.window.ColumnCursor.NO_ROW;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.aggregate.Aggregate;
import java.util.List;

/** Picks the row at a position from either end of each frame. Lag and lead are this, over the rows before or after. */
final class SlidingNthValue implements FrameAggregator {
    private final Aggregate.NthValue wanted;
    private final ColumnCursor values;
    private final ValueCounter atStart;
    private final ValueCounter atEnd;
    private final ValueCounter atChosen;

    SlidingNthValue(Aggregate.NthValue wanted, RetainedRows rows) {
        this.wanted = wanted;
        this.values = new ColumnCursor(rows, wanted.column());
        this.atStart = new ValueCounter(new ColumnCursor(rows, wanted.column()));
        this.atEnd = new ValueCounter(new ColumnCursor(rows, wanted.column()));
        this.atChosen = new ValueCounter(new ColumnCursor(rows, wanted.column()));
    }

    @Override
    public List<WordColumn> aggregate(long[] starts, long[] ends) {
        long[] chosen = new long[starts.length];
        long[] found = new long[starts.length];
        for (int i = 0; i < chosen.length; i++) {
            chosen[i] = wanted.ignoreNulls() ? chooseAmongValues(starts[i], ends[i]) : choose(starts[i], ends[i]);
            found[i] = chosen[i] == NO_ROW ? 0 : 1;
        }
        return List.of(values.gather(chosen), new WordColumn(found, null, null));
    }

    private long choose(long start, long end) {
        if (end - start < wanted.position()) {
            return NO_ROW;
        }
        return wanted.fromEnd() ? end - wanted.position() : start + wanted.position() - 1;
    }

    private long chooseAmongValues(long start, long end) {
        if (start >= atEnd.row || start < atStart.row || end < atEnd.row) {
            atStart.restart(start);
            atEnd.restart(start);
            atChosen.restart(start);
        }
        long number = choose(atStart.countBefore(start), atEnd.countBefore(end));
        return number == NO_ROW ? NO_ROW : atChosen.rowOf(number);
    }

    /** Numbers the values that are not null, moving only forward. */
    private static final class ValueCounter {
        private final ColumnCursor values;
        private long row;
        private long count;

        ValueCounter(ColumnCursor values) {
            this.values = values;
        }

        void restart(long firstRow) {
            row = firstRow;
            count = 0;
        }

        long countBefore(long end) {
            while (row < end) {
                step();
            }
            return count;
        }

        long rowOf(long number) {
            while (count <= number) {
                step();
            }
            return row - 1;
        }

        private void step() {
            count += values.isNull(row++) ? 0 : 1;
        }
    }
}
