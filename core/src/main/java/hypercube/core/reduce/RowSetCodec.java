package hypercube.core.reduce;

import hypercube.core.exchange.ByteReader;
import hypercube.core.exchange.ByteWriter;
import hypercube.core.tile.RowSets;

/** Writes a stretch of a bitmap as it is where it is dense, and as a list of gaps where it is sparse. */
final class RowSetCodec {
    private static final int SPARE_PLACES = 4;

    private RowSetCodec() {}

    /** @param count how many bits are set in these words. It writes nothing if there are none */
    static void write(long[] bits, int fromWord, int toWord, int count, ByteWriter out) {
        if (!isDense(count, toWord - fromWord)) {
            // With room to spare, it is filled without a branch for each bit.
            int[] positions = new int[count + SPARE_PLACES];
            RowSets.append(bits, fromWord * Long.SIZE, toWord * Long.SIZE, positions, 0);
            write(positions, 0, count, fromWord, toWord, out);
            return;
        }
        out.number((long) count << 1 | 1);
        while (bits[toWord - 1] == 0) {
            toWord--;
        }
        for (int at = fromWord; at < toWord; at++) {
            out.word(bits[at]);
        }
    }

    /** The same for a part of an ascending list of the set bits, which all lie in these words. */
    static void write(int[] positions, int from, int to, int fromWord, int toWord, ByteWriter out) {
        int start = fromWord * Long.SIZE;
        if (isDense(to - from, toWord - fromWord)) {
            long[] bits = new long[toWord - fromWord];
            for (int at = from; at < to; at++) {
                RowSets.add(bits, positions[at] - start);
            }
            write(bits, 0, bits.length, to - from, out);
        } else if (from < to) {
            out.number((long) (to - from) << 1).gaps(start, positions, from, to);
        }
    }

    private static boolean isDense(int count, int words) {
        return count > words * 6L;
    }

    /** How many bits are set in the stretch that begins with this number. */
    static int count(long header) {
        return (int) (header >>> 1);
    }

    /**
     * Puts the set bits of a stretch that had some into the array, from {@code at} on.
     *
     * @param header its first number, which has been read
     * @param start the position of its first bit
     */
    static void read(long header, ByteReader in, int start, int[] positions, int at) {
        int end = at + count(header);
        if ((header & 1) == 0) {
            for (int position = start; at < end; at++) {
                positions[at] = position += in.smallNumber();
            }
        }
        for (int position = start; at < end; position += Long.SIZE) {
            for (long word = in.word(); word != 0; word &= word - 1) {
                positions[at++] = position + Long.numberOfTrailingZeros(word);
            }
        }
    }

    static int[] decode(byte[] bytes) {
        var in = new ByteReader(bytes);
        long header = bytes.length == 0 ? 0 : in.number();
        int[] positions = new int[count(header)];
        read(header, in, 0, positions, 0);
        return positions;
    }
}
