package hypercube.core.reduce;

import hypercube.core.exchange.MemoryQueue;
import hypercube.core.layout.LayoutBuilder;
import hypercube.core.tile.ColumnarRows;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** One member's scans of some tables. {@code scanners} has, by table and split, the member that scans it. */
final class InMemoryScans implements LayoutBuilder.Host {
    private final int member;
    private final List<TestTable> tables;
    private final List<int[]> scanners;
    private final Runnable onKeys;

    InMemoryScans(int member, List<TestTable> tables, List<int[]> scanners, Runnable onKeys) {
        this.onKeys = onKeys;
        this.tables = tables;
        this.member = member;
        this.scanners = scanners;
    }

    @Override
    public MemoryQueue workspace() {
        return new MemoryQueue(Long.MAX_VALUE);
    }

    @Override
    public int[] splits(int table) {
        return IntStream.range(0, scanners.get(table).length)
                .filter(split -> scanners.get(table)[split] == member)
                .toArray();
    }

    @Override
    public void scan(int table, int split, Consumer<ColumnarRows> chunks) {
        tables.get(table).chunks(split).forEach(chunks);
    }

    @Override
    public long[] keys(int table, int copy, ColumnarRows rows) {
        onKeys.run();
        return IntStream.range(0, rows.size())
                .mapToObj(row -> TestTable.decode(rows.columns()[TestTable.FIRST_KEY + copy], row, false))
                .mapToLong(TestTable::keyWord)
                .toArray();
    }
}
