package hypercube.store.table;

import hypercube.store.disk.DiskChecksums;
import hypercube.store.disk.FileChecksum;
import hypercube.store.disk.StoreDisk;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.fs.ChecksumException;
import org.apache.hadoop.fs.Path;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;

/**
 * Lets Iceberg read and write one snapshot's small metadata files on a {@link StoreDisk}, which syncs them.
 *
 * @param seal what each file must match; empty if the snapshot has no {@link SnapshotSeal}
 * @param seen gains the checksum of each file that is read or written
 * @param fetched gains the bytes of each file that is read
 */
@SuppressWarnings("serial") // It never leaves the driver.
record DiskFileIO(
        StoreDisk disk, Map<String, FileChecksum> seal, Map<String, FileChecksum> seen, Map<String, byte[]> fetched)
        implements FileIO {
    DiskFileIO(StoreDisk disk, Map<String, FileChecksum> seal) {
        this(disk, seal, new ConcurrentHashMap<>(), new ConcurrentHashMap<>());
    }

    /** The disk's own failure. Iceberg throws other {@link UncheckedIOException}s for bytes that it cannot parse. */
    static final class ReadFailure extends UncheckedIOException {
        ReadFailure(IOException cause) {
            super(cause);
        }
    }

    /** Iceberg records absolute locations. Only {@code data/LOAD/FILE} of each counts, so a store can be moved. */
    static String nameOf(String location) {
        String[] parts = location.split("/");
        return String.join(Path.SEPARATOR, parts[parts.length - 3], parts[parts.length - 2], parts[parts.length - 1]);
    }

    @Override
    public InputFile newInputFile(String location) {
        return new InMemoryInputFile(location, verified(nameOf(location)));
    }

    byte[] verified(String name) {
        return fetched.computeIfAbsent(name, this::fetch);
    }

    private byte[] fetch(String name) {
        try {
            byte[] bytes = read(name);
            FileChecksum found = FileChecksum.of(bytes);
            if (!seal.isEmpty() && !found.confirms(seal.getOrDefault(name, FileChecksum.UNKNOWN))) {
                throw new IllegalStateException(name + " fails its checksum");
            }
            seen.put(name, found);
            return bytes;
        } catch (IOException failure) {
            throw new ReadFailure(failure);
        }
    }

    /** A seal outranks a checksum file. */
    private byte[] read(String name) throws IOException {
        try {
            return disk.read(name);
        } catch (ChecksumException mismatch) {
            if (seal.isEmpty()) {
                throw mismatch;
            }
            try (InputStream in = DiskChecksums.of(disk).open(name)) {
                return in.readAllBytes();
            }
        }
    }

    @Override
    public OutputFile newOutputFile(String location) {
        return new OutputFile() {
            @Override
            public PositionOutputStream create() {
                return new WrittenOnClose(DiskFileIO.this, nameOf(location));
            }

            @Override
            public PositionOutputStream createOrOverwrite() {
                return create();
            }

            @Override
            public String location() {
                return location;
            }

            @Override
            public InputFile toInputFile() {
                return newInputFile(location);
            }
        };
    }

    /** Unused files are the collector's business. */
    @Override
    public void deleteFile(String location) {}

    private static final class WrittenOnClose extends PositionOutputStream {
        private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        private final DiskFileIO io;
        private final String name;
        private boolean written;

        WrittenOnClose(DiskFileIO io, String name) {
            this.io = io;
            this.name = name;
        }

        @Override
        public long getPos() {
            return bytes.size();
        }

        @Override
        public void write(int value) {
            bytes.write(value);
        }

        @Override
        public void close() throws IOException {
            if (!written) {
                byte[] contents = bytes.toByteArray();
                io.disk.write(name, contents);
                io.seen.put(name, FileChecksum.of(contents));
                written = true;
            }
        }
    }
}
