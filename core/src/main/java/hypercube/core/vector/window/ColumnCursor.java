package hypercube.core.vector.window;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.spill.ColumnBuffer;

/** Reads one column of retained rows. It holds the batch that it read last, so it is quick where it moves steadily. */
final class ColumnCursor {
    /** In place of a row's number. */
    static final long NO_ROW = -1;

    private final RetainedRows rows;
    private final int column;
    private WordColumn values;
    private long start;
    private long end;

    ColumnCursor(RetainedRows rows, int column) {
        this.rows = rows;
        this.column = column;
    }

    /** Moves to a row that has been read, and returns its place in {@link #values}. */
    int seek(long row) {
        if (row < start || row >= end) {
            load(row);
        }
        return (int) (row - start);
    }

    WordColumn values() {
        return values;
    }

    boolean isNull(long row) {
        int place = seek(row);
        return values.isNull(place);
    }

    /** The first row from this one on whose word is not 0, or the input's end. It reads ahead as far as that takes. */
    long nextMarked(long from) {
        for (long row = from; rows.readTo(row); row = end) {
            for (int place = seek(row); place < end - start; place++) {
                if (values.words()[place] != 0) {
                    return start + place;
                }
            }
        }
        return Math.max(from, end);
    }

    /** The values of these rows, with null for {@link #NO_ROW}. */
    WordColumn gather(long[] picked) {
        var gathered = new ColumnBuffer(rows.kind(column));
        gathered.makeRoom(picked.length);
        for (long row : picked) {
            if (row == NO_ROW) {
                gathered.addNull();
            } else {
                int place = seek(row);
                gathered.add(values, place);
            }
        }
        return gathered.toColumn();
    }

    private void load(long row) {
        start = rows.startOfBatch(row);
        RowBatch batch = rows.batchAt(start);
        values = batch.values(column);
        end = start + batch.size();
    }
}
