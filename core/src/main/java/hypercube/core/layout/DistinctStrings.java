package hypercube.core.layout;

import hypercube.core.tile.WordColumn;
import hypercube.core.tile.WordHash;
import java.util.Arrays;
import java.util.Optional;

/** Numbers the distinct strings of a column, in the order in which they first appear. */
final class DistinctStrings {
    /** A string that is not found so soon gets a second number, so that colliding strings cost space and not time. */
    private static final int MOST_PROBES = 64;

    private static final int HASHED_AT_ONCE = 256;
    private static final int CACHED_STRINGS = 4096;
    private static final int FIRST_STRINGS = 128;

    /** If first appearances have more of the bytes, the rows' numbers take about what a dictionary would save. */
    private static final double MOST_FRESH_PART = 0.7;

    private final byte[] heap;
    private final long[] candidates = new long[HASHED_AT_ONCE];

    /** By slot, a string's hash, and then its length and its number plus one. */
    private long[] slots;

    private long[] locations;
    private int count;
    private long bytes;

    private DistinctStrings(byte[] heap) {
        this.heap = heap;
        makeRoomFor(FIRST_STRINGS);
    }

    /**
     * As {@link #of}, but empty if too few strings recur for a dictionary to pay. A bitmap of the hashes tells that, and how many strings
     * there will be, for a tenth of what numbering them costs.
     */
    static Optional<DistinctStrings> ifRecurring(WordColumn column, long[] numbers) {
        if (numbers.length <= 2 * CACHED_STRINGS) {
            return Optional.of(of(column, numbers));
        }
        var distinct = new DistinctStrings(column.heap());
        long[] words = column.words();
        distinct.hash(words, numbers, 0, numbers.length);
        long[] seen = new long[numbers.length / Byte.SIZE];
        int fresh = 0;
        long freshBytes = 0;
        long allBytes = 0;
        for (int row = 0; row < numbers.length; row++) {
            int at = WordHash.range(numbers[row], seen.length);
            long bit = numbers[row] ^ numbers[row] >>> Integer.SIZE;
            int isFresh = (int) (~seen[at] >>> bit) & 1;
            seen[at] |= 1L << bit;
            fresh += isFresh;
            freshBytes += isFresh * (long) (int) words[row];
            allBytes += (int) words[row];
        }
        if (fresh > numbers.length / 2 && freshBytes > MOST_FRESH_PART * allBytes) {
            return Optional.empty();
        }
        distinct.makeRoomFor(fresh + fresh / 8 + FIRST_STRINGS);
        for (int from = 0; from < numbers.length; from += HASHED_AT_ONCE) {
            distinct.number(column, numbers, from, Math.min(numbers.length, from + HASHED_AT_ONCE));
        }
        return Optional.of(distinct);
    }

    /** @param numbers gets each row's number, and 0 for a null */
    static DistinctStrings of(WordColumn column, long[] numbers) {
        return upTo(Integer.MAX_VALUE, column, numbers).orElseThrow();
    }

    /** The same, but it gives up soon after it has found more than so many. */
    static Optional<DistinctStrings> upTo(int most, WordColumn column, long[] numbers) {
        var distinct = new DistinctStrings(column.heap());
        for (int from = 0; from < numbers.length && distinct.count <= most; from += HASHED_AT_ONCE) {
            int to = Math.min(numbers.length, from + HASHED_AT_ONCE);
            distinct.hash(column.words(), numbers, from, to);
            distinct.number(column, numbers, from, to);
        }
        return Optional.of(distinct).filter(all -> all.count <= most);
    }

    long locate(int number) {
        return locations[number];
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

    private void makeRoomFor(int strings) {
        slots = new long[4 * strings];
        locations = new long[strings];
    }

    private void hash(long[] words, long[] hashes, int from, int to) {
        for (int row = from; row < to; row++) {
            hashes[row] = hash(heap, words[row]);
        }
    }

    /** Replaces the hashes of some rows by their numbers. */
    private void number(WordColumn column, long[] numbers, int from, int to) {
        long[] words = column.words();
        if (count > CACHED_STRINGS) {
            fetchCandidates(numbers, from, to);
        }
        for (int row = from; row < to; row++) {
            numbers[row] = column.isNull(row) ? 0 : numberOf(words[row], numbers[row]);
        }
    }

    /**
     * Brings into the cache the slot at which each search will begin, and the string that it names. Those are three loads that each
     * wait for the one before, but here those of many rows overlap.
     */
    private void fetchCandidates(long[] hashes, int from, int to) {
        for (int row = from; row < to; row++) {
            candidates[row - from] = slots[firstSlot(hashes[row]) + 1];
        }
        for (int i = 0; i < to - from; i++) {
            candidates[i] = locations[Math.max(0, (int) candidates[i] - 1)];
        }
        for (int i = 0; i < to - from; i++) {
            candidates[i] = heap[Math.min(heap.length - 1, (int) (candidates[i] >>> Integer.SIZE))];
        }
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
            at = nextSlot(at);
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
                    at = nextSlot(at);
                }
                System.arraycopy(before, old, slots, at, 2);
            }
        }
    }

    private int nextSlot(int at) {
        return at + 2 == slots.length ? 0 : at + 2;
    }

    private int firstSlot(long hash) {
        return 2 * WordHash.range(hash, slots.length / 2);
    }

    /** One to one among the strings of any one length up to eight bytes. */
    static long hash(byte[] heap, long location) {
        long hash = (int) location;
        for (int done = 0; done < (int) location; done += Long.BYTES) {
            hash = WordHash.index(hash ^ wordAt(heap, location, done));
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
    private static long wordAt(byte[] heap, long location, int skipped) {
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
