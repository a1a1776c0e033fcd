package hypercube.core.layout;

import hypercube.core.tile.WordColumn;
import hypercube.core.tile.WordHash;
import java.util.Arrays;

/** Numbers the distinct strings of a column, in the order in which they first appear. */
final class DistinctStrings {
    /** A string that is not found so soon gets a second number, so that colliding strings cost space and not time. */
    private static final int MOST_PROBES = 64;

    private final byte[] heap;

    /** The upper half of a string's hash, and below that its number plus one. */
    private long[] slots = new long[256];

    private long[] locations = new long[slots.length / 2];
    private int count;
    private long bytes;

    /** @param numbers gets the number of each row's string, unless it is null */
    DistinctStrings(WordColumn column, long[] numbers) {
        heap = column.heap();
        long[] words = column.words();
        // Hashing all the strings first lets the misses in a large table overlap.
        for (int row = 0; row < numbers.length; row++) {
            numbers[row] = hash(words[row]);
        }
        for (int row = 0; row < numbers.length; row++) {
            numbers[row] = column.isNull(row) ? 0 : numberOf(words[row], numbers[row]);
        }
    }

    int count() {
        return count;
    }

    /** Their lengths, added up. */
    long bytes() {
        return bytes;
    }

    PackedStrings pack() {
        return new PackedStrings(heap, locations, count, null);
    }

    private int numberOf(long location, long hash) {
        int slot = WordHash.range(hash, slots.length);
        for (int probes = 0; slots[slot] != 0 && probes < MOST_PROBES; probes++) {
            int number = (int) slots[slot] - 1;
            if ((slots[slot] ^ hash) >>> Integer.SIZE == 0 && areEqual(locations[number], location)) {
                return number;
            }
            slot = slot + 1 & slots.length - 1;
        }
        locations[count++] = location;
        bytes += (int) location;
        slots[slot] = hash >>> Integer.SIZE << Integer.SIZE | count;
        if (count == locations.length) {
            grow();
        }
        return count - 1;
    }

    private void grow() {
        long[] before = slots;
        slots = new long[2 * before.length];
        locations = Arrays.copyOf(locations, slots.length / 2);
        for (long entry : before) {
            if (entry != 0) {
                int slot = WordHash.range(entry, slots.length);
                for (int probes = 0; slots[slot] != 0 && probes < MOST_PROBES; probes++) {
                    slot = slot + 1 & slots.length - 1;
                }
                slots[slot] = entry;
            }
        }
    }

    private long hash(long location) {
        long hash = (int) location;
        for (int done = 0; done < (int) location; done += Long.BYTES) {
            hash = Long.rotateLeft((hash ^ wordAt(location, done)) * 0x9E3779B97F4A7C15L, 29);
        }
        return WordHash.index(hash);
    }

    private boolean areEqual(long one, long other) {
        long difference = (int) one ^ (int) other;
        for (int done = 0; done < (int) one && difference == 0; done += Long.BYTES) {
            difference = wordAt(one, done) ^ wordAt(other, done);
        }
        return difference == 0;
    }

    /** Up to eight of a string's bytes, after the first {@code skipped}. */
    private long wordAt(long location, int skipped) {
        int at = (int) (location >>> Integer.SIZE) + skipped;
        int length = Math.min(Long.BYTES, (int) location - skipped);
        if (at <= heap.length - Long.BYTES) {
            return (long) StoredBytes.WORD.get(heap, at) & -1L >>> Long.SIZE - length * Byte.SIZE;
        }
        long word = 0;
        for (int i = 0; i < length; i++) {
            word |= (heap[at + i] & 0xFFL) << i * Byte.SIZE;
        }
        return word;
    }
}
