package hypercube.core.vector.keys;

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
            if (kind == ValueKind.FLOATING || column.heap() != null) {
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

    private static void mixValues(ValueKind kind, WordColumn column, long[] hashes) {
        for (int row = 0; row < hashes.length; row++) {
            if (column.isNull(row)) {
                hashes[row] = mix(hashes[row], NULL_WORD);
            } else if (kind == ValueKind.FLOATING) {
                hashes[row] = mix(hashes[row], ValueOrder.floatingRank(column.words()[row]));
            } else if (kind == ValueKind.WIDE_DECIMAL && column.length(row) <= Long.BYTES) {
                hashes[row] = mix(hashes[row], ValueOrder.unscaled(column, row).longValue());
            } else {
                hashes[row] = mixBytes(hashes[row], column.heap(), column.offset(row), column.length(row));
            }
        }
    }

    private static long mixBytes(long hash, byte[] heap, int offset, int length) {
        int at = offset;
        int rest = length;
        for (; rest >= Long.BYTES; at += Long.BYTES, rest -= Long.BYTES) {
            hash = mix(hash, (long) WORD.get(heap, at));
        }
        long tail = 0;
        if (at <= heap.length - Long.BYTES) {
            tail = (long) WORD.get(heap, at) & (1L << Byte.SIZE * rest) - 1;
        } else {
            for (int i = 0; i < rest; i++) {
                tail |= (heap[at + i] & 0xFFL) << Byte.SIZE * i;
            }
        }
        return mix(hash, tail << Byte.SIZE | rest);
    }

    private static long mix(long hash, long word) {
        return WordHash.index(hash + word);
    }
}
