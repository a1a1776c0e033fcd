package hypercube.core.layout;

import hypercube.core.exchange.ByteReader;
import hypercube.core.tile.ShortStrings;
import hypercube.core.tile.WordColumn;
import java.util.List;
import java.util.stream.IntStream;

/** Unpacks all the parcels of a shard, a column at a time. */
final class ParcelReader {
    /** Longer strings fill whole lines of the cache wherever they lie. */
    private static final int LONGEST_STAGED_STRING = 64;

    /**
     * A column of all the rows. Equal strings may share their bytes.
     *
     * @param dictionary if it is not null, the values are numbers in it
     */
    record Column(WordColumn values, DistinctStrings dictionary) {}

    private final List<Parcel> parcels;
    private final int size;

    /** By parcel and column. */
    private final int[][] starts;

    ParcelReader(List<Parcel> parcels, int columns) {
        this.parcels = parcels;
        size = Math.toIntExact(parcels.stream().mapToLong(Parcel::rows).sum());
        starts = parcels.stream().map(parcel -> startsIn(parcel, columns)).toArray(int[][]::new);
    }

    static int codeBytes(WordFrame frame, int count) {
        return (int) (((long) count * frame.bits() + 7) / Byte.SIZE);
    }

    int size() {
        return size;
    }

    /** In the order of the parcels. */
    WordColumn values(int column) {
        return new Unpacking(column, null, new long[size]).asValues();
    }

    /**
     * Each block is staged as soon as it is unpacked, while it is still in the cache.
     *
     * @param words one for each row, which the result takes for its own
     */
    Column staged(int column, BlockedOrder order, long[] words) {
        Unpacking unpacking = new Unpacking(column, order, words);
        return unpacking.heap != null && unpacking.entries <= size / 2
                ? unpacking.asNumbers()
                : new Column(unpacking.asValues(), null);
    }

    private static int[] startsIn(Parcel parcel, int columns) {
        ByteReader in = new ByteReader(parcel.bytes());
        in.skip(Parcel.HEADER_BYTES);
        int[] starts = new int[columns];
        for (int column = 0; column < columns; column++) {
            int length = in.smallNumber();
            starts[column] = in.position();
            in.skip(length);
        }
        return starts;
    }

    /** One column of one parcel, whose parts are read in their order. */
    private static final class Segment {
        final int rows;
        final int listed;
        final int stringBytes;
        private final byte[] bytes;
        private final ByteReader in;
        private final int flags;

        Segment(Parcel parcel, int start) {
            rows = parcel.rows();
            bytes = parcel.bytes();
            in = new ByteReader(bytes);
            in.skip(start);
            flags = in.smallNumber();
            listed = has(Parcel.HAS_STRINGS) ? in.smallNumber() : 0;
            stringBytes = has(Parcel.HAS_STRINGS) ? in.smallNumber() : 0;
        }

        boolean has(int flag) {
            return (flags & flag) != 0;
        }

        void readNulls(boolean[] nulls, int from) {
            if (has(Parcel.HAS_NULLS)) {
                for (int i = 0, at = in.position(); i < rows; i++) {
                    nulls[from + i] = (bytes[at + (i >>> 3)] >> (i & 7) & 1) != 0;
                }
                in.skip((rows + 7) / Byte.SIZE);
            }
        }

        void readStrings(long[] locations, int from, byte[] heap, int start) {
            readWords(locations, from, listed);
            for (int i = from, at = start; i < from + listed; i++) {
                int length = (int) locations[i];
                locations[i] = WordColumn.locate(at, length);
                at += length;
            }
            System.arraycopy(bytes, in.position(), heap, start, stringBytes);
            in.skip(stringBytes);
        }

        void readWords(long[] to, int from, int count) {
            long least = in.signedNumber();
            long lastCode = in.number();
            long step = in.number();
            WordFrame frame = new WordFrame(least, least + lastCode * step, step);
            frame.unpack(bytes, in.position(), to, from, count);
            in.skip(codeBytes(frame, count));
        }

        /** Gives each row the word of the string that it names in the list. */
        void readListed(long[] to, int from, long[] byEntry, int firstEntry) {
            readWords(to, from, rows);
            for (int row = from; row < from + rows; row++) {
                to[row] = byEntry[firstEntry + (int) to[row]];
            }
        }
    }

    private final class Unpacking {
        private final List<Segment> segments;
        private final BlockedOrder order;
        private final long[] words;
        private final boolean[] nulls;
        private final byte[] heap;
        private final int entries;
        private final boolean stagesStrings;
        private byte[] spareBytes = {};
        private int rows;
        private int heapBytes;
        private int stagedRows;
        private int stagedBytes;

        Unpacking(int column, BlockedOrder order, long[] words) {
            this.order = order;
            this.words = words;
            segments = IntStream.range(0, parcels.size())
                    .mapToObj(parcel -> new Segment(parcels.get(parcel), starts[parcel][column]))
                    .toList();
            long bytes =
                    segments.stream().mapToLong(segment -> segment.stringBytes).sum();
            entries = segments.stream().mapToInt(segment -> segment.listed).sum();
            nulls = anyHas(Parcel.HAS_NULLS) ? new boolean[size] : null;
            heap = anyHas(Parcel.HAS_STRINGS) ? new byte[Math.toIntExact(bytes)] : null;
            stagesStrings = entries > size / 2
                    && !anyHas(Parcel.HAS_DICTIONARY)
                    && bytes <= (long) LONGEST_STAGED_STRING * size;
        }

        WordColumn asValues() {
            long[] listed = anyHas(Parcel.HAS_DICTIONARY) ? new long[ParcelSource.MOST_ENTRIES] : null;
            for (Segment segment : segments) {
                segment.readNulls(nulls, rows);
                if (segment.has(Parcel.HAS_DICTIONARY)) {
                    readStrings(segment, listed, 0);
                    segment.readListed(words, rows, listed, 0);
                } else if (segment.has(Parcel.HAS_STRINGS)) {
                    readStrings(segment, words, rows);
                } else {
                    segment.readWords(words, rows, segment.rows);
                }
                finish(segment);
            }
            return new WordColumn(words, nulls, heap);
        }

        /** Numbers the strings that the parcels list, and then the rows by those. */
        Column asNumbers() {
            long[] numbers = new long[entries];
            DistinctStrings dictionary = DistinctStrings.of(readEntries(), numbers);
            int entry = 0;
            for (Segment segment : segments) {
                if (segment.has(Parcel.HAS_DICTIONARY)) {
                    segment.readListed(words, rows, numbers, entry);
                } else {
                    System.arraycopy(numbers, entry, words, rows, segment.listed);
                }
                entry += segment.listed;
                finish(segment);
            }
            return new Column(new WordColumn(words, nulls, null), dictionary);
        }

        private WordColumn readEntries() {
            long[] locations = new long[entries];
            boolean[] unused = new boolean[entries];
            int row = 0;
            int entry = 0;
            for (Segment segment : segments) {
                segment.readNulls(nulls, row);
                if (segment.has(Parcel.HAS_STRINGS)) {
                    readStrings(segment, locations, entry);
                }
                if (nulls != null && !segment.has(Parcel.HAS_DICTIONARY)) {
                    System.arraycopy(nulls, row, unused, entry, segment.listed);
                }
                row += segment.rows;
                entry += segment.listed;
            }
            return new WordColumn(locations, unused, heap);
        }

        private boolean anyHas(int flag) {
            return segments.stream().anyMatch(segment -> segment.has(flag));
        }

        private void readStrings(Segment segment, long[] locations, int from) {
            segment.readStrings(locations, from, heap, heapBytes);
            heapBytes += segment.stringBytes;
        }

        private void finish(Segment segment) {
            if (segment.has(Parcel.HAS_NULLS)) {
                clearNulls(rows, rows + segment.rows);
            }
            rows += segment.rows;
            while (order != null
                    && stagedRows < rows
                    && (rows - stagedRows >= BlockedOrder.BLOCK_ROWS || rows == size)) {
                if (nulls != null) {
                    order.stage(nulls, stagedRows);
                }
                int end = order.stage(words, stagedRows);
                if (stagesStrings) {
                    stageStrings(stagedRows, end);
                }
                stagedRows = end;
            }
        }

        private void clearNulls(int from, int to) {
            for (int row = from; row < to; row++) {
                words[row] = nulls[row] ? 0 : words[row];
            }
        }

        /** A block's strings lie together, and are put in the order of its staged rows. */
        private void stageStrings(int from, int to) {
            if (spareBytes.length < heapBytes - stagedBytes) {
                spareBytes = new byte[heapBytes - stagedBytes];
            }
            int at = 0;
            for (int row = from; row < to; row++) {
                int length = (int) words[row];
                ShortStrings.copy(heap, (int) (words[row] >>> Integer.SIZE), spareBytes, at, length);
                words[row] = length == 0 ? 0 : WordColumn.locate(stagedBytes + at, length);
                at += length;
            }
            System.arraycopy(spareBytes, 0, heap, stagedBytes, at);
            stagedBytes += at;
        }
    }
}
