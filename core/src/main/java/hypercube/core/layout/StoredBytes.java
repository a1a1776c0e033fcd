package hypercube.core.layout;

import hypercube.core.tile.WordHash;
import java.io.Serializable;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/**
 * An array of a shard. It is made on the heap, and {@link LayoutStorage} may move it to a mapped file before anybody else
 * sees it. Every read is checked against its bounds in either place, and in a file against checksums too.
 */
final class StoredBytes implements Serializable {
    private static final long serialVersionUID = 1;

    static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final int length;
    private byte[] onHeap;
    private transient MappedWords mapped;

    StoredBytes(byte[] bytes) {
        this.length = bytes.length;
        this.onHeap = bytes;
    }

    static StoredBytes ofWords(long[] words) {
        var bytes = ByteBuffer.allocate(Math.multiplyExact(words.length, Long.BYTES));
        bytes.order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().put(words);
        return new StoredBytes(bytes.array());
    }

    int length() {
        return length;
    }

    /** The eight bytes from this offset on, the least significant first. */
    long word(int offset) {
        return onHeap != null ? (long) WORD.get(onHeap, offset) : mapped.word(offset);
    }

    void copy(int offset, byte[] to, int at, int count) {
        if (onHeap != null) {
            System.arraycopy(onHeap, offset, to, at, count);
        } else {
            mapped.copy(offset, to, at, count);
        }
    }

    /** For an array that has not been moved. */
    long checksum() {
        var sum = new CRC32C();
        sum.update(onHeap);
        return WordHash.route(sum.getValue());
    }

    /** Null once the array has been moved. */
    byte[] onHeap() {
        return onHeap;
    }

    /** @param copy has the same bytes */
    void moveTo(MappedWords copy) {
        mapped = copy;
        onHeap = null;
    }

    private Object writeReplace() {
        if (onHeap != null) {
            return this;
        }
        byte[] bytes = new byte[length];
        mapped.copy(0, bytes, 0, length);
        return new StoredBytes(bytes);
    }
}
