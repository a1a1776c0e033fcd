package hypercube.store.table;

import hypercube.store.disk.StoreDisk;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.hadoop.fs.Path;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;

/** Lets Iceberg read and write its small metadata files on a {@link StoreDisk}, which syncs them. */
@SuppressWarnings("serial") // It never leaves the driver.
record DiskFileIO(StoreDisk disk) implements FileIO {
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
        try {
            return new InMemoryInputFile(location, disk.read(nameOf(location)));
        } catch (IOException failure) {
            throw new ReadFailure(failure);
        }
    }

    @Override
    public OutputFile newOutputFile(String location) {
        return new OutputFile() {
            @Override
            public PositionOutputStream create() {
                return new WrittenOnClose(disk, nameOf(location));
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
        private final StoreDisk disk;
        private final String name;
        private boolean written;

        WrittenOnClose(StoreDisk disk, String name) {
            this.disk = disk;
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
                disk.write(name, bytes.toByteArray());
                written = true;
            }
        }
    }
}
