package hypercube.core.tile;

/**
 * One word of a {@link RecordLayout}, stored as its distance from the least.
 *
 * @param offset of its first byte in a record
 * @param stride the bytes of a record
 * @param mask the bits of its bytes
 */
public record RecordField(int offset, int stride, long mask, long least, long most) {
    static RecordField of(ColumnExtent extent, int offset, int stride) {
        long mask = extent.width() == 0 ? 0 : -1L >>> Long.SIZE - Byte.SIZE * extent.width();
        return new RecordField(offset, stride, mask, extent.least(), extent.most());
    }

    public long get(byte[] records, int position) {
        return inRecordAt(records, position * stride);
    }

    /** The same, by the record's first byte. */
    public long inRecordAt(byte[] records, int start) {
        return least + ((long) TileBlockWriter.WORD.get(records, start + offset) & mask);
    }
}
