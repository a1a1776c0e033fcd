package hypercube.core.join;

import hypercube.core.query.AtomColumn;
import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.WordColumn;
import hypercube.core.tile.WordHash;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Adds up tuples that have the very same bytes in some columns, so that the host's own aggregate sees fewer. It keeps
 * only what fits the cache, so a group may come out many times.
 *
 * <p>Nothing overflows: a sum is one tuple's word, or else has at most 18 digits. It is null where its terms are, since
 * tuples are combined only if they have the same nulls.
 */
public final class PartialAggregator {
    private static final int MAX_GROUPS = 1 << 13;
    private static final int SLOTS_PER_GROUP = 4;
    private static final int MAX_HEAP_BYTES = 1 << 20;
    private static final double MAX_SUM = 9e17;

    private final LocalJoin join;
    private final boolean isCounted;
    private final AtomCursor[] cursors;
    private final int[] columns;
    private final int keys;
    private final int capacity;

    /** By field, the batch's values, and the groups'. */
    private final WordColumn[] given;

    private final long[][] words;
    private final boolean[][] nulls;
    private final boolean[] inHeap;
    private final long[] counts;
    /** Each holds a group's number plus 1, or 0. */
    private final int[] slots;

    private byte[] heap = {};
    private int heapBytes;
    private int groups;
    /** The slot of the last tuple. */
    private int slot;
    /** How often the tuple in hand is still to be added. */
    private long owed;

    /**
     * @param fields the columns to group by, and then {@code sums} columns of integers
     * @param isCounted false if only the groups are wanted, so that each tuple counts once however often it occurs
     */
    public PartialAggregator(LocalJoin join, List<AtomColumn> fields, int sums, boolean isCounted, int batchRows) {
        this.join = join;
        this.isCounted = isCounted;
        this.cursors =
                fields.stream().map(field -> join.cursors()[field.atom()]).toArray(AtomCursor[]::new);
        this.columns = fields.stream().mapToInt(AtomColumn::column).toArray();
        this.keys = fields.size() - sums;
        this.capacity = Math.min(batchRows, MAX_GROUPS);
        this.given = new WordColumn[columns.length];
        this.words = new long[columns.length][capacity];
        this.nulls = new boolean[columns.length][capacity];
        this.inHeap = new boolean[columns.length];
        this.counts = new long[capacity];
        this.slots = new int[SLOTS_PER_GROUP * capacity];
    }

    /**
     * Some groups, with a column for each field and a last one for the count; none once the tuples have run out. They
     * hold until the next call.
     *
     * @param advance moves the join to its next tuple
     */
    public ColumnarRows next(BooleanSupplier advance) {
        Arrays.fill(slots, 0, groups == 0 ? 0 : slots.length, 0);
        groups = heapBytes = 0;
        while (groups < capacity && heapBytes < MAX_HEAP_BYTES && (owed > 0 || take(advance))) {
            add(columns.length == 0 ? 0 : cursors[0].row());
        }
        return new ColumnarRows(
                groups,
                IntStream.rangeClosed(0, columns.length)
                        .mapToObj(field -> field == columns.length
                                ? new WordColumn(counts, null, null)
                                : new WordColumn(words[field], nulls[field], inHeap[field] ? heap : null))
                        .toArray(WordColumn[]::new));
    }

    private boolean take(BooleanSupplier advance) {
        if (!advance.getAsBoolean()) {
            Arrays.fill(given, null);
            return false;
        }
        owed = isCounted ? join.count() : 1;
        for (int field = 0; field < columns.length && cursors[field].row() == 0; field++) {
            given[field] = cursors[field].column(columns[field]);
        }
        return true;
    }

    private void add(int row) {
        long times = owed;
        for (int sum = keys; sum < columns.length && times > 1; sum++) {
            times = Math.min(times, (long)
                    Math.max(1, MAX_SUM / Math.abs((double) given[sum].words()[row])));
        }
        slot = groups > 0 && row > 0 && isLikeLast(row) ? slot : find(row);
        if (slots[slot] == 0 || !hasRoom(slots[slot] - 1, row, times)) {
            begin(row);
            slots[slot] = groups;
        }
        int group = slots[slot] - 1;
        for (int sum = keys; sum < columns.length; sum++) {
            words[sum][group] += times * given[sum].words()[row];
        }
        counts[group] += times;
        owed -= times;
    }

    /** Neighbours often have their keys from the same rows, and then even those in the heap have the same words. */
    private boolean isLikeLast(int row) {
        for (int field = 0; field < columns.length; field++) {
            WordColumn column = given[field];
            if (column.isNull(row) != column.isNull(row - 1)
                    || field < keys && column.words()[row] != column.words()[row - 1]) {
                return false;
            }
        }
        return true;
    }

    /** The slot of the tuple's group, or the free one that it would take. */
    private int find(int row) {
        long hash = 0;
        for (int key = 0; key < keys; key++) {
            hash = WordHash.index(hash + given[key].digest(row));
        }
        int at = WordHash.slot(hash, slots.length);
        while (slots[at] != 0 && !belongs(row, slots[at] - 1)) {
            at = at + 1 == slots.length ? 0 : at + 1;
        }
        return at;
    }

    private boolean belongs(int row, int group) {
        for (int field = 0; field < columns.length; field++) {
            boolean isNull = given[field].isNull(row);
            if (isNull != nulls[field][group]
                    || field < keys && !isNull && !isSame(given[field], row, words[field][group])) {
                return false;
            }
        }
        return true;
    }

    private boolean isSame(WordColumn column, int row, long word) {
        if (column.heap() == null) {
            return column.words()[row] == word;
        }
        int from = column.offset(row);
        int own = (int) (word >>> 32);
        return Arrays.equals(column.heap(), from, from + column.length(row), heap, own, own + (int) word);
    }

    private boolean hasRoom(int group, int row, long times) {
        for (int sum = keys; sum < columns.length; sum++) {
            if (Math.abs(words[sum][group] + (double) times * given[sum].words()[row]) > MAX_SUM
                    || Math.abs((double) words[sum][group]) > MAX_SUM) {
                return false;
            }
        }
        return times <= Long.MAX_VALUE - counts[group];
    }

    private void begin(int row) {
        for (int field = 0; field < columns.length; field++) {
            WordColumn column = given[field];
            nulls[field][groups] = column.isNull(row);
            boolean isKept = field < keys && !column.isNull(row);
            words[field][groups] = !isKept ? 0 : column.heap() == null ? column.words()[row] : copy(field, row);
        }
        counts[groups++] = 0;
    }

    private long copy(int field, int row) {
        int length = given[field].length(row);
        if (length > heap.length - heapBytes) {
            heap = Arrays.copyOf(heap, Math.max(heapBytes + length, Math.min(2 * heap.length, MAX_HEAP_BYTES)));
        }
        System.arraycopy(given[field].heap(), given[field].offset(row), heap, heapBytes, length);
        inHeap[field] = true;
        heapBytes += length;
        return WordColumn.locate(heapBytes - length, length);
    }
}
