package hypercube.store.disk;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.io.OutputStream;
import java.io.Serializable;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * What a snapshot records of a whole file. A local disk keeps a CRC-32 of each chunk and HDFS a CRC-32C. Either kind adds
 * up to that of the whole file, so a disk's own checksums can be held against this record without reading the data.
 * The components' names are part of the stored format.
 *
 * @param crc32 null if it is not known
 * @param crc32c null if it is not known
 * @param original the {@link DiskChecksums#identity} of the file that these were taken from, or null
 * @param adopted whether they were taken from a file that had no checksums, and so may have been damaged before
 */
public record FileChecksum(Long crc32, Long crc32c, String original, boolean adopted) implements Serializable {
    public static final FileChecksum UNKNOWN = new FileChecksum(null, null, null, false);

    public static FileChecksum of(byte[] bytes) {
        var sink = new Sink();
        sink.write(bytes, 0, bytes.length);
        return sink.checksum();
    }

    @JsonIgnore
    public boolean isKnown() {
        return crc32 != null || crc32c != null;
    }

    /** True if the two have a kind of checksum in common, and differ in none. */
    public boolean confirms(FileChecksum other) {
        boolean shareCrc32 = crc32 != null && other.crc32 != null;
        boolean shareCrc32c = crc32c != null && other.crc32c != null;
        return (shareCrc32 || shareCrc32c)
                && (!shareCrc32 || crc32.equals(other.crc32))
                && (!shareCrc32c || crc32c.equals(other.crc32c));
    }

    public FileChecksum takenFrom(String identity) {
        return new FileChecksum(crc32, crc32c, identity, adopted);
    }

    FileChecksum asAdopted() {
        return new FileChecksum(crc32, crc32c, original, true);
    }

    /** Makes the checksum of the bytes that are written to it. */
    public static final class Sink extends OutputStream {
        private final CRC32 crc32 = new CRC32();
        private final CRC32C crc32c = new CRC32C();

        @Override
        public void write(int value) {
            crc32.update(value);
            crc32c.update(value);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            crc32.update(bytes, offset, length);
            crc32c.update(bytes, offset, length);
        }

        public FileChecksum checksum() {
            return new FileChecksum(crc32.getValue(), crc32c.getValue(), null, false);
        }
    }
}
