package hypercube.core.join;

import hypercube.core.tile.ParallelLoop;
import hypercube.core.tile.RecordField;
import hypercube.core.tile.RecordLayout;
import hypercube.core.tile.WordColumn;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;

/**
 * One atom's rows in one region, as a trie laid flat. The rows are {@link RecordLayout narrow records}, ordered by their
 * keys, so those that agree with what is bound so far are a range, and binding one more key narrows it. A directory
 * finds the ranges of the first key. The index is the only unpacked copy of its rows.
 *
 * <p>A range is packed in a word, and 0 is the empty one.
 */
public final class TrieIndex {
    /** A run of at most this many rows is quicker to test than to search. */
    static final int SHORT_RUN = 8;

    /** With at most so many rows for a first key on average, a lookup fetches them all. */
    private static final int FEW_ROWS_PER_KEY = 5;

    final RecordLayout layout;
    final byte[] records;
    final int size;
    /** Null if no key orders the rows. */
    final KeyDirectory firstKeys;

    final boolean hasFewRowsPerKey;

    private final byte[] heap;
    /** Where each of some equal ranges of hashes begins. */
    private final int[] sectionStarts;

    private final RunningWeights weights;
    private final Map<Integer, SortedKeys> intersected = new HashMap<>();

    /**
     * @param heap that of the schema's rows, if it {@link IndexSchema#needsHeap needs} it
     * @param tryReserve is asked for the bytes of fingerprints, which only save time
     */
    public TrieIndex(IndexSchema schema, byte[] heap, LongPredicate tryReserve, ParallelLoop cores) {
        var partitions = new RadixPartitions(schema, cores);
        int count = partitions.starts.length - 1;
        RowOrder order = schema.contents.order();
        this.layout = schema.layout;
        this.records = partitions.records;
        this.heap = heap;
        this.size = partitions.starts[count];
        this.firstKeys = order.sortedKeys() == 0 ? null : new KeyDirectory(size, Math.max(count, PartRange.COUNT));
        this.sectionStarts = firstKeys == null ? partitions.starts : firstKeys.starts;
        var distinct = new AtomicLong();
        if (firstKeys != null) {
            cores.stretches(
                    count,
                    size,
                    (first, last) -> distinct.addAndGet(sort(partitions, first, last, order, cores.stopIfCancelled())));
        } else if (order.seeks()) {
            new RecordSorter(records, layout, order, cores.stopIfCancelled()).sort(0, size, 0);
        }
        this.hasFewRowsPerKey = size <= FEW_ROWS_PER_KEY * distinct.get();
        for (int column : schema.contents.intersected()) {
            RecordField field = layout.column(column).words();
            boolean hasFingerprints = !hasFewRowsPerKey && tryReserve.test((long) Character.BYTES * size);
            intersected.put(
                    column, new SortedKeys(records, field, hasFingerprints ? fingerprints(field, cores) : null));
        }
        this.weights = layout.weights().mask() == 0 ? null : new RunningWeights(records, layout.weights(), size);
    }

    static long range(int from, int to) {
        return from < to ? (long) from << 32 | to : 0;
    }

    static long single(int position) {
        return position * 0x1_0000_0001L + 1;
    }

    static int from(long range) {
        return (int) (range >>> 32);
    }

    static int to(long range) {
        return (int) range;
    }

    static int length(long range) {
        return to(range) - from(range);
    }

    static long sortable(double value) {
        long bits = Double.doubleToRawLongBits(value + 0.0);
        return bits ^ bits >> 63 >>> 1;
    }

    static double value(long sortable) {
        return Double.longBitsToDouble(sortable ^ sortable >> 63 >>> 1);
    }

    long all() {
        return range(0, size);
    }

    /** Rows that nothing divides are all in the last part. */
    long of(PartRange parts) {
        long sections = sectionStarts.length - 1;
        return range(
                sectionStarts[(int) (parts.from() * sections / PartRange.COUNT)],
                sectionStarts[(int) (parts.to() * sections / PartRange.COUNT)]);
    }

    /** A field's word at the start of each range. */
    void gather(RecordField field, long[] ranges, int count, long[] words) {
        for (int i = 0; i < count; i++) {
            words[i] = field.get(records, from(ranges[i]));
        }
    }

    SortedKeys keys(int intersectedColumn) {
        return intersected.get(intersectedColumn);
    }

    /** Whether some row may stand for several. */
    boolean isWeighted() {
        return weights != null;
    }

    /** How many rows a range stands for. */
    long weight(long range) {
        return weights == null ? length(range) : weights.between(from(range), to(range));
    }

    /** The array that holds a column's wide values, or null if its words are its values. */
    byte[] heapOf(RecordLayout.Column column) {
        return switch (column.storage()) {
            case WORDS -> null;
            case IN_RECORD -> records;
            case IN_HEAP -> heap;
        };
    }

    /** Where a wide value begins in {@link #heapOf its array}. */
    int offsetOf(RecordLayout.Column column, int position) {
        return column.storage() == RecordLayout.Storage.IN_HEAP
                ? (int) column.bytes().get(records, position)
                : position * layout.recordBytes() + column.bytes().offset();
    }

    /** Equal for rows that have {@link #isSame the same} value. */
    long digest(int number, int position) {
        RecordLayout.Column column = layout.column(number);
        long word = column.words().get(records, position);
        byte[] bytes = heapOf(column);
        return bytes == null ? word : WordColumn.digest(bytes, offsetOf(column, position), (int) word);
    }

    boolean isSame(int number, int position, int other) {
        RecordLayout.Column column = layout.column(number);
        long word = column.words().get(records, position);
        if (word != column.words().get(records, other)
                || column.nulls().get(records, position) != column.nulls().get(records, other)) {
            return false;
        }
        byte[] bytes = heapOf(column);
        int own = offsetOf(column, position);
        int theirs = offsetOf(column, other);
        return bytes == null || Arrays.equals(bytes, own, own + (int) word, bytes, theirs, theirs + (int) word);
    }

    /** Returns how many first keys differ, if they are looked up. */
    private int sort(RadixPartitions partitions, int first, int last, RowOrder order, Runnable stopIfCancelled) {
        var sorter =
                new PartitionSorter(partitions, firstKeys, new RecordSorter(records, layout, order, stopIfCancelled));
        int distinct = 0;
        for (int partition = first; partition < last; partition++) {
            stopIfCancelled.run();
            sorter.sort(partition);
            if (order.isLookedUp()) {
                RecordField keys = layout.column(order.hashed()).words();
                distinct += KeyDirectory.markRuns(
                        records, keys, partitions.starts[partition], partitions.starts[partition + 1]);
            }
        }
        return distinct;
    }

    private char[] fingerprints(RecordField keys, ParallelLoop cores) {
        char[] made = new char[size + FingerprintFilter.STRIDE];
        cores.stretches(size, size, (from, to) -> {
            for (int at = from; at < to; at++) {
                made[at] = FingerprintFilter.fingerprint(keys.get(records, at));
            }
        });
        return made;
    }
}
