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
import java.util.function.LongSupplier;

/**
 * An executor's threads for work on its layout. Each operation is due a fixed part of the cores from its start, and the
 * one that is furthest behind goes first. So a selective query does not wait behind the passes of a large one, and a
 * large one is not put back for as long as selective ones keep coming. Work that many queries wait for is not put back
 * beyond a point, and of such work the oldest goes first, so that it ends bit by bit and not all at the last.
 */
public final class PriorityThreadPool implements AutoCloseable {
    private static final ThreadMXBean CLOCK = ManagementFactory.getThreadMXBean();

    /** More than an analyst's selective query takes of one executor. */
    private static final long SHARED_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** So many operations can each have the part of the cores that is due to them. Memory admits about half as many large ones. */
    private static final int PARTS = 32;

    private record Piece(long dueNanos, long account, long arrival, Runnable work) implements Runnable {
        @Override
        public void run() {
            work.run();
        }
    }

    private final ThreadPoolExecutor threads;
    private final AtomicLong arrivals = new AtomicLong();
    private final LongSupplier nanoTime;
    private final long originNanos;

    public PriorityThreadPool(int cores, ThreadFactory factory) {
        this(cores, factory, System::nanoTime);
    }

    PriorityThreadPool(int cores, ThreadFactory factory, LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
        this.originNanos = nanoTime.getAsLong();
        var order = Comparator.comparingLong(Piece::dueNanos)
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
        private final long mostCountedNanos;
        private final long headStartNanos;

        /** When it first had work. Waiting for memory or for a covering query earns it nothing. */
        private final AtomicLong startNanos = new AtomicLong(-1);

        private Account(long mostCountedNanos, long headStartNanos) {
            this.headStartNanos = headStartNanos;
            this.mostCountedNanos = mostCountedNanos;
        }

        /** Runs the pieces side by side. After a failure it starts no more, and ends once those under way have. */
        public CompletableFuture<Void> forEach(int pieces, IntConsumer work) {
            if (pieces == 0) {
                return CompletableFuture.completedFuture(null);
            }
            var done = new CompletableFuture<Void>();
            var left = new AtomicInteger(pieces);
            var failure = new AtomicReference<Throwable>();
            long due = dueNanos();
            for (int index = 0; index < pieces; index++) {
                int piece = index;
                threads.execute(new Piece(due, number, arrivals.incrementAndGet(), () -> {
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

        /** When its part of the cores would have given it what it has had. Within its head start, before all others. */
        private long dueNanos() {
            startNanos.compareAndSet(-1, nanoTime.getAsLong() - originNanos);
            long served = Math.min(servedNanos.get(), mostCountedNanos);
            return served < headStartNanos
                    ? served - headStartNanos
                    : startNanos.get() + (served - headStartNanos) * PARTS / threads.getCorePoolSize();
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
        return new Account(Long.MAX_VALUE, 0);
    }

    /** For a query that somebody is waiting for. As long as it is selective, it goes before all of a batch's. */
    public Account newInteractiveAccount() {
        return new Account(Long.MAX_VALUE, SHARED_NANOS);
    }

    /** For work that many queries wait for. */
    public Account newSharedAccount() {
        return new Account(SHARED_NANOS, 0);
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }
}
