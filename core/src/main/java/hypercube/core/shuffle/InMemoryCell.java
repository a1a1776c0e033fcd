package hypercube.core.shuffle;

import hypercube.core.join.JoinOrder;
import hypercube.core.join.LocalJoin;
import hypercube.core.join.PartRange;
import hypercube.core.plan.GridPlanner;
import hypercube.core.query.JoinQuery;
import hypercube.core.stats.AtomSketch;
import hypercube.core.stats.InputScanner;
import hypercube.core.stats.KeyFilter;
import hypercube.core.stats.StatisticsCollector;
import hypercube.core.stats.StatisticsRequest;
import hypercube.core.tile.InputChunk;
import hypercube.core.tile.RowExtents;
import hypercube.core.tile.RowSets;
import hypercube.core.tile.TileBlock;
import hypercube.core.tile.TileBlockWriter;
import hypercube.core.tile.TileRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A whole join as one cell, whose rows are all in one thread's hands. There is no grid to plan, and the order of the loops
 * is chosen on the spot.
 */
public final class InMemoryCell {
    private static final int BLOCK_ROWS = 4096;

    private final JoinQuery query;
    private final List<List<InputChunk>> chunks;

    /** @param chunks by atom. Each atom has a source of its own */
    public InMemoryCell(JoinQuery query, List<List<InputChunk>> chunks) {
        this.query = query;
        this.chunks = chunks;
    }

    /** The join, ready for its first {@link LocalJoin#next}. Empty if some atom has no rows. */
    public Optional<LocalJoin> start(LocalJoin.Host host, int batchRows) {
        var statistics = new StatisticsCollector(query, new Scanner(), 1);
        if (statistics.isEmpty()) {
            return Optional.empty();
        }
        JoinOrder order = GridPlanner.orderOfOneCell(statistics.query(), statistics.profiles());
        var join = new LocalJoin(statistics.query(), order, host, batchRows);
        join.start(
                IntStream.range(0, query.size())
                        .mapToObj(atom -> join.unsharedInput(atom, rowsOf(atom)))
                        .toList(),
                PartRange.ALL);
        return Optional.of(join);
    }

    private TileRows rowsOf(int atom) {
        int[] columns =
                query.atom(atom).columns().stream().mapToInt(Integer::intValue).toArray();
        var writer = new TileBlockWriter();
        List<TileBlock> blocks = new ArrayList<>();
        for (InputChunk chunk : chunks.get(atom)) {
            int[] live = RowSets.rows(chunk.live(atom));
            long[] masks = new long[live.length];
            Arrays.fill(masks, 1L << atom);
            for (int from = 0; from < live.length; from += BLOCK_ROWS) {
                int to = Math.min(live.length, from + BLOCK_ROWS);
                blocks.add(TileBlock.of(writer.write(0, chunk.rows(), columns, live, masks, from, to), 0));
            }
        }
        return new TileRows(() -> blocks, columns, 1L << atom, RowExtents.of(blocks, columns));
    }

    private final class Scanner implements InputScanner {
        @Override
        public List<Long> twins() {
            return IntStream.range(0, query.size()).mapToObj(atom -> 1L << atom).toList();
        }

        @Override
        public List<AtomSketch> run(List<StatisticsRequest> requests) {
            return requests.stream().map(this::sketch).toList();
        }

        @Override
        public void restrict(int atom, int column, KeyFilter filter) {
            throw new UnsupportedOperationException("No row of a single cell has yet to move, so none is pruned");
        }

        @Override
        public long bytesReceived() {
            return 0;
        }

        private AtomSketch sketch(StatisticsRequest request) {
            var sketch = new AtomSketch(query, request);
            var sketcher = sketch.split(query, 0, 1, (chunk, column, row) -> "");
            chunks.get(request.atom()).forEach(sketcher::add);
            sketcher.close();
            return sketch;
        }
    }
}
