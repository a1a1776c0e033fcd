package hypercube.cluster.daemon;

import hypercube.cluster.report.LogSegment;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;

/**
 * Checks a segment's file without decoding its edits. HDFS's own reader is among its servers' libraries, which a
 * supervisor cannot load.
 *
 * <p>The header is a negative version and a zero. Each edit is a byte for its kind, a length, a transaction's number, a body, and a CRC-32 of all
 * these. The length counts itself, the number and the body.
 */
final class SegmentChecksums {
    private SegmentChecksums() {}

    /** Whether the file holds every transaction of the segment, undamaged. */
    static boolean hold(Path file, LogSegment segment) throws IOException {
        var checksum = new CRC32();
        try (var in = new DataInputStream(
                new CheckedInputStream(new BufferedInputStream(Files.newInputStream(file)), checksum))) {
            if (in.readInt() >= 0 || in.readInt() != 0) {
                return false;
            }
            for (long transaction = segment.first(); transaction <= segment.last(); transaction++) {
                checksum.reset();
                in.readByte();
                long bodyBytes = (long) in.readInt() - Integer.BYTES - Long.BYTES;
                if (in.readLong() != transaction) {
                    return false;
                }
                in.skipNBytes(bodyBytes);
                if ((int) checksum.getValue() != in.readInt()) {
                    return false;
                }
            }
            return true;
        } catch (EOFException torn) {
            return false;
        }
    }
}
