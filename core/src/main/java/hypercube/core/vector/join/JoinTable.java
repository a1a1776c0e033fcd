package hypercube.core.vector.join;

import hypercube.core.shuffle.MemoryBudget;
import hypercube.core.tile.WordColumn;
import hypercube.core.vector.BatchColumn;
import hypercube.core.vector.Operator;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.keys.KeyColumns;
import hypercube.core.vector.keys.KeyTable;
import hypercube.core.vector.sort.RowSorter;
import hypercube.core.vector.spill.MemoryReservation;
import hypercube.core.vector.spill.RowBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** A join's build rows in memory, indexed by their keys and bounds. Once it is indexed, any thread may probe it. */
public final class JoinTable implements AutoCloseable {
    /** A row's key number, its places in the two orders, and where its key starts and ends. */
    private static final int INDEX_BYTES_PER_ROW = 5 * Integer.BYTES;

    private static final int BAND_BYTES_PER_ROW = 2 * Long.BYTES;

    private final HashJoin join;
    private final KeyColumns buildKey;
    private final MemoryReservation memory;
    private final RowBuffer rows;
    private final KeyTable keys;
    private int size;
    private int[] keyOfRow = {};
    private boolean hasNullKey;
    private int[] orderedRows;
    private int[] rowsByKey;
    private int[] keyStarts;
    private List<BandIndex> bands;

    public JoinTable(HashJoin join, MemoryBudget budget) {
        this.join = join;
        this.buildKey = join.buildKey();
        this.memory = new MemoryReservation(budget);
        this.rows = new RowBuffer(join.buildKinds());
        this.keys = new KeyTable(buildKey.kinds());
    }

    /** Reads rows until there are no more, and then returns true, or until memory is refused. */
    public boolean fill(Operator build, PairCondition condition, Runnable checkCancelled) {
        long bytesPerRow = INDEX_BYTES_PER_ROW
                + (long) BAND_BYTES_PER_ROW * condition.bounds().size();
        for (RowBatch batch = build.next(); batch != null; batch = build.next()) {
            checkCancelled.run();
            add(batch);
            long sortBytes = join.orderColumn() == HashJoin.NO_ORDER ? 0 : RowSorter.bytesFor(size);
            long bytes = rows.bytes() + keys.bytesAfter(RowBatch.MOST_ROWS) + bytesPerRow * size + sortBytes;
            boolean fits = bytes <= MemoryReservation.UNRESERVED_BYTES || memory.tryGrowTo(bytes);
            if (!fits || rows.isFull() || keys.isFull()) {
                return false;
            }
        }
        return true;
    }

    /** Makes it ready to be probed. Call it once, after {@link #fill}. */
    public void index(PairCondition condition, Runnable checkCancelled) {
        List<BandBound> bounds = condition.bounds();
        List<long[]> scores = bounds.stream()
                .map(bound -> BandIndex.scores(bound, rows, keyOfRow, checkCancelled))
                .toList();
        orderedRows = join.orderColumn() == HashJoin.NO_ORDER
                ? IntStream.range(0, size).toArray()
                : RowSorter.order(rows, join.buildOrder(0), checkCancelled);
        groupByKey();
        bands = IntStream.range(0, bounds.size())
                .mapToObj(at -> new BandIndex(bounds.get(at).isLower(), scores.get(at), rowsByKey, keyStarts))
                .toList();
        if (join.kind().keepsLoneProbeRows()) {
            rows.add(nulls(join.buildKinds().size(), 1));
        }
    }

    /** Gives its memory back. */
    @Override
    public void close() {
        memory.close();
    }

    static RowBatch nulls(int columns, int count) {
        boolean[] missing = new boolean[count];
        Arrays.fill(missing, true);
        var column = new BatchColumn(new WordColumn(new long[count], missing, null));
        return new RowBatch(count, Collections.nCopies(columns, column));
    }

    HashJoin join() {
        return join;
    }

    RowBuffer rows() {
        return rows;
    }

    int size() {
        return size;
    }

    /** The row of nulls that an outer join puts beside a lone probe row. */
    int paddingRow() {
        return size;
    }

    boolean hasNullKey() {
        return hasNullKey;
    }

    int[] orderedRows() {
        return orderedRows;
    }

    /** The rows that may have a partner, with each key's together. */
    int[] rowsByKey() {
        return rowsByKey;
    }

    BandIndex band(int bound) {
        return bands.get(bound);
    }

    /** Writes the stretch of {@link #rowsByKey} that has each of these keys. */
    void find(WordColumn[] probeKeys, int count, int[] from, int[] to) {
        keys.find(probeKeys, count, from);
        for (int row = 0; row < count; row++) {
            int key = from[row];
            from[row] = keyStarts[Math.max(key, 0)];
            to[row] = keyStarts[key + 1];
        }
    }

    private void add(RowBatch batch) {
        int count = batch.size();
        WordColumn[] values = buildKey.values(batch);
        int[] numbers = new int[count];
        keys.insert(values, count, numbers);
        for (WordColumn column : values) {
            for (int row = 0; column.nulls() != null && row < count; row++) {
                if (column.isNull(row)) {
                    numbers[row] = KeyTable.ABSENT;
                    hasNullKey = true;
                }
            }
        }
        if (size + count > keyOfRow.length) {
            keyOfRow = Arrays.copyOf(keyOfRow, Math.addExact(size + count, size / 2));
        }
        System.arraycopy(numbers, 0, keyOfRow, size, count);
        rows.add(batch);
        size += count;
    }

    /** A counting sort, which keeps the order within each key. */
    private void groupByKey() {
        keyStarts = new int[keys.size() + 1];
        for (int row = 0; row < size; row++) {
            keyStarts[keyOfRow[row] + 1]++;
        }
        keyStarts[0] = 0;
        for (int key = 0; key < keys.size(); key++) {
            keyStarts[key + 1] += keyStarts[key];
        }
        rowsByKey = new int[keyStarts[keys.size()]];
        int[] ends = keyStarts.clone();
        for (int row : orderedRows) {
            if (keyOfRow[row] != KeyTable.ABSENT) {
                rowsByKey[ends[keyOfRow[row]]++] = row;
            }
        }
        keyOfRow = null;
    }
}
