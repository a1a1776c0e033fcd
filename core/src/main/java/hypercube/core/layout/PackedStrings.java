package hypercube.core.layout;

import hypercube.core.tile.ShortStrings;
import hypercube.core.tile.WordColumn;
import java.io.Serializable;
import java.util.stream.Stream;

/** Numbered strings, one after another. If they are equally long, it takes no offsets to find them. */
final class PackedStrings implements Serializable {
    private static final long serialVersionUID = 1;

    private final StoredBytes heap;
    private final int count;
    private final int commonLength;

    /** Where each string begins, and where the last ends. Null if they have a common length. */
    private final PackedWords offsets;

    /**
     * @param locations where in the source each of the first {@code size} strings lies, as in a {@link WordColumn}
     * @param isNull the strings that will never be read, or null. They are as long as suits the others
     */
    PackedStrings(byte[] source, long[] locations, int size, boolean[] isNull) {
        int shortest = Integer.MAX_VALUE;
        int longest = 0;
        long total = 0;
        for (int i = 0; i < size; i++) {
            if (isNull == null || !isNull[i]) {
                shortest = Math.min(shortest, (int) locations[i]);
                longest = Math.max(longest, (int) locations[i]);
                total += (int) locations[i];
            }
        }
        boolean isFixed = shortest == longest && (long) size * longest - total <= (long) size * Short.BYTES;
        byte[] bytes = new byte[Math.toIntExact(isFixed ? (long) size * longest : total)];
        long[] starts = isFixed ? null : new long[size + 1];
        for (int i = 0, at = 0; i < size; i++) {
            int length = isNull != null && isNull[i] ? 0 : (int) locations[i];
            ShortStrings.copy(source, (int) (locations[i] >>> Integer.SIZE), bytes, at, length);
            at += isFixed ? longest : length;
            if (!isFixed) {
                starts[i + 1] = at;
            }
        }
        this.heap = new StoredBytes(bytes);
        this.count = size;
        this.commonLength = longest;
        this.offsets = isFixed ? null : new PackedWords(starts, starts.length);
    }

    /**
     * Replaces the numbers of some strings by their locations in a new heap, which it returns.
     *
     * @param isNull those that are not wanted and get the word 0, or null
     */
    byte[] extract(long[] numbers, boolean[] isNull) {
        long total = 0;
        for (int i = 0; i < numbers.length; i++) {
            numbers[i] = isNull != null && isNull[i] ? 0 : locate((int) numbers[i]);
            total += (int) numbers[i];
        }
        byte[] extracted = new byte[(int) Math.min(total, heap.length())];
        if (total >= heap.length()) {
            heap.copy(0, extracted, 0, extracted.length);
            return extracted;
        }
        for (int i = 0, at = 0; i < numbers.length; i++) {
            int length = (int) numbers[i];
            heap.copy((int) (numbers[i] >>> Integer.SIZE), extracted, at, length);
            numbers[i] = length == 0 ? 0 : WordColumn.locate(at, length);
            at += length;
        }
        return extracted;
    }

    /** The same, but the heap is this one's own unless that is in a file. */
    byte[] share(long[] numbers, boolean[] isNull) {
        if (heap.onHeap() == null) {
            return extract(numbers, isNull);
        }
        for (int i = 0; i < numbers.length; i++) {
            numbers[i] = isNull != null && isNull[i] ? 0 : locate((int) numbers[i]);
        }
        return heap.onHeap();
    }

    boolean areEquallyLong() {
        return offsets == null;
    }

    int count() {
        return count;
    }

    /** Of one string, which must be on the heap. */
    long digest(int number) {
        return DistinctStrings.hash(heap.onHeap(), locate(number));
    }

    int longest() {
        return commonLength;
    }

    int length(int number) {
        return (int) locate(number);
    }

    Stream<StoredBytes> arrays() {
        return offsets == null ? Stream.of(heap) : Stream.of(heap, offsets.bytes());
    }

    StoredBytes heap() {
        return heap;
    }

    long locate(int number) {
        if (offsets == null) {
            return WordColumn.locate(number * commonLength, commonLength);
        }
        int start = (int) offsets.get(number);
        return WordColumn.locate(start, (int) offsets.get(number + 1) - start);
    }
}
