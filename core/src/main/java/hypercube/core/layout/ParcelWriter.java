package hypercube.core.layout;

import hypercube.core.exchange.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * Makes the parcels of one origin.
 *
 * <p>A column begins with its length and its flags. One of strings then has how many it lists, and their bytes in all. Then come a bit for each
 * null, if there is one, and the words, bit-packed. Strings have their lengths as words, followed by their bytes. Where they are few,
 * each is listed once, and the rows' numbers for them come last.
 */
final class ParcelWriter {
    private static final int SHORT_BYTES = 3 * Long.BYTES;

    private final int origin;
    private final ByteWriter out = new ByteWriter();
    private final ByteWriter assembled = new ByteWriter();
    private final int[] places = new int[ParcelSource.MOST_ENTRIES];
    private final long[] listed = new long[ParcelSource.MOST_ENTRIES];
    private long[] words = {};
    private long[] lengths = {};
    private int sequence;

    ParcelWriter(int origin) {
        this.origin = origin;
    }

    /** A parcel's rows, which are {@code rows[from..from + count)}. */
    record Picks(int shard, int[] rows, int from, int count) {}

    /** It writes a column for all the parcels before the next, so that the column is read from memory once. */
    void write(List<ParcelSource> columns, List<Picks> parcels, ObjIntConsumer<byte[]> post) {
        int most = parcels.stream().mapToInt(Picks::count).max().orElse(0);
        if (words.length < most) {
            words = new long[most];
            lengths = new long[most];
        }
        out.clear();
        int[] starts = new int[columns.size() * parcels.size() + 1];
        long[] moreBytes = new long[parcels.size()];
        for (int segment = 0; segment < starts.length - 1; segment++) {
            ParcelSource column = columns.get(segment / parcels.size());
            Picks picks = parcels.get(segment % parcels.size());
            boolean[] nulls = column.read(picks.rows(), picks.from(), picks.count(), words);
            moreBytes[segment % parcels.size()] += write(column, nulls, picks.count());
            starts[segment + 1] = out.length();
        }
        for (int parcel = 0; parcel < parcels.size(); parcel++) {
            Picks picks = parcels.get(parcel);
            byte[] bytes = assemble(starts, parcel, parcels.size());
            int more = Math.toIntExact(moreBytes[parcel]);
            post.accept(
                    new Parcel(picks.shard(), origin, sequence++, picks.count(), more, bytes).sealed(), picks.shard());
        }
    }

    private byte[] assemble(int[] starts, int parcel, int parcels) {
        assembled.clear().extend(Parcel.HEADER_BYTES);
        for (int segment = parcel; segment < starts.length - 1; segment += parcels) {
            int length = starts[segment + 1] - starts[segment];
            int at = assembled.number(length).extend(length);
            System.arraycopy(out.array(), starts[segment], assembled.array(), at, length);
        }
        // A reader loads whole words, so the last code needs room behind it.
        assembled.word(0);
        return assembled.toArray();
    }

    private long write(ParcelSource column, boolean[] nulls, int count) {
        int present = 0;
        while (nulls != null && present < count && nulls[present]) {
            present++;
        }
        boolean hasStrings = column.hasStrings() && present < count;
        boolean hasDictionary = hasStrings && column.fewStrings() > 0;
        out.number((nulls == null ? 0 : Parcel.HAS_NULLS)
                | (hasStrings ? Parcel.HAS_STRINGS : 0)
                | (hasDictionary ? Parcel.HAS_DICTIONARY : 0));
        if (hasStrings && !hasDictionary) {
            return writeStrings(column, words, count, nulls, nulls, count);
        }
        // A null takes a word that is there anyway, and so does not widen the frame.
        long filler = present < count ? words[present] : 0;
        for (int i = 0; nulls != null && i < count; i++) {
            words[i] = nulls[i] ? filler : words[i];
        }
        long bytes = 0;
        if (hasDictionary) {
            int entries = renumber(count);
            bytes = writeStrings(column, listed, entries, null, nulls, count)
                    + (long) Integer.BYTES * count
                    + (long) Long.BYTES * entries;
        } else {
            writeNulls(nulls, count);
        }
        writeWords(words, count);
        return bytes;
    }

    /** Lists the words in the order in which they first appear, and replaces each by its place in that list. */
    private int renumber(int count) {
        int entries = 0;
        for (int i = 0; i < count; i++) {
            int word = (int) words[i];
            if (places[word] >= entries || listed[places[word]] != word) {
                places[word] = entries;
                listed[entries++] = word;
            }
            words[i] = places[word];
        }
        return entries;
    }

    /**
     * @param strings their words, which become their locations
     * @param skipped those that have none, or null
     */
    private int writeStrings(
            ParcelSource column, long[] strings, int entries, boolean[] skipped, boolean[] nulls, int rows) {
        long total = 0;
        for (int i = 0; i < entries; i++) {
            strings[i] = skipped != null && skipped[i] ? 0 : column.locate(strings[i]);
            lengths[i] = (int) strings[i];
            total += lengths[i];
        }
        out.number(entries).number(total);
        writeNulls(nulls, rows);
        writeWords(lengths, entries);
        writeBytes(column.heap(), strings, entries, total);
        return (int) total;
    }

    /** Copies a short string as whole words, which is much quicker. What it copies beyond the string is overwritten. */
    private void writeBytes(StoredBytes heap, long[] locations, int count, long total) {
        int at = out.extend(Math.toIntExact(total + SHORT_BYTES));
        byte[] to = out.array();
        for (int i = 0; i < count; at += (int) locations[i++]) {
            int offset = (int) (locations[i] >>> Integer.SIZE);
            if ((int) locations[i] <= SHORT_BYTES && offset <= heap.length() - SHORT_BYTES) {
                for (int done = 0; done < SHORT_BYTES; done += Long.BYTES) {
                    StoredBytes.WORD.set(to, at + done, heap.word(offset + done));
                }
            } else {
                heap.copy(offset, to, at, (int) locations[i]);
            }
        }
        out.cutTo(at);
    }

    private void writeNulls(boolean[] nulls, int count) {
        if (nulls != null) {
            int at = out.extend((count + 7) / Byte.SIZE);
            byte[] bytes = out.array();
            Arrays.fill(bytes, at, out.length(), (byte) 0);
            for (int i = 0; i < count; i++) {
                bytes[at + (i >>> 3)] |= (byte) (nulls[i] ? 1 << (i & 7) : 0);
            }
        }
    }

    private void writeWords(long[] values, int count) {
        var frame = WordFrame.of(values, count);
        out.signedNumber(frame.least()).number(frame.lastCode()).number(frame.step());
        int at = out.extend(frame.packedBytes(count));
        frame.pack(values, count, out.array(), at);
        out.cutTo(at + ParcelReader.codeBytes(frame, count));
    }
}
