package hypercube.core.route;

import hypercube.core.tile.WordHash;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * Numbers the repeats of each row in a split. Spreading by a row and its number scatters equal rows too, and sends the
 * same multiset to each tile whatever order the rows are read in. So it may forget no row, and a large table of them is
 * kept in a mapped file.
 */
final class DuplicateRowCounter implements AutoCloseable {
    private static final int SLOT_BYTES = Long.BYTES + Integer.BYTES;
    private static final int MOST_SLOTS_ON_HEAP = 1 << 19;
    private static final int SEGMENT_SLOTS = 1 << 24;

    private final Supplier<Path> scratchFile;
    private Table table;
    private int distinct;

    DuplicateRowCounter(Supplier<Path> scratchFile) {
        this.scratchFile = scratchFile;
        this.table = new Table(64);
    }

    int next(long hash) {
        if (4L * distinct > 3L * table.slots) {
            grow();
        }
        int at = table.find(hash);
        int earlier = table.count(at);
        distinct += earlier == 0 ? 1 : 0;
        table.put(at, hash, earlier + 1);
        return earlier;
    }

    @Override
    public void close() {
        table.close();
    }

    private void grow() {
        var larger = new Table(Math.multiplyExact(2, table.slots));
        try (Table old = table) {
            table = larger;
            for (int at = 0; at < old.slots; at++) {
                if (old.count(at) != 0) {
                    table.put(table.find(old.hash(at)), old.hash(at), old.count(at));
                }
            }
        }
    }

    /** Each slot has a hash and its count, which is 0 if the slot is free. */
    private final class Table implements AutoCloseable {
        final int slots;
        private final ByteBuffer[] segments;
        private final Path file;

        Table(int slots) {
            this.slots = slots;
            this.segments = new ByteBuffer[Math.max(1, slots / SEGMENT_SLOTS)];
            this.file = slots <= MOST_SLOTS_ON_HEAP ? null : scratchFile.get();
            if (file == null) {
                segments[0] = ByteBuffer.allocate(slots * SLOT_BYTES);
            } else {
                map(Math.min(slots, SEGMENT_SLOTS) * SLOT_BYTES);
            }
        }

        int find(long hash) {
            int at = WordHash.slot(hash, slots);
            while (count(at) != 0 && hash(at) != hash) {
                at = at + 1 & slots - 1;
            }
            return at;
        }

        long hash(int at) {
            return segments[at / SEGMENT_SLOTS].getLong(at % SEGMENT_SLOTS * SLOT_BYTES);
        }

        int count(int at) {
            return segments[at / SEGMENT_SLOTS].getInt(at % SEGMENT_SLOTS * SLOT_BYTES + Long.BYTES);
        }

        void put(int at, long hash, int count) {
            int offset = at % SEGMENT_SLOTS * SLOT_BYTES;
            segments[at / SEGMENT_SLOTS].putLong(offset, hash).putInt(offset + Long.BYTES, count);
        }

        /** Cutting the file to nothing returns its space at once, although it is still mapped. */
        @Override
        public void close() {
            Arrays.fill(segments, null);
            if (file != null) {
                try {
                    new FileOutputStream(file.toFile()).close();
                } catch (IOException resisted) {
                    // Its space then returns when the collector finds that nothing refers to it.
                }
                file.toFile().delete();
            }
        }

        /** It writes the zeros first, since a full disk would turn a write through the mapping into a signal. */
        private void map(int segmentBytes) {
            try (var out = new FileOutputStream(file.toFile());
                    var channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
                byte[] zeros = new byte[1 << 16];
                for (int segment = 0; segment < segments.length; segment++) {
                    for (int written = 0; written < segmentBytes; written += zeros.length) {
                        out.write(zeros);
                    }
                    segments[segment] =
                            channel.map(FileChannel.MapMode.READ_WRITE, (long) segment * segmentBytes, segmentBytes);
                }
            } catch (IOException cause) {
                close();
                throw new UncheckedIOException(
                        "Cannot write %s, which counts a split's rows: %s".formatted(file, cause.getMessage()), cause);
            }
        }
    }
}
