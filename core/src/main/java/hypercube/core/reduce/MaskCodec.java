package hypercube.core.reduce;

import hypercube.core.exchange.ByteReader;
import hypercube.core.exchange.ByteWriter;

/**
 * Writes cycle masks for the network. Most have one or two bits, so a mask is a byte for each of its bits, unless its
 * whole word is shorter. See journal/decisions/semi-join-kernel.md.
 */
final class MaskCodec {
    static final int MOST_BYTES = 1 + Long.BYTES;

    /** Added to a bit's position if the mask has more. */
    private static final int MORE = 64;

    private static final byte WORD_FOLLOWS = -1;
    private static final byte ALL_BITS = -2;

    private MaskCodec() {}

    static void write(long[] masks, int from, int count, ByteWriter out) {
        for (int at = from; at < from + count; at++) {
            long mask = masks[at];
            if (mask == -1) {
                out.oneByte(ALL_BITS);
            } else if (mask == 0 || Long.bitCount(mask) >= Long.BYTES) {
                out.oneByte(WORD_FOLLOWS).word(mask);
            } else {
                for (long rest; mask != 0; mask = rest) {
                    rest = mask & mask - 1;
                    out.oneByte((byte) (Long.numberOfTrailingZeros(mask) + MORE * ((rest | -rest) >>> 63)));
                }
            }
        }
    }

    static void read(ByteReader in, long[] masks, int from, int count) {
        for (int at = from; at < from + count; at++) {
            byte code = in.oneByte();
            long mask = code >= 0 ? 1L << code : code == ALL_BITS ? -1 : in.word();
            while (code >= MORE) {
                mask |= 1L << (code = in.oneByte());
            }
            masks[at] = mask;
        }
    }
}
