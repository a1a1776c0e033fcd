package hypercube.core.vector.window;

import static hypercube.core.vector.window.ColumnCursor.NO_ROW;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.keys.ValueOrder;
import java.util.List;

/**
 * Finds the row of each frame's least or greatest value, in linear time.
 *
 * <p>A frame is split in two. Rows enter the back, of which only the best is kept. They leave the front, which knows
 * the best of each of its tails. When the front is used up, the back becomes the front. The tails are kept only for one
 * block of rows, and for the ends of the other blocks, so that even a frame on disk takes hardly any memory.
 */
final class SlidingExtreme implements FrameAggregator {
    private static final int BLOCK_ROWS = RowBatch.MOST_ROWS;

    private final ValueKind kind;
    private final boolean greatest;
    private final ColumnCursor inFront;
    private final ColumnCursor inBack;
    private final ColumnCursor entering;
    private final ColumnCursor scanning;
    private final ColumnCursor extremes;
    private final ColumnCursor companions;
    private final long[] bestOfTail = new long[BLOCK_ROWS];
    private long[] bestAfterBlock = new long[1];
    private int currentBlock;
    private long frontStart;
    private long backStart;
    private long backEnd;
    private long bestOfBack = NO_ROW;

    /** @param companions another column to give of the chosen rows, or null. With one, the last of equal rows is chosen */
    SlidingExtreme(RetainedRows rows, int column, boolean greatest, ColumnCursor companions) {
        this.kind = rows.kind(column);
        this.greatest = greatest;
        this.inFront = new ColumnCursor(rows, column);
        this.inBack = new ColumnCursor(rows, column);
        this.entering = new ColumnCursor(rows, column);
        this.scanning = new ColumnCursor(rows, column);
        this.extremes = new ColumnCursor(rows, column);
        this.companions = companions;
    }

    @Override
    public List<WordColumn> aggregate(long[] starts, long[] ends) {
        long[] chosen = new long[starts.length];
        for (int i = 0; i < chosen.length; i++) {
            chosen[i] = best(starts[i], ends[i]);
        }
        return companions == null
                ? List.of(extremes.gather(chosen))
                : List.of(companions.gather(chosen), extremes.gather(chosen));
    }

    private long best(long start, long end) {
        if (start < frontStart || end < backEnd) {
            backEnd = start;
            turnBackIntoFront(start);
        } else if (start > backStart) {
            backEnd = Math.max(start, backEnd);
            turnBackIntoFront(start);
        }
        for (; backEnd < end; backEnd++) {
            bestOfBack = entering.isNull(backEnd) ? bestOfBack : better(inBack, bestOfBack, entering, backEnd);
        }
        return start == backStart ? bestOfBack : better(inFront, bestOfFront(start), inBack, bestOfBack);
    }

    private void turnBackIntoFront(long start) {
        frontStart = start;
        backStart = backEnd;
        bestOfBack = NO_ROW;
        int blocks = Math.toIntExact((backStart - frontStart + BLOCK_ROWS - 1) / BLOCK_ROWS);
        bestAfterBlock = blocks > bestAfterBlock.length ? new long[blocks] : bestAfterBlock;
        long best = NO_ROW;
        for (int block = blocks - 1; block >= 0; block--) {
            bestAfterBlock[block] = best;
            findTails(block);
            best = bestOfTail[0];
        }
    }

    private long bestOfFront(long start) {
        int block = (int) ((start - frontStart) / BLOCK_ROWS);
        if (block != currentBlock) {
            findTails(block);
        }
        return bestOfTail[(int) ((start - frontStart) % BLOCK_ROWS)];
    }

    private void findTails(int block) {
        long first = frontStart + (long) block * BLOCK_ROWS;
        long best = bestAfterBlock[block];
        for (int i = (int) Math.min(BLOCK_ROWS, backStart - first) - 1; i >= 0; i--) {
            best = scanning.isNull(first + i) ? best : better(scanning, first + i, inFront, best);
            bestOfTail[i] = best;
        }
        currentBlock = block;
    }

    private long better(ColumnCursor earlierValues, long earlier, ColumnCursor laterValues, long later) {
        if (earlier == NO_ROW || later == NO_ROW) {
            return Math.max(earlier, later);
        }
        int earlierPlace = earlierValues.seek(earlier);
        int laterPlace = laterValues.seek(later);
        int order = ValueOrder.compare(kind, laterValues.values(), laterPlace, earlierValues.values(), earlierPlace);
        return (order == 0 ? companions != null : order > 0 == greatest) ? later : earlier;
    }
}
