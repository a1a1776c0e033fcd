package hypercube.gateway.result;

import java.io.ByteArrayOutputStream;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.util.Iterator;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.unsafe.Platform;

/** A few rows in one array, each after its length, small enough to travel in a task's reply. */
record PackedRows(byte[] bytes, int count, int width) implements Iterable<InternalRow>, Serializable {
    /** Takes rows until there are none left or a limit is reached. */
    static PackedRows take(Iterator<InternalRow> rows, StructType schema, int maxRows, int maxBytes) {
        var packed = new ByteArrayOutputStream();
        var length = ByteBuffer.allocate(Long.BYTES);
        UnsafeProjection toUnsafe = null;
        int count = 0;
        for (; count < maxRows && packed.size() < maxBytes && rows.hasNext(); count++) {
            InternalRow row = rows.next();
            if (!(row instanceof UnsafeRow)) {
                toUnsafe = toUnsafe == null ? UnsafeProjection.create(schema) : toUnsafe;
                row = toUnsafe.apply(row);
            }
            byte[] bytes = ((UnsafeRow) row).getBytes();
            packed.writeBytes(length.putLong(0, bytes.length).array());
            packed.writeBytes(bytes);
        }
        return new PackedRows(packed.toByteArray(), count, schema.length());
    }

    @Override
    public Iterator<InternalRow> iterator() {
        var cursor = ByteBuffer.wrap(bytes);
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                return cursor.hasRemaining();
            }

            @Override
            public InternalRow next() {
                int length = (int) cursor.getLong();
                var row = new UnsafeRow(width);
                row.pointTo(bytes, Platform.BYTE_ARRAY_OFFSET + cursor.position(), length);
                cursor.position(cursor.position() + length);
                return row;
            }
        };
    }
}
