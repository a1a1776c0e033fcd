package hypercube.core.layout;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.UUID;
import java.util.zip.CRC32C;

/**
 * A file of pieces, each after its length and a checksum over the file's name, the piece's number and its bytes. An empty piece
 * ends it. A reader is given no byte of a piece that is torn, damaged, out of place or from a file of another name.
 */
final class SealedFile {
    static final String DRAFT = ".draft";

    private static final int PIECE_BYTES = 1 << 18;

    interface Contents {
        void writeTo(OutputStream out) throws IOException;
    }

    private SealedFile() {}

    /** The file appears whole, and a reader of one that it replaces is not disturbed. It is its owner's alone, and not synced. */
    static void write(Path path, Contents contents) throws IOException {
        Path draft = path.resolveSibling(path.getFileName() + "." + UUID.randomUUID() + DRAFT);
        try {
            Files.createFile(draft, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
            try (var file = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(draft, WRITE)))) {
                var pieces = new PieceOutput(path, file);
                var buffered = new BufferedOutputStream(pieces, PIECE_BYTES);
                contents.writeTo(buffered);
                buffered.flush();
                pieces.writePiece(new byte[0], 0, 0);
            }
            Files.move(draft, path, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    static InputStream open(Path path) throws IOException {
        return new PieceInput(path, new DataInputStream(new BufferedInputStream(new FileInputStream(path.toFile()))));
    }

    private static int checksum(Path path, int number, byte[] bytes, int from, int count) {
        var sum = new CRC32C();
        sum.update((path.getFileName() + "/" + number + "/").getBytes(UTF_8));
        sum.update(bytes, from, count);
        return (int) sum.getValue();
    }

    /** Closing it leaves the file open. */
    private static final class PieceOutput extends OutputStream {
        private final Path path;
        private final DataOutputStream file;
        private int pieces;

        PieceOutput(Path path, DataOutputStream file) {
            this.path = path;
            this.file = file;
        }

        @Override
        public void write(int one) throws IOException {
            writePiece(new byte[] {(byte) one}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int from, int count) throws IOException {
            for (int done = 0; done < count; done += PIECE_BYTES) {
                writePiece(bytes, from + done, Math.min(PIECE_BYTES, count - done));
            }
        }

        void writePiece(byte[] bytes, int from, int count) throws IOException {
            file.writeInt(count);
            file.writeInt(checksum(path, pieces++, bytes, from, count));
            file.write(bytes, from, count);
        }
    }

    private static final class PieceInput extends InputStream {
        private final Path path;
        private final DataInputStream file;
        private final ByteBuffer piece = ByteBuffer.allocate(PIECE_BYTES).limit(0);
        private int pieces;
        private boolean hasEnded;

        PieceInput(Path path, DataInputStream file) {
            this.path = path;
            this.file = file;
        }

        @Override
        public int read() throws IOException {
            return hasMore() ? piece.get() & 0xFF : -1;
        }

        @Override
        public int read(byte[] bytes, int from, int most) throws IOException {
            if (!hasMore()) {
                return most == 0 ? 0 : -1;
            }
            int count = Math.min(most, piece.remaining());
            piece.get(bytes, from, count);
            return count;
        }

        @Override
        public void close() throws IOException {
            file.close();
        }

        private boolean hasMore() throws IOException {
            if (!piece.hasRemaining() && !hasEnded) {
                int count = file.readInt();
                int expected = file.readInt();
                if (count < 0
                        || count > PIECE_BYTES
                        || file.readNBytes(piece.array(), 0, count) < count
                        || checksum(path, pieces++, piece.array(), 0, count) != expected) {
                    throw new IOException("%s fails its checksum".formatted(path));
                }
                piece.position(0).limit(count);
                hasEnded = count == 0;
            }
            return piece.hasRemaining();
        }
    }
}
