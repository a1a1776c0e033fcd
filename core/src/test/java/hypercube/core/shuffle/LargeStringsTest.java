package hypercube.core.shuffle;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.core.host.Executor;
import hypercube.core.host.Problem;
import hypercube.core.host.Row;
import hypercube.core.host.Splits;
import hypercube.core.join.LocalJoin;
import hypercube.core.join.PartRange;
import hypercube.core.plan.ClusterCapacity;
import hypercube.core.plan.GridPlan;
import hypercube.core.plan.GridPlanner;
import hypercube.core.plan.OptimizerFeatures;
import hypercube.core.query.Atom;
import hypercube.core.query.JoinQuery;
import hypercube.core.route.Cell;
import hypercube.core.stats.StatisticsCollector;
import hypercube.core.tile.InputChunk;
import hypercube.core.tile.TileBlock;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cell may have more bytes of strings than one array holds. */
@Tag("slow")
class LargeStringsTest {
    private static final int NOTE_BYTES = 1 << 20;
    private static final int COPIES = 2100;
    private static final long MEMORY_BYTES = 8L << 30;

    /** The cell is given one mapper's block again and again, so its packed tiles take only a megabyte. */
    @Test
    void anInputWithOverTwoGibibytesOfStringsIsJoined(@TempDir Path scratch) {
        withCell(NOTE_BYTES, COPIES, MEMORY_BYTES, scratch, (buffer, cell, join) -> {
            assertEquals(COPIES, assertDoesNotThrow(() -> tuplesOf(buffer, cell, join)));
        });
    }

    /** The task that fetched the last blocks may come to join them after another has begun to read. */
    @Test
    void blocksStayAsTheyAreOnceTheyAreRead(@TempDir Path scratch) {
        withCell(1000, 30, 0, scratch, (buffer, cell, join) -> {
            var rows = buffer.rows(cell.regions().get(0), 0);
            List<TileBlock> before = rows.blocks();
            buffer.consolidate();
            assertEquals(30, before.size());
            assertEquals(before, rows.blocks());
        });
    }

    private interface CellCheck {
        void run(TileBuffer buffer, Cell cell, LocalJoin join);
    }

    private static void withCell(int noteBytes, int copies, long bufferBytes, Path scratch, CellCheck check) {
        var key = List.of(new Atom.Key(0, 0));
        var atoms = List.of(
                new Atom("notes", 0, key, List.of(0, Row.NOTE), true), new Atom("keys", 1, key, List.of(0), true));
        var query = new JoinQuery(atoms, List.of("key"), List.of(), List.of());
        var table = List.of(new Row(1, 0, 0, 0, 0, "n".repeat(noteBytes)));
        var problem = new Problem(query, List.of(table, table), Collections.nCopies(2, row -> true), List.of());
        var splits = new Splits(problem, 1, InputChunk::compacted, new Random(1));
        var statistics = new StatisticsCollector(query, splits, 1);
        var capacity = new ClusterCapacity(OptionalInt.of(1), 1, 1, MEMORY_BYTES, 1);
        GridPlan plan = new GridPlanner(
                        statistics.query(),
                        statistics.profiles(),
                        new OptimizerFeatures(false, false, false, false),
                        capacity)
                .plan();
        Splits.Mapped mapped = splits.map(plan.grid().routing(), 256, all -> all);

        Cell cell = plan.grid().cells().get(0);
        var host = new Executor(problem, plan, mapped, MEMORY_BYTES, 1024, scratch);
        var schemas = TileSchema.byAtom(plan.query(), plan.grid().routing());
        var files = new AtomicInteger();
        try (var buffer = new TileBuffer(
                FetchManifest.of(cell, mapped.totals()),
                schemas,
                host.capped(bufferBytes),
                () -> scratch.resolve("cell-" + files.incrementAndGet()))) {
            mapped.segments().stream()
                    .flatMap(Stream::of)
                    .filter(tile -> tile.length > 0)
                    .forEach(tile -> {
                        List<TileBlock> blocks = buffer.receive(tile);
                        IntStream.range(0, tile.length > noteBytes ? copies : 1).forEach(copy -> buffer.add(blocks));
                    });
            check.run(buffer, cell, new LocalJoin(plan.query(), plan.order(), host, 1024));
        }
    }

    private static long tuplesOf(TileBuffer buffer, Cell cell, LocalJoin join) throws InterruptedException {
        long tuples = 0;
        try (var runner = new SliceRunner(buffer, new Slice(cell, PartRange.ALL, false), join, 1)) {
            while (runner.next()) {
                tuples += join.count();
            }
        }
        return tuples;
    }
}
