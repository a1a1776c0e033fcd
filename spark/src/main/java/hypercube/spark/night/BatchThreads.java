package hypercube.spark.night;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.lang3.function.Failable;

/**
 * The threads of batches. They inherit nothing from the thread that starts them: Spark would hand on its job group and
 * tags, and so cancel a batch's jobs along with the request that submitted it.
 */
final class BatchThreads {
    private static final AtomicInteger SERIAL = new AtomicInteger();

    /** Unbounded, since the scheduler's leases bound the queries that run. */
    static final Executor POOL = Executors.newCachedThreadPool(BatchThreads::newThread);

    private BatchThreads() {}

    /** Runs at most so many tasks at once, and queues the others. */
    static Executor atMost(int threads) {
        var pool = new ThreadPoolExecutor(
                threads, threads, 1, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), BatchThreads::newThread);
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    static <T> CompletableFuture<T> call(Callable<T> work, Executor threads) {
        return CompletableFuture.supplyAsync(() -> Failable.call(work::call), threads);
    }

    private static Thread newThread(Runnable work) {
        var thread = new Thread(null, work, "hypercube-batch-" + SERIAL.incrementAndGet(), 0, false);
        thread.setContextClassLoader(BatchThreads.class.getClassLoader());
        thread.setDaemon(true);
        return thread;
    }
}
