package hypercube.core.shuffle;

import hypercube.core.join.AtomCursor;
import hypercube.core.join.LocalJoin;
import hypercube.core.join.PartRange;
import hypercube.core.route.Cell;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * Times the join of a {@link FullSizeCell} on all cores, without Spark. See journal/decisions/narrow-indexes.md.
 *
 * <p>The arguments are TRANSFERS MEMORY_BYTES RUNS, and any of the words {@code countries}, {@code sparse}, {@code dense},
 * {@code share7} (the cell of 127 machines), {@code whole}
 * (not region by region) and {@code sifted} (out of core).
 */
final class CellBenchmark implements LocalJoin.Host, MemoryBudget {
    record Answer(long tuples, long digest) {}

    private final FullSizeCell cell;
    private final List<String> options;
    private final AtomicLong reservedBytes = new AtomicLong();
    private final AtomicLong grantedBytes = new AtomicLong();
    private final AtomicLong mostReservedBytes = new AtomicLong();

    CellBenchmark(long transfers, List<String> options) {
        this.cell = new FullSizeCell(
                transfers,
                options.contains("dense") ? 1 : options.contains("share7") ? 7 : 9,
                options.contains("countries"),
                options.contains("sparse"));
        this.options = options;
    }

    public static void main(String[] arguments) throws IOException, InterruptedException, ExecutionException {
        var benchmark = new CellBenchmark((long) Double.parseDouble(arguments[0]), List.of(arguments));
        Path scratch = Files.createTempDirectory("cell");
        try (TileBuffer buffer = benchmark.fetch((long) Double.parseDouble(arguments[1]), scratch)) {
            for (int run = 0; run < Integer.parseInt(arguments[2]); run++) {
                benchmark.time(buffer);
                buffer.rest();
            }
        }
        Files.delete(scratch);
    }

    TileBuffer fetch(long memoryBytes, Path scratch) {
        int tiles = cell.routing().tiles();
        var totals = new TileTotals(tiles);
        for (int tile = 0; tile < tiles; tile++) {
            byte[] block = cell.blocks(tile).findFirst().orElseThrow();
            totals.rows().values()[tile] = totals.weights().values()[tile] = cell.rows(tile);
            totals.bytes().values()[tile] = block.length * cell.blocks(tile).count();
        }
        var buffer = new TileBuffer(
                FetchManifest.of(cell.cell(), totals),
                TileSchema.byAtom(cell.query(), cell.routing()),
                capped(memoryBytes),
                () -> scratch.resolve(UUID.randomUUID().toString()));
        for (int tile = 0; tile < tiles; tile++) {
            cell.blocks(tile).parallel().forEach(block -> buffer.add(buffer.receive(block)));
        }
        buffer.consolidate();
        buffer.verify();
        return buffer;
    }

    Answer join(TileBuffer buffer, int cores) throws InterruptedException, ExecutionException {
        Queue<Slice> slices = slices();
        Callable<Answer> core = () -> join(buffer, slices, cores);
        var threads = Executors.newFixedThreadPool(cores);
        var answer = new Answer(0, 0);
        try {
            for (Future<Answer> part : threads.invokeAll(Collections.nCopies(cores, core))) {
                answer = new Answer(answer.tuples + part.get().tuples, answer.digest + part.get().digest);
            }
        } finally {
            threads.shutdown();
        }
        return answer;
    }

    long reservedBytes() {
        return reservedBytes.get();
    }

    /** All that has been reserved, whether or not it was given back. */
    long grantedBytes() {
        return grantedBytes.get();
    }

    private void time(TileBuffer buffer) throws InterruptedException, ExecutionException {
        System.gc();
        long startNanos = System.nanoTime();
        long startCpuNanos = cpuNanos();
        Answer answer = join(buffer, Runtime.getRuntime().availableProcessors());
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        long spentNanos = cpuNanos() - startCpuNanos;
        System.gc();
        System.out.printf(
                "%,d rows, %,d tuples, digest %x: %.1f s, %.1f s of CPU, %d ns a row; MB reserved %d, at most %d, live %d%n",
                buffer.manifest().rows(),
                answer.tuples(),
                answer.digest(),
                seconds,
                spentNanos / 1e9,
                spentNanos / buffer.manifest().rows(),
                reservedBytes.get() / 1_000_000,
                mostReservedBytes.getAndSet(0) / 1_000_000,
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() / 1_000_000);
    }

    private Queue<Slice> slices() {
        List<Cell> pieces = options.contains("whole")
                ? List.of(cell.cell())
                : cell.cell().regions().stream()
                        .map(region -> new Cell(List.of(region)))
                        .toList();
        Queue<Slice> slices = new ConcurrentLinkedQueue<>();
        for (Cell piece : pieces) {
            PartRange.ALL
                    .divide(options.contains("sifted") ? Slice.SIFTING_FAN_OUT : 32)
                    .forEach(parts -> slices.add(new Slice(piece, parts, pieces.size() > 1)));
        }
        return slices;
    }

    private Answer join(TileBuffer buffer, Queue<Slice> slices, int cores) throws InterruptedException {
        var order = options.contains("sifted") ? cell.order().whileSifting() : cell.order();
        var join = new LocalJoin(cell.query(), order, this, 1024);
        long found = 0;
        long digest = 0;
        for (Slice slice = slices.poll(); slice != null; ) {
            try (var runner = new SliceRunner(buffer, slice, join, cores)) {
                do {
                    while (runner.next()) {
                        found += join.count();
                        digest += cell.withCountries() ? join.count() * digestOf(join.cursors()) : 0;
                    }
                    slice = slices.poll();
                } while (slice != null && runner.continueWith(slice));
            }
        }
        return new Answer(found, digest);
    }

    private static long digestOf(AtomCursor[] cursors) {
        long word = cursors[0].column(2).digest(cursors[0].row());
        for (int atom = FullSizeCell.HOPS; atom < cursors.length; atom++) {
            word = (word + atom) * cursors[atom].column(1).digest(cursors[atom].row());
        }
        return word;
    }

    /** Of all threads, the collector's included. */
    private static long cpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    @Override
    public boolean tryReserve(long bytes) {
        grantedBytes.addAndGet(bytes);
        mostReservedBytes.accumulateAndGet(reservedBytes.addAndGet(bytes), Math::max);
        return true;
    }

    @Override
    public void release(long bytes) {
        reservedBytes.addAndGet(-bytes);
    }

    @Override
    public BooleanSupplier condition(int condition, AtomCursor[] cursors) {
        throw new UnsupportedOperationException("The cell's query has no conditions");
    }

    @Override
    public void yieldToOthers() {}

    @Override
    public void stopIfCancelled() {}
}
