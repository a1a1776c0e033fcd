package hypercube.core.tile;

import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Spreads the unpacking and indexing of a large tile over the machine's cores, whose tasks are all waiting for it.
 *
 * @param stopIfCancelled is run before each piece, on any thread, and throws if the work is no longer wanted
 */
public record ParallelLoop(Runnable stopIfCancelled) {
    /** For work that is always brief. */
    public static final ParallelLoop UNCANCELLABLE = new ParallelLoop(() -> {});

    private static final int WORTH_SPREADING_ROWS = 200_000;
    /** A stretch of so many rows takes a fraction of a second. */
    private static final int LONGEST_STRETCH_ROWS = 2_000_000;

    private static final boolean SEVERAL = Runtime.getRuntime().availableProcessors() > 1;
    private static final int ENOUGH_STRETCHES =
            SEVERAL ? 4 * Runtime.getRuntime().availableProcessors() : 1;

    /** Work on consecutive pieces, which can share their scratch space. */
    public interface RangeTask {
        void run(int from, int to);
    }

    public void stretches(int pieces, long rows, RangeTask work) {
        long spread = Math.min(ENOUGH_STRETCHES, 1 + rows / WORTH_SPREADING_ROWS);
        int count = (int) Math.min(pieces, Math.max(spread, rows / LONGEST_STRETCH_ROWS));
        each(count, rows, at -> work.run((int) ((long) at * pieces / count), (int) ((at + 1L) * pieces / count)));
    }

    public void each(int pieces, long rows, IntConsumer work) {
        IntStream all = IntStream.range(0, pieces);
        (SEVERAL && rows >= WORTH_SPREADING_ROWS ? all.parallel() : all).forEach(piece -> {
            stopIfCancelled.run();
            work.accept(piece);
        });
    }
}
