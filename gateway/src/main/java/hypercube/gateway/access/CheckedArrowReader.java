package hypercube.gateway.access;

import java.io.IOException;
import java.util.Iterator;
import java.util.Objects;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BaseLargeVariableWidthVector;
import org.apache.arrow.vector.BaseVariableWidthVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.complex.ListVector;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.apache.arrow.vector.ipc.message.ArrowFieldNode;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;
import org.sparkproject.connect.protobuf.ByteString;

/** Checks the offsets of all the values that Spark would read from Arrow data. Arrow itself checks the other reads. */
final class CheckedArrowReader extends ArrowStreamReader {
    private static final long MOST_BYTES = 1L << 30;

    /** The lengths that the sender gave, for each column and then for those within it. Arrow pads a short column. */
    private Iterator<ArrowFieldNode> lengths;

    private CheckedArrowReader(ByteString data, BufferAllocator memory) {
        super(data.newInput(), memory);
    }

    /** Throws if the data is anything but one well-formed stream. */
    static void check(ByteString data) throws IOException {
        try (var memory = new RootAllocator(MOST_BYTES);
                var batches = new CheckedArrowReader(data, memory)) {
            while (batches.loadNextBatch()) {
                batches.checkLoadedBatch();
            }
            Objects.checkIndex(data.size(), batches.bytesRead() + 1);
        }
    }

    @Override
    protected void loadRecordBatch(ArrowRecordBatch batch) {
        lengths = batch.getNodes().iterator();
        super.loadRecordBatch(batch);
    }

    private void checkLoadedBatch() throws IOException {
        var batch = getVectorSchemaRoot();
        batch.getFieldVectors().forEach(column -> checkValues(column, batch.getRowCount()));
    }

    /** Only so many from the start are read. The offsets beyond them may be anything, as in a slice of a table. */
    private void checkValues(FieldVector column, long values) {
        Objects.checkIndex(values, lengths.next().getLength() + 1L);
        if (column instanceof BaseVariableWidthVector || column instanceof BaseLargeVariableWidthVector) {
            Objects.checkIndex(
                    lastOffset(column, values), column.getDataBuffer().capacity() + 1);
        }
        long inner = column instanceof ListVector ? lastOffset(column, values) : values;
        column.getChildrenFromFields().forEach(child -> checkValues(child, inner));
    }

    /** None may be less than the one before, since Spark would take the difference for a length. */
    private static long lastOffset(FieldVector column, long values) {
        var offsets = column.getOffsetBuffer();
        long last = 0;
        for (long at = 0; values > 0 && at <= values; at++) {
            long next = column instanceof BaseLargeVariableWidthVector
                    ? offsets.getLong(at * Long.BYTES)
                    : offsets.getInt(at * Integer.BYTES);
            Objects.checkFromToIndex(last, next, Long.MAX_VALUE);
            last = next;
        }
        return last;
    }
}
