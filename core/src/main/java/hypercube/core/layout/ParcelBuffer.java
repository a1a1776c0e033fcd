package hypercube.core.layout;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;

/**
 * The rows that have arrived for a shard that has yet to be built. They wait on the heap if the storage grants it, and
 * otherwise in a file. Any thread may call it, within {@link LayoutStorage#using}.
 */
final class ParcelBuffer {
    private static final int BUFFER_BYTES = 1 << 16;

    /** What the rows will take while their shard is built. Whoever adds a parcel counts it here. */
    final AtomicLong buildingBytes = new AtomicLong();

    private final LayoutStorage storage;
    private List<byte[]> onHeap = new ArrayList<>();
    private long heapBytes;
    private Path path;
    private DataOutputStream file;
    private final List<Written> inFile = new ArrayList<>();

    /** What the heap keeps of a parcel in the file. */
    private record Written(int length, long checksum) {}

    ParcelBuffer(LayoutStorage storage) {
        this.storage = storage;
    }

    synchronized void add(byte[] parcel) {
        if (storage.tryReserve(parcel.length)) {
            onHeap.add(parcel);
            heapBytes += parcel.length;
            return;
        }
        try {
            if (path == null) {
                path = storage.newFile(this::closeFile);
                file = new DataOutputStream(
                        new BufferedOutputStream(new FileOutputStream(path.toFile()), BUFFER_BYTES));
            }
            file.write(parcel);
            inFile.add(new Written(parcel.length, checksum(parcel)));
        } catch (IOException cause) {
            throw LayoutStorage.failure(path, cause);
        }
    }

    /** All the parcels, in no particular order. The buffer keeps nothing, and must not be used again. */
    synchronized List<byte[]> drain() {
        List<byte[]> parcels = onHeap;
        onHeap = null;
        storage.release(heapBytes);
        if (path == null) {
            return parcels;
        }
        try (var in = new DataInputStream(new BufferedInputStream(new FileInputStream(path.toFile()), BUFFER_BYTES))) {
            closeFile();
            for (Written parcel : inFile) {
                byte[] bytes = new byte[parcel.length()];
                in.readFully(bytes);
                if (checksum(bytes) != parcel.checksum()) {
                    throw storage.damaged(path);
                }
                parcels.add(bytes);
            }
        } catch (IOException cause) {
            throw LayoutStorage.failure(path, cause);
        }
        storage.delete(path);
        return parcels;
    }

    private static long checksum(byte[] parcel) {
        var checksum = new CRC32C();
        checksum.update(parcel);
        return checksum.getValue();
    }

    private synchronized void closeFile() throws IOException {
        try (var closing = file) {
            file = null;
        }
    }
}
