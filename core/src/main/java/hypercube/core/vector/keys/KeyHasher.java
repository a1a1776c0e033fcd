package hypercube.core.vector.keys;

import hypercube.core.tile.ShortStrings;
import hypercube.core.tile.WordColumn;
import hypercube.core.tile.WordHash;
import hypercube.core.vector.ValueKind;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/** Hashes keys a column at a time. Under one seed, equal keys have equal hashes in every process. */
public final class KeyHasher {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long NULL_WORD = 0xD6E8FEB86659FD93L;

    private KeyHasher() {}

    /** The hashes of the first {@code count} rows. Their high bits are the best mixed. */
    public static long[] hash(List<ValueKind> kinds, WordColumn[] keys, int count, long seed) {
        long[] hashes = new long[count];
        Arrays.fill(hashes, WordHash.route(seed));
        for (int key = 0; key < keys.length; key++) {
            WordColumn column = keys[key];
            ValueKind kind = kinds.get(key);
            if (kind != ValueKind.WIDE_DECIMAL && column.heap() != null) {
                mixStrings(column, hashes);
            } else if (kind == ValueKind.FLOATING || column.heap() != null) {
                mixValues(kind, column, hashes);
            } else {
                mixWords(column.words(), column.nulls(), hashes);
            }
        }
        return hashes;
    }

    private static void mixWords(long[] words, boolean[] nulls, long[] hashes) {
        for (int row = 0; row < hashes.length; row++) {
            hashes[row] = mix(hashes[row], nulls != null && nulls[row] ? NULL_WORD : words[row]);
        }
    }

    /** A run of one string, as a shard has them, is read once. */
    private static void mixStrings(WordColumn column, long[] hashes) {
        ShortStrings.prefetch(column, hashes.length, new long[hashes.length], 0);
        long[] locations = column.words();
        byte[] heap = column.heap();
        long lastLocation = -1;
        long before = 0;
        long after = 0;
        for (int row = 0; row < hashes.length; row++) {
            if (column.isNull(row)) {
                hashes[row] = mix(hashes[row], NULL_WORD);
                continue;
            }
            if (locations[row] != lastLocation || hashes[row] != before) {
                lastLocation = locations[row];
                before = hashes[row];
                after = mixBytes(before, heap, (int) (lastLocation >>> Integer.SIZE), (int) lastLocation);
            }
            hashes[row] = after;
        }
    }

    private static void mixValues(ValueKind kind, WordColumn column, long[] hashes) {
        for (int row = 0; row < hashes.length; row++) {
            if (column.isNull(row)) {
                hashes[row] = mix(hashes[row], NULL_WORD);
            } else if (kind == ValueKind.FLOATING) {
                hashes[row] = mix(hashes[row], ValueOrder.floatingRank(column.words()[row]));
            } else if (kind == ValueKind.WIDE_DECIMAL && column.length(row) <= Long.BYTES) {
                hashes[row] = mix(hashes[row], new Int128().read(column, row).low());
            } else {
                hashes[row] = mixBytes(hashes[row], column.heap(), column.offset(row), column.length(row));
            }
        }
    }

    /** Takes 16 bytes in a step, the last of which may overlap the one before. Both factors depend on the seed. */
    private static long mixBytes(long seed, byte[] heap, int offset, int length) {
        if (length < Long.BYTES) {
            return mix(seed, ShortStrings.asWord(heap, offset, length) << Byte.SIZE | length);
        }
        long hash = mix(seed, length);
        int last = offset + length - Long.BYTES;
        for (int at = offset; at < offset + length; at += 2 * Long.BYTES) {
            long left = (long) WORD.get(heap, Math.min(at, last)) ^ hash;
            long right = (long) WORD.get(heap, Math.min(at + Long.BYTES, last)) ^ seed;
            hash = left * right ^ Math.multiplyHigh(left, right);
        }
        return mix(hash, 0);
    }

    private static long mix(long hash, long word) {
        return WordHash.index(hash + word);
    }
}
