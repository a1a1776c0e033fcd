package hypercube.gateway;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Threads that may block on the network, and that never keep the program from ending. They inherit nothing from the thread
 * that asks for one, such as a request's token or the tags of its jobs.
 */
public final class BackgroundThreads {
    private static final ExecutorService THREADS = Executors.newCachedThreadPool(new ThreadFactoryBuilder()
            .setDaemon(true)
            .setNameFormat("background-%d")
            .setThreadFactory(BackgroundThreads::newThread)
            .build());

    private BackgroundThreads() {}

    public static <T> CompletableFuture<T> supply(Supplier<T> work) {
        return CompletableFuture.supplyAsync(work, THREADS);
    }

    public static CompletableFuture<Void> run(Runnable work) {
        return CompletableFuture.runAsync(work, THREADS);
    }

    /** Works through the items on at most {@code threadCount} threads, and returns or throws once all have stopped. */
    public static <T> void forEach(List<T> items, int threadCount, Consumer<T> work) {
        var next = new AtomicInteger();
        Runnable worker = () -> {
            for (int index = next.getAndIncrement(); index < items.size(); index = next.getAndIncrement()) {
                work.accept(items.get(index));
            }
        };
        var all = Stream.generate(() -> run(worker)).limit(Math.min(threadCount, items.size()));
        CompletableFuture.allOf(all.toArray(CompletableFuture[]::new)).join();
    }

    public static void pause(Duration duration) {
        Uninterruptibles.sleepUninterruptibly(duration);
    }

    /** Returns whether the work has ended, well or not. */
    public static boolean awaitAtMost(CompletableFuture<?> work, Duration longest) {
        try {
            Uninterruptibles.getUninterruptibly(work, longest);
        } catch (ExecutionException | TimeoutException toldBelow) {
            // How it has ended is for the caller to ask.
        }
        return work.isDone();
    }

    private static Thread newThread(Runnable work) {
        var thread = new Thread(null, work, "", 0, false);
        thread.setContextClassLoader(BackgroundThreads.class.getClassLoader());
        return thread;
    }
}
