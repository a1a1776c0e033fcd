package hypercube.core.reduce;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import hypercube.core.exchange.ByteReader;
import hypercube.core.exchange.ByteWriter;
import org.junit.jupiter.api.Test;

class MaskCodecTest {
    @Test
    void masksOfEverySizeComeBackAndSparseOnesAreShort() {
        for (int bits = 0; bits <= Long.SIZE; bits++) {
            long[] masks = new long[Long.SIZE];
            for (int at = 0; at < masks.length; at++) {
                for (int bit = 0; bit < bits; bit++) {
                    masks[at] |= 1L << at + 11 * bit;
                }
            }
            var out = new ByteWriter();
            MaskCodec.write(masks, 0, masks.length, out);
            int each = bits == Long.SIZE ? 1 : bits > 0 && bits < Long.BYTES ? bits : MaskCodec.MOST_BYTES;
            assertEquals(each * masks.length, out.length());
            var in = new ByteReader(out.toArray());
            long[] read = new long[masks.length];
            MaskCodec.read(in, read, 0, read.length);
            assertArrayEquals(masks, read);
            assertFalse(in.hasMore());
        }
    }
}
