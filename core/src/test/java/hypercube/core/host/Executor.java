package hypercube.core.host;

import hypercube.core.join.AtomCursor;
import hypercube.core.join.LocalJoin;
import hypercube.core.plan.GridPlan;
import hypercube.core.route.Cell;
import hypercube.core.shuffle.FetchManifest;
import hypercube.core.shuffle.MemoryBudget;
import hypercube.core.shuffle.Slice;
import hypercube.core.shuffle.SliceRunner;
import hypercube.core.shuffle.TileBuffer;
import hypercube.core.shuffle.TileSchema;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** The side of a host that joins: it fetches a cell's tiles and runs slices over them, in the memory that it is given. */
public final class Executor implements LocalJoin.Host, MemoryBudget {
    private final Problem problem;
    private final GridPlan plan;
    private final Splits.Mapped mapped;
    private final long memoryBytes;
    private final Path scratch;
    private final LocalJoin join;
    private final Map<Long, Long> answer = new HashMap<>();
    private long reservedBytes;
    private int files;
    private long pulses;

    public Executor(
            Problem problem, GridPlan plan, Splits.Mapped mapped, long memoryBytes, int batchRows, Path scratch) {
        this.problem = problem;
        this.plan = plan;
        this.mapped = mapped;
        this.memoryBytes = memoryBytes;
        this.scratch = scratch;
        this.join = new LocalJoin(plan.query(), plan.order(), this, batchRows);
    }

    public void run(Cell cell, List<Slice> slices) throws InterruptedException {
        var schemas = TileSchema.byAtom(plan.query(), plan.grid().routing());
        try (var buffer = new TileBuffer(FetchManifest.of(cell, mapped.totals()), schemas, this, this::spill)) {
            fetch(buffer);
            Problem.Tuple tuple = tuple(join.cursors());
            for (Slice slice : slices) {
                try (var run = new SliceRunner(buffer, slice, join, 1)) {
                    while (run.next()) {
                        answer.merge(problem.digest(tuple), join.count(), Long::sum);
                    }
                }
            }
        }
    }

    /** How often each tuple was produced, by its digest. */
    public Map<Long, Long> answer() {
        return answer;
    }

    public boolean spilled() {
        return files > 0;
    }

    /** How often the join offered to yield, as it does for each block that it reads out of core. */
    public long pulses() {
        return pulses;
    }

    public long reservedBytes() {
        return reservedBytes;
    }

    @Override
    public BooleanSupplier condition(int condition, AtomCursor[] cursors) {
        Problem.Tuple tuple = tuple(cursors);
        return () -> problem.conditions().get(condition).test(tuple);
    }

    @Override
    public void yieldToOthers() {
        pulses++;
    }

    @Override
    public void stopIfCancelled() {}

    @Override
    public boolean tryReserve(long bytes) {
        boolean granted = bytes <= memoryBytes - reservedBytes;
        reservedBytes += granted ? bytes : 0;
        return granted;
    }

    @Override
    public void release(long bytes) {
        reservedBytes -= bytes;
    }

    /** Nobody else will give any back, so there is never anything to wait for. */
    @Override
    public long limit() {
        return memoryBytes - reservedBytes;
    }

    private void fetch(TileBuffer buffer) {
        for (FetchManifest.TileRange run : buffer.manifest().runs()) {
            for (byte[][] segment : mapped.segments()) {
                for (int tile = run.from(); tile < run.to(); tile++) {
                    buffer.add(segment[tile].length == 0 ? List.of() : buffer.receive(segment[tile]));
                }
            }
        }
        buffer.consolidate();
        buffer.verify();
    }

    private Path spill() {
        return scratch.resolveSibling(scratch.getFileName() + "-" + files++);
    }

    private static Problem.Tuple tuple(AtomCursor[] cursors) {
        return (atom, column) -> Row.word(cursors[atom].column(column), column, cursors[atom].row());
    }
}
