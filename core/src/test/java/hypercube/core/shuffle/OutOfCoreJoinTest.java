package hypercube.core.shuffle;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.host.Executor;
import hypercube.core.host.Problem;
import hypercube.core.host.Row;
import hypercube.core.host.Splits;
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
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A chain of five hops in a cell that is far too large for its memory. Work is counted in blocks read. */
class OutOfCoreJoinTest {
    private static final int HOPS = 5;
    private static final long MEMORY_BYTES = 256 << 10;
    private static final int BLOCK_ROWS = 256;

    @TempDir
    private Path scratch;

    @Test
    void readsEachRowOnlyAFewTimes() throws Exception {
        int rows = 64_000;
        Executor tight = join(rows, MEMORY_BYTES);
        assertEquals(join(rows, 1L << 30).answer(), tight.answer());
        assertEquals(0, scratch.toFile().list().length, "files that were left behind");
        long reads = tight.pulses() * BLOCK_ROWS / rows / HOPS;
        assertTrue(reads < 4, "each atom was read %d times over".formatted(reads));
    }

    @Test
    void doesWithoutTheFilesThatItCannotWrite() throws Exception {
        // The cell's own file is the first.
        for (int file = 1; file < 40; file += 3) {
            Files.createDirectory(scratch.resolve("cell-" + file));
        }
        assertEquals(join(32_000, 1L << 30).answer(), join(32_000, MEMORY_BYTES).answer());
    }

    private Executor join(int rows, long memoryBytes) throws InterruptedException {
        var random = new Random(1);
        List<Row> table = Stream.generate(() -> new Row(
                        random.nextInt(rows),
                        random.nextInt(rows),
                        0,
                        random.nextInt(),
                        0,
                        random.nextBoolean() ? "n" : null))
                .limit(rows)
                .toList();
        var problem = new Problem(chain(), List.of(table), Collections.nCopies(HOPS, row -> true), List.of());
        var splits = new Splits(problem, 1, InputChunk::compacted, random);
        var statistics = new StatisticsCollector(problem.query(), splits, 1);
        GridPlan plan = new GridPlanner(
                        statistics.query(),
                        statistics.profiles(),
                        new OptimizerFeatures(true, true, true, false),
                        new ClusterCapacity(OptionalInt.of(1), 1, 1, memoryBytes, 1))
                .plan();
        Splits.Mapped mapped = splits.map(plan.grid().routing(), BLOCK_ROWS, all -> all);
        var executor = new Executor(problem, plan, mapped, memoryBytes, 1024, scratch.resolve("cell"));
        Cell cell = plan.grid().cells().get(0);
        List<Cell> pieces = plan.piecewise() ? plan.grid().refine(cell) : List.of(cell);
        List<PartRange> slices = PartRange.ALL.divide(Math.max(1, plan.outOfCoreSlices()));
        executor.run(
                cell,
                pieces.stream()
                        .flatMap(piece -> slices.stream().map(parts -> new Slice(piece, parts, plan.piecewise())))
                        .toList());
        return executor;
    }

    private static JoinQuery chain() {
        List<Atom> atoms = IntStream.range(0, HOPS)
                .mapToObj(hop -> new Atom(
                        "t" + hop,
                        0,
                        Stream.of(new Atom.Key(hop - 1, 0), new Atom.Key(hop, 1))
                                .filter(key -> 0 <= key.variable() && key.variable() < HOPS - 1)
                                .toList(),
                        List.of(0, 1, Row.TIME, Row.NOTE),
                        true))
                .toList();
        return new JoinQuery(
                atoms, IntStream.range(1, HOPS).mapToObj(hop -> "v" + hop).toList(), List.of(), List.of());
    }
}
