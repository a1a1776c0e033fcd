package hypercube.core.vector.expression;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.ValueKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Puts a column together from values that were computed for different rows. A later value replaces an earlier. */
final class ColumnAssembly {
    private record Piece(int[] rows, WordColumn values) {}

    private final ValueKind kind;
    private final int size;
    private final List<Piece> pieces = new ArrayList<>();
    private boolean hasNulls;
    private boolean hasHeap;

    ColumnAssembly(ValueKind kind, int size) {
        this.kind = kind;
        this.size = size;
    }

    /** @param rows ascending, one for each of the values */
    void put(int[] rows, WordColumn values) {
        pieces.add(new Piece(rows, values));
        hasNulls |= values.nulls() != null;
        hasHeap |= values.heap() != null;
    }

    /** Every row must have been given a value. */
    WordColumn build() {
        if (pieces.size() == 1) {
            return pieces.get(0).values;
        }
        byte[] heap = hasHeap ? moveToOneHeap() : null;
        WordColumn first = pieces.get(0).values;
        boolean coversAll = first.words().length == size;
        long[] words = coversAll ? first.words().clone() : new long[size];
        boolean[] nulls =
                coversAll && first.nulls() != null ? first.nulls().clone() : hasNulls ? new boolean[size] : null;
        pieces.subList(coversAll ? 1 : 0, pieces.size()).forEach(piece -> scatter(piece, words, nulls));
        return new WordColumn(words, nulls == null || Arrays.equals(nulls, new boolean[size]) ? null : nulls, heap);
    }

    private static void scatter(Piece piece, long[] words, boolean[] nulls) {
        int[] rows = piece.rows;
        long[] values = piece.values.words();
        for (int i = 0; i < rows.length; i++) {
            words[rows[i]] = values[i];
        }
        for (int i = 0; nulls != null && i < rows.length; i++) {
            nulls[rows[i]] = piece.values.isNull(i);
        }
    }

    private byte[] moveToOneHeap() {
        if (kind == ValueKind.WIDE_DECIMAL) {
            pieces.replaceAll(piece -> new Piece(piece.rows, WideDecimals.inHeap(piece.values)));
        }
        byte[] heap = {};
        for (int next = 0; next < pieces.size(); next++) {
            WordColumn values = compact(pieces.get(next).values, Declined.MOST_HEAP_BYTES - heap.length);
            byte[] more = Loops.heapOf(values);
            int start = heap.length;
            heap = Arrays.copyOf(heap, start + more.length);
            System.arraycopy(more, 0, heap, start, more.length);
            long[] moved = values.words().clone();
            for (int i = 0; i < moved.length; i++) {
                moved[i] += WordColumn.locate(start, 0);
            }
            pieces.set(next, new Piece(pieces.get(next).rows, Loops.column(moved, values.nulls(), null)));
        }
        return heap;
    }

    /** A heap that holds other values too is left behind. One that the values share, as a constant's, is kept. */
    private static WordColumn compact(WordColumn values, int mostBytes) {
        long bytes = TextKernels.totalLength(values);
        int heapBytes = Loops.heapOf(values).length;
        Declined.unless(Math.min(bytes, heapBytes) <= mostBytes);
        if (heapBytes <= bytes) {
            return values;
        }
        int[] all = new int[values.words().length];
        return values.gather(all, Loops.selectAll(all.length, all));
    }
}
