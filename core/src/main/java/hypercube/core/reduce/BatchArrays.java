package hypercube.core.reduce;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Lends arrays for a batch's rows to the one operation that its thread is running. New ones would be cleared and fetched
 * from memory for each shard and revision, however few its rows. A lent array holds whatever its last user has left.
 */
final class BatchArrays {
    /** Enough for all but a busy key's batch. */
    private static final int LENGTH = 1 << 14;

    /** Of each type, so a thread keeps 7.5 MB at most. */
    private static final int MOST_KEPT = 24;

    private static final ThreadLocal<BatchArrays> OWN = ThreadLocal.withInitial(BatchArrays::new);

    private final Pool<int[]> ints = new Pool<>(int[]::new);
    private final Pool<long[]> longs = new Pool<>(long[]::new);
    private final Pool<double[]> doubles = new Pool<>(double[]::new);

    private BatchArrays() {}

    /** Takes back all that this thread has lent. */
    static void reclaim() {
        BatchArrays own = OWN.get();
        own.ints.lent = own.longs.lent = own.doubles.lent = 0;
    }

    /** The same array if it is long enough, and otherwise another, without its contents. */
    static int[] atLeast(int[] present, int length) {
        return present.length >= length ? present : OWN.get().ints.lend(length);
    }

    static long[] atLeast(long[] present, int length) {
        return present.length >= length ? present : OWN.get().longs.lend(length);
    }

    static double[] atLeast(double[] present, int length) {
        return present.length >= length ? present : OWN.get().doubles.lend(length);
    }

    private static final class Pool<T> {
        private final IntFunction<T> maker;
        private final List<T> kept = new ArrayList<>();
        private int lent;

        Pool(IntFunction<T> maker) {
            this.maker = maker;
        }

        T lend(int length) {
            if (length > LENGTH || lent == MOST_KEPT) {
                return maker.apply(Math.addExact(length, length / 2));
            }
            if (lent == kept.size()) {
                kept.add(maker.apply(LENGTH));
            }
            return kept.get(lent++);
        }
    }
}
