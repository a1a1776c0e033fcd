package hypercube.core.reduce;

import hypercube.core.exchange.ByteReader;
import hypercube.core.exchange.ByteWriter;

/** Writes a stretch of a bitmap as it is where it is dense, and as a list of gaps where it is sparse. */
final class RowSetCodec {
    private RowSetCodec() {}

    /** Returns how many bits are set in these words. It writes nothing if there are none. */
    static int write(long[] bits, int fromWord, int toWord, ByteWriter out) {
        int count = 0;
        for (int at = fromWord; at < toWord; at++) {
            count += Long.bitCount(bits[at]);
        }
        if (count == 0) {
            return 0;
        }
        boolean isDense = count > (toWord - fromWord) * 6L;
        out.number((long) count << 1 | (isDense ? 1 : 0));
        while (bits[toWord - 1] == 0) {
            toWord--;
        }
        for (int at = fromWord, last = fromWord * Long.SIZE; at < toWord; at++) {
            if (isDense) {
                out.word(bits[at]);
                continue;
            }
            for (long word = bits[at]; word != 0; word &= word - 1) {
                int position = at * Long.SIZE + Long.numberOfTrailingZeros(word);
                out.number(position - last);
                last = position;
            }
        }
        return count;
    }

    /** The set bits of a stretch that had some, counted from its start. */
    static int[] read(ByteReader in) {
        long header = in.number();
        int[] positions = new int[(int) (header >>> 1)];
        for (int count = 0, position = 0; count < positions.length; ) {
            if ((header & 1) == 0) {
                positions[count++] = position += in.smallNumber();
                continue;
            }
            for (long word = in.word(); word != 0; word &= word - 1) {
                positions[count++] = position + Long.numberOfTrailingZeros(word);
            }
            position += Long.SIZE;
        }
        return positions;
    }

    static byte[] encode(long[] bits) {
        var out = new ByteWriter();
        write(bits, 0, bits.length, out);
        return out.toArray();
    }

    static int[] decode(byte[] bytes) {
        return bytes.length == 0 ? new int[0] : read(new ByteReader(bytes));
    }
}
