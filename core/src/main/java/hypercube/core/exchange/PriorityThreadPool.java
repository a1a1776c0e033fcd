package hypercube.core.exchange;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import java.util.function.LongUnaryOperator;

/**
 * An executor's threads for work on its layout. The operation that has had the least CPU time so far goes first, so a
 * selective query does not wait behind the passes of a large one. No work is put back beyond a point, and there the
 * oldest goes first, so that long operations end one by one and not all at the last. Work that many queries wait for
 * has an earlier such point. A batch's reductions go straight there unless they are quick, so that a loss finds few of them
 * half done. See journal/decisions/long-reductions.md.
 */
public final class PriorityThreadPool implements AutoCloseable {
    private static final ThreadMXBean CLOCK = ManagementFactory.getThreadMXBean();

    /** More than an analyst's selective query takes of one executor. */
    private static final long SHARED_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Above the mean of a night's queries, on an executor that has its full share of rows. */
    private static final long LONG_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** An eighth of that mean. */
    private static final long QUICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private record Piece(long servedNanos, long account, long arrival, Runnable work) implements Runnable {
        @Override
        public void run() {
            work.run();
        }
    }

    private final ThreadPoolExecutor threads;
    private final AtomicLong arrivals = new AtomicLong();

    public PriorityThreadPool(int cores, ThreadFactory factory) {
        var order = Comparator.comparingLong(Piece::servedNanos)
                .thenComparingLong(Piece::account)
                .thenComparingLong(Piece::arrival);
        var queue =
                new PriorityBlockingQueue<Runnable>(cores, (one, other) -> order.compare((Piece) one, (Piece) other));
        threads = new ThreadPoolExecutor(cores, cores, 1, TimeUnit.MINUTES, queue, factory);
        threads.prestartAllCoreThreads();
    }

    /** The work of one operation, whose time is added up. */
    public final class Account {
        private final AtomicLong servedNanos = new AtomicLong();
        private final long number = arrivals.incrementAndGet();
        private final LongUnaryOperator counted;

        /** @param counted gives its place in the queue, by the time that it has had */
        private Account(LongUnaryOperator counted) {
            this.counted = counted;
        }

        /** Runs the pieces side by side. After a failure it starts no more, and ends once those under way have. */
        public CompletableFuture<Void> forEach(int pieces, IntConsumer work) {
            if (pieces == 0) {
                return CompletableFuture.completedFuture(null);
            }
            var done = new CompletableFuture<Void>();
            var left = new AtomicInteger(pieces);
            var failure = new AtomicReference<Throwable>();
            long served = counted.applyAsLong(servedNanos.get());
            for (int index = 0; index < pieces; index++) {
                int piece = index;
                threads.execute(new Piece(served, number, arrivals.incrementAndGet(), () -> {
                    attempt(() -> work.accept(piece), failure);
                    if (left.decrementAndGet() > 0) {
                        return;
                    }
                    if (failure.get() == null) {
                        done.complete(null);
                    } else {
                        done.completeExceptionally(failure.get());
                    }
                }));
            }
            return done;
        }

        public long servedNanos() {
            return servedNanos.get();
        }

        /** Errors are caught too, or the other members would wait for ever for one that has run out of memory. */
        private void attempt(Runnable work, AtomicReference<Throwable> failure) {
            long start = CLOCK.getCurrentThreadCpuTime();
            try {
                if (failure.get() == null) {
                    work.run();
                }
            } catch (Throwable thrown) {
                failure.compareAndSet(null, thrown);
            }
            servedNanos.addAndGet(CLOCK.getCurrentThreadCpuTime() - start);
        }
    }

    public Account newAccount() {
        return new Account(served -> Math.min(served, LONG_NANOS));
    }

    /** For a reduction of a batch, where only the end of all matters. */
    public Account newBatchAccount() {
        return new Account(served -> served < QUICK_NANOS ? served : LONG_NANOS);
    }

    /** For a query that somebody is waiting for. As long as it is selective, it goes before all of a batch's. */
    public Account newInteractiveAccount() {
        return new Account(served -> Math.min(served - SHARED_NANOS, LONG_NANOS));
    }

    /** For work that many queries wait for. */
    public Account newSharedAccount() {
        return new Account(served -> Math.min(served, SHARED_NANOS));
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }
}
