package hypercube.core.join;

import hypercube.core.tile.RecordField;
import hypercube.core.tile.RecordLayout;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * Sorts a stretch of records by radix, the highest digits first. It uses bounded scratch space however long the stretch
 * is, since the rows of one hub may be a large part of a cell.
 */
final class RecordSorter {
    private static final int MOST_SCRATCH_BYTES = 2 << 20;
    private static final int INSERTION_SORT_ROWS = 16;
    private static final int MOST_DIGIT_BITS = 12;
    /** Few enough digits that the next record of each stays in the first cache. */
    private static final int IN_PLACE_DIGIT_BITS = 8;

    private static final int DIGITS_BETWEEN_CHECKS = 64;

    /** Room for the records of a stretch that {@link #makeRoom fits}, and for a digit of each. */
    byte[] scratch = {};

    int[] digits = {};

    private final byte[] records;
    private final int stride;
    private final RecordField[] fields;
    /** By level, the bits to invert in a negative word, so that doubles sort as longs. */
    private final long[] inversions;

    private final Runnable stopIfCancelled;
    private final byte[] held;

    RecordSorter(byte[] records, RecordLayout layout, RowOrder order, Runnable stopIfCancelled) {
        this.records = records;
        this.stride = layout.recordBytes();
        this.fields = order.sorted().stream()
                .map(column -> layout.column(column).words())
                .toArray(RecordField[]::new);
        this.inversions = new long[fields.length];
        this.inversions[fields.length - 1] = order.seeksFloating() ? Long.MAX_VALUE : 0;
        this.stopIfCancelled = stopIfCancelled;
        this.held = new byte[stride];
    }

    static long ordered(long word, long inversion) {
        return word ^ word >> 63 & inversion;
    }

    /** How far to shift a distance of at most {@code span} to leave so many bits of it. */
    static int shiftFor(long span, int bits) {
        return Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(span) - bits);
    }

    /** The bits of a digit that has about as many values as there are rows. */
    static int digitBits(int rows) {
        return Math.min(MOST_DIGIT_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(rows));
    }

    int levels() {
        return fields.length;
    }

    RecordField field(int level) {
        return fields[level];
    }

    long inversion(int level) {
        return inversions[level];
    }

    /** Returns false if the scratch space may not hold so many records. */
    boolean makeRoom(int rows) {
        boolean fits = rows <= MOST_SCRATCH_BYTES / stride;
        if (fits && digits.length <= rows) {
            digits = new int[rows + rows / 8 + 1];
            scratch = new byte[digits.length * stride + Long.BYTES];
        }
        return fits;
    }

    /** Sorts records that are equal at the levels before this one. */
    void sort(int from, int to, int level) {
        if (level == fields.length) {
            return;
        } else if (to - from <= INSERTION_SORT_ROWS) {
            for (int at = from + 1; at < to; at++) {
                insert(from, at, level);
            }
            return;
        }
        long least = Long.MAX_VALUE;
        long most = Long.MIN_VALUE;
        for (int at = from; at < to; at++) {
            long word = word(level, at);
            least = Math.min(least, word);
            most = Math.max(most, word);
        }
        if (least == most) {
            sort(from, to, level + 1);
        } else {
            divide(from, to, level, least, most - least);
        }
    }

    /** Moves a record back to its place among the sorted ones that begin at {@code from}. Returns whether it moved. */
    boolean insert(int from, int position, int level) {
        int place = position;
        while (place > from && isBefore(position, place - 1, level)) {
            place--;
        }
        if (place < position) {
            RecordLayout.copy(records, position * stride, held, 0, stride);
            System.arraycopy(records, place * stride, records, (place + 1) * stride, (position - place) * stride);
            RecordLayout.copy(held, 0, records, place * stride, stride);
        }
        return place < position;
    }

    /** A stable counting sort by {@link #digits}. Leaves in {@code ends} where each digit's records end in the target. */
    void deal(byte[] source, int from, int size, byte[] target, int to, int[] ends, int digitCount) {
        int[] digitOf = digits;
        Arrays.fill(ends, 0, digitCount, 0);
        for (int i = 0; i < size; i++) {
            ends[digitOf[i]]++;
        }
        accumulate(ends, digitCount, to);
        for (int i = 0, step = stride; i < size; i++) {
            RecordLayout.copy(source, (from + i) * step, target, ends[digitOf[i]]++ * step, step);
        }
    }

    /** The same without scratch space, and not stable. */
    void dealInPlace(int from, int to, IntUnaryOperator digitAt, int[] ends) {
        Arrays.fill(ends, 0);
        for (int at = from; at < to; at++) {
            ends[digitAt.applyAsInt(at)]++;
        }
        accumulate(ends, ends.length, from);
        int[] limits = Arrays.copyOfRange(ends, 1, ends.length + 1);
        limits[ends.length - 1] = to;
        // Each swap settles one record. The one that it displaces waits for the next sweep, so no swap waits for
        // another.
        for (boolean settled = false; !settled; ) {
            stopIfCancelled.run();
            settled = true;
            for (int digit = 0; digit < ends.length; digit++) {
                for (int at = ends[digit]; at < limits[digit]; at++) {
                    swap(at, ends[digitAt.applyAsInt(at)]++);
                }
                settled &= ends[digit] == limits[digit];
            }
        }
    }

    private void divide(int from, int to, int level, long least, long span) {
        int size = to - from;
        boolean fits = makeRoom(size);
        int shift = shiftFor(span, fits ? digitBits(size) : IN_PLACE_DIGIT_BITS);
        int[] ends = new int[(int) (span >>> shift) + 1];
        if (fits) {
            for (int i = 0; i < size; i++) {
                digits[i] = (int) (word(level, from + i) - least >>> shift);
            }
            System.arraycopy(records, from * stride, scratch, 0, size * stride);
            deal(scratch, 0, size, records, from, ends, ends.length);
        } else {
            dealInPlace(from, to, at -> (int) (word(level, at) - least >>> shift), ends);
        }
        for (int digit = 0, start = from; digit < ends.length; start = ends[digit++]) {
            if (digit % DIGITS_BETWEEN_CHECKS == 0) {
                stopIfCancelled.run();
            }
            if (ends[digit] - start > 1) {
                sort(start, ends[digit], shift == 0 ? level + 1 : level);
            }
        }
    }

    private void swap(int one, int other) {
        if (one != other) {
            RecordLayout.copy(records, one * stride, held, 0, stride);
            RecordLayout.copy(records, other * stride, records, one * stride, stride);
            RecordLayout.copy(held, 0, records, other * stride, stride);
        }
    }

    /** Turns counts into starts. */
    private static void accumulate(int[] counts, int length, int first) {
        for (int digit = 0, start = first; digit < length; digit++) {
            int count = counts[digit];
            counts[digit] = start;
            start += count;
        }
    }

    private boolean isBefore(int one, int other, int firstLevel) {
        int level = firstLevel;
        while (level < fields.length - 1 && word(level, one) == word(level, other)) {
            level++;
        }
        return word(level, one) < word(level, other);
    }

    private long word(int level, int position) {
        return ordered(fields[level].get(records, position), inversions[level]);
    }
}
