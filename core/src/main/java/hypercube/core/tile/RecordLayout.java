package hypercube.core.tile;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** How an index stores a row: as one record, in which each column takes as few whole bytes as its extent needs. */
public final class RecordLayout {
    private static final VarHandle WORD = TileBlockWriter.WORD;
    private static final VarHandle HALF_WORD =
            MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    /** Where a column's values are. */
    public enum Storage {
        WORDS,
        /** Wide values of which none is longer than a word. */
        IN_RECORD,
        IN_HEAP;

        static Storage of(ColumnExtent extent) {
            return !extent.wide() ? WORDS : extent.most() <= Long.BYTES ? IN_RECORD : IN_HEAP;
        }
    }

    /**
     * The fields of a column. One that it does not need takes no bytes.
     *
     * @param words its values, or the lengths of wide ones
     * @param bytes a wide value itself, or its place in the heap
     */
    public record Column(Storage storage, RecordField words, RecordField nulls, RecordField bytes) {}

    private final int stride;
    private final RecordField weights;
    private final List<Integer> held;
    private final Column[] columns;

    /** @param ownBytes so many at the start of each record are left to the caller */
    public RecordLayout(List<Integer> held, RowExtents extents, int ownBytes) {
        List<ColumnExtent> parts = new ArrayList<>();
        held.forEach(column -> parts.addAll(partsOf(extents.column(column))));
        parts.add(extents.weights());
        this.held = held;
        this.stride = Math.max(
                Integer.BYTES,
                ownBytes + parts.stream().mapToInt(ColumnExtent::width).sum());
        this.columns = new Column[held.stream().reduce(-1, Math::max) + 1];
        Iterator<RecordField> fields = fieldsOf(parts, ownBytes, stride).iterator();
        for (int column : held) {
            columns[column] =
                    new Column(Storage.of(extents.column(column)), fields.next(), fields.next(), fields.next());
        }
        this.weights = fields.next();
    }

    public int recordBytes() {
        return stride;
    }

    /** Whether some values are too long for a record. */
    public boolean needsHeap() {
        return held.stream().anyMatch(column -> columns[column].storage == Storage.IN_HEAP);
    }

    public RecordField weights() {
        return weights;
    }

    public Column column(int column) {
        return columns[column];
    }

    /** The bytes from one {@link #stage staged} record to the next. Fields are written as whole words, and overrun. */
    public int stagedStride() {
        return stride + Long.BYTES;
    }

    /** Makes a record of each picked row. */
    public void stage(BlockCursor cursor, int heapStart, byte[] staged) {
        int count = cursor.picked();
        for (int number : held) {
            Column column = columns[number];
            stage(column.words, cursor.words(number), count, staged);
            if (column.nulls.mask() != 0) {
                stage(column.nulls, cursor.nulls(number), count, staged);
            }
            if (column.storage == Storage.IN_RECORD) {
                stage(column.bytes, cursor.leadingBytes(number, (int) column.words.most()), count, staged);
            } else if (column.storage == Storage.IN_HEAP) {
                stage(column.bytes, cursor.offsets(number, heapStart), count, staged);
            }
        }
        if (weights.mask() != 0) {
            stage(weights, cursor.weights(), count, staged);
        }
    }

    /** Copies one record and no byte beyond it, as pieces that may overlap. */
    public static void copy(byte[] source, int from, byte[] target, int to, int stride) {
        if (stride < Long.BYTES) {
            int last = stride - Integer.BYTES;
            HALF_WORD.set(target, to, (int) HALF_WORD.get(source, from));
            HALF_WORD.set(target, to + last, (int) HALF_WORD.get(source, from + last));
        } else if (stride <= 4 * Long.BYTES) {
            copyEnds(source, from, target, to, stride);
            if (stride > 2 * Long.BYTES) {
                copyEnds(source, from + Long.BYTES, target, to + Long.BYTES, stride - 2 * Long.BYTES);
            }
        } else {
            System.arraycopy(source, from, target, to, stride);
        }
    }

    /** Copies the word that begins a stretch and the word that ends it. */
    private static void copyEnds(byte[] source, int from, byte[] target, int to, int length) {
        WORD.set(target, to, (long) WORD.get(source, from));
        WORD.set(target, to + length - Long.BYTES, (long) WORD.get(source, from + length - Long.BYTES));
    }

    private void stage(RecordField field, long[] words, int count, byte[] staged) {
        long distances = 0;
        for (int i = 0, step = stagedStride(); i < count; i++) {
            long distance = words[i] - field.least();
            distances |= distance;
            WORD.set(staged, i * step + field.offset(), distance);
        }
        if ((distances & ~field.mask()) != 0) {
            throw new IllegalStateException("A row has a value outside the extent that was noted for it: " + field);
        }
    }

    private static List<ColumnExtent> partsOf(ColumnExtent column) {
        ColumnExtent bytes = switch (Storage.of(column)) {
            case WORDS -> ColumnExtent.between(0, 0);
            case IN_HEAP -> ColumnExtent.between(0, Integer.MAX_VALUE);
            case IN_RECORD -> ColumnExtent.between(0, column.most() == 0 ? 0 : 1L << Byte.SIZE * (column.most() - 1));
        };
        return List.of(column, ColumnExtent.between(0, column.nullable() ? 1 : 0), bytes);
    }

    private static List<RecordField> fieldsOf(List<ColumnExtent> parts, int firstOffset, int stride) {
        List<RecordField> fields = new ArrayList<>();
        int offset = firstOffset;
        for (ColumnExtent part : parts) {
            fields.add(RecordField.of(part, offset, stride));
            offset += part.width();
        }
        return fields;
    }
}
