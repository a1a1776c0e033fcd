package hypercube.core.layout;

import hypercube.core.tile.WordColumn;
import hypercube.core.tile.WordHash;
import java.util.Arrays;

/** Numbers the distinct strings of a column, in the order in which they first appear. */
final class DistinctStrings {
    /** A string that is not found so soon gets a second number, so that colliding strings cost space and not time. */
    private static final int MOST_PROBES = 64;

    private final byte[] heap;

    /** By slot, a string's hash, and then its length and its number plus one. */
    private long[] slots = new long[512];

    private long[] locations = new long[slots.length / 4];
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
        int length = (int) location;
        int at = firstSlot(hash);
        for (int probes = 0; slots[at + 1] != 0 && probes < MOST_PROBES; probes++) {
            int number = (int) slots[at + 1] - 1;
            if (slots[at] == hash
                    && slots[at + 1] >>> Integer.SIZE == length
                    && (length <= Long.BYTES || areEqual(locations[number], location))) {
                return number;
            }
            at = at + 2 & slots.length - 1;
        }
        locations[count++] = location;
        bytes += length;
        slots[at] = hash;
        slots[at + 1] = (long) length << Integer.SIZE | count;
        if (count == locations.length) {
            grow();
        }
        return count - 1;
    }

    private void grow() {
        long[] before = slots;
        slots = new long[2 * before.length];
        locations = Arrays.copyOf(locations, slots.length / 4);
        for (int old = 0; old < before.length; old += 2) {
            if (before[old + 1] != 0) {
                int at = firstSlot(before[old]);
                for (int probes = 0; slots[at + 1] != 0 && probes < MOST_PROBES; probes++) {
                    at = at + 2 & slots.length - 1;
                }
                System.arraycopy(before, old, slots, at, 2);
            }
        }
    }

    private int firstSlot(long hash) {
        return 2 * WordHash.range(hash, slots.length / 2);
    }

    /** One to one among the strings of any one length up to eight bytes. */
    private long hash(long location) {
        long hash = (int) location;
        for (int done = 0; done < (int) location; done += Long.BYTES) {
            hash = WordHash.index(hash ^ wordAt(location, done));
        }
        return hash;
    }

    /** For strings of the same length, which is more than a word. */
    private boolean areEqual(long one, long other) {
        int first = (int) (one >>> Integer.SIZE);
        int second = (int) (other >>> Integer.SIZE);
        int last = (int) one - Long.BYTES;
        long difference = word(first + last) ^ word(second + last);
        for (int done = 0; done < last; done += Long.BYTES) {
            difference |= word(first + done) ^ word(second + done);
        }
        return difference == 0;
    }

    private long word(int at) {
        return (long) StoredBytes.WORD.get(heap, at);
    }

    /** Up to eight of a string's bytes, after the first {@code skipped}. */
    private long wordAt(long location, int skipped) {
        int at = (int) (location >>> Integer.SIZE) + skipped;
        int length = Math.min(Long.BYTES, (int) location - skipped);
        if (at <= heap.length - Long.BYTES) {
            return word(at) & -1L >>> Long.SIZE - length * Byte.SIZE;
        }
        long word = 0;
        for (int i = 0; i < length; i++) {
            word |= (heap[at + i] & 0xFFL) << i * Byte.SIZE;
        }
        return word;
    }
}
