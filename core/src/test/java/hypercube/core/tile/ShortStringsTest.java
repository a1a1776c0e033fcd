package hypercube.core.tile;

import static hypercube.core.tile.WordColumn.locate;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ShortStringsTest {
    @Test
    void aCopyIsEqualUntilAnyOfItsBytesChanges() {
        var random = new Random(1);
        for (int trial = 0; trial < 20_000; trial++) {
            int length = random.nextInt(40);
            int offset = random.nextInt(9);
            int at = random.nextInt(9);
            byte[] from = new byte[offset + length + random.nextInt(20)];
            byte[] to = new byte[at + length + random.nextInt(20)];
            random.nextBytes(from);

            ShortStrings.copy(from, offset, to, at, length);
            Arrays.fill(to, at + length, to.length, (byte) 1);

            assertTrue(Arrays.equals(from, offset, offset + length, to, at, at + length));
            assertTrue(ShortStrings.equal(from, locate(offset, length), to, locate(at, length)));
            if (length > 0) {
                to[at + random.nextInt(length)]++;
                assertFalse(ShortStrings.equal(from, locate(offset, length), to, locate(at, length)));
            }
        }
    }
}
