package hypercube.core.vector.join;

import hypercube.core.shuffle.MemoryBudget;
import hypercube.core.tile.WordColumn;
import hypercube.core.vector.BatchColumn;
import hypercube.core.vector.Operator;
import hypercube.core.vector.RowBatch;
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
    private static final int SLOT_BYTES_PER_ROW = 3 * Long.BYTES;

    /** Testing so many pairs for a row costs about as much as looking it up by each alternative key. */
    private static final int FEW_PARTNERS = 16;

    private final HashJoin join;
    private final MemoryReservation memory;
    private final RowBuffer rows;
    private List<JoinIndex> indexes;
    private int size;
    private long bytes;
    private int[] orderedRows;
    private int[] placeOfRow;

    public JoinTable(HashJoin join, MemoryBudget budget) {
        this.join = join;
        this.memory = new MemoryReservation(budget);
        this.rows = new RowBuffer(join.buildKinds());
        this.indexes = List.of(new JoinIndex(join, join.commonKey()));
    }

    /** Reads rows until there are no more, and then returns true, or until memory is refused. */
    public boolean fill(Operator build, PairCondition condition, Runnable checkCancelled) {
        long bytesPerRow = INDEX_BYTES_PER_ROW
                + (long) BAND_BYTES_PER_ROW * condition.bounds().size();
        JoinIndex index = indexes.get(0);
        for (RowBatch batch = build.next(); batch != null; batch = build.next()) {
            checkCancelled.run();
            rows.add(batch);
            index.add(batch);
            size += batch.size();
            long sortBytes = join.orderColumn() == HashJoin.NO_ORDER ? 0 : RowSorter.bytesFor(size);
            long indexBytes = index.keys().bytesAfter(RowBatch.MOST_ROWS) + bytesPerRow * size;
            long alternativeBytes =
                    join.alternatives().size() * (rows.bytes() + (SLOT_BYTES_PER_ROW + bytesPerRow) * size);
            bytes = rows.bytes() + indexBytes + alternativeBytes + sortBytes;
            boolean fits = bytes <= MemoryReservation.UNRESERVED_BYTES || memory.tryGrowTo(bytes);
            if (!fits || rows.isFull() || index.keys().isFull()) {
                return false;
            }
        }
        return true;
    }

    /** Makes it ready to be probed. Call it once, after {@link #fill}. */
    public void index(PairCondition condition, Runnable checkCancelled) {
        orderedRows = join.orderColumn() == HashJoin.NO_ORDER
                ? IntStream.range(0, size).toArray()
                : RowSorter.order(rows, join.buildOrder(0), checkCancelled);
        if (!join.alternatives().isEmpty() && indexes.get(0).meanCompany() > FEW_PARTNERS) {
            indexes = join.alternatives().stream()
                    .map(key -> indexBy(key, checkCancelled))
                    .toList();
        }
        indexes.forEach(index -> index.finish(rows, orderedRows, condition.bounds(), checkCancelled));
        placeOfRow = new int[indexes.size() > 1 ? size : 0];
        for (int place = 0; place < placeOfRow.length; place++) {
            placeOfRow[orderedRows[place]] = place;
        }
        if (join.kind().keepsLoneProbeRows()) {
            rows.add(nulls(join.buildKinds().size(), 1));
        }
    }

    /** About what it takes of the heap, with its indexes. */
    public long bytes() {
        return bytes;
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
        return indexes.get(0).hasNullKey();
    }

    int[] orderedRows() {
        return orderedRows;
    }

    /** Where a row is in {@link #orderedRows}. Only a table with several indexes can tell. */
    int placeOf(int row) {
        return placeOfRow[row];
    }

    List<JoinIndex> indexes() {
        return indexes;
    }

    /** Whether no probe row can have more than one candidate. */
    boolean hasUniqueKeys() {
        return indexes.size() == 1 && indexes.get(0).hasUniqueKeys();
    }

    private JoinIndex indexBy(AlternativeKey key, Runnable checkCancelled) {
        var index = new JoinIndex(join, join.commonKey().and(key));
        for (int first = 0; first < size; first += RowBatch.MOST_ROWS) {
            checkCancelled.run();
            index.add(rows.batchFrom(first));
        }
        return index;
    }
}
