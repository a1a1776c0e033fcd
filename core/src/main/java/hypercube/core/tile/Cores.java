package hypercube.core.tile;

import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Spreads the unpacking and indexing of a large tile over the machine's cores, whose tasks are all waiting for it. */
public final class Cores {
    private static final int WORTH_SPREADING_ROWS = 200_000;
    private static final boolean SEVERAL = Runtime.getRuntime().availableProcessors() > 1;
    private static final int MAX_STRETCHES = 4 * Runtime.getRuntime().availableProcessors();

    /** Work on consecutive pieces, which can share their scratch space. */
    public interface Stretch {
        void run(int from, int to);
    }

    private Cores() {}

    public static void stretches(int pieces, long rows, Stretch work) {
        int count = SEVERAL ? (int) Math.min(Math.min(pieces, MAX_STRETCHES), 1 + rows / WORTH_SPREADING_ROWS) : 1;
        each(count, rows, at -> work.run((int) ((long) at * pieces / count), (int) ((at + 1L) * pieces / count)));
    }

    public static void each(int pieces, long rows, IntConsumer work) {
        if (SEVERAL && rows >= WORTH_SPREADING_ROWS) {
            IntStream.range(0, pieces).parallel().forEach(work);
        } else {
            for (int piece = 0; piece < pieces; piece++) {
                work.accept(piece);
            }
        }
    }
}
