package hypercube.store.disk;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.function.IOFunction;

/** Does something to many files side by side, and stops at the first failure. */
public final class ParallelIo {
    private ParallelIo() {}

    public static <T> void forEach(List<T> files, int atOnce, IOConsumer<T> action) throws IOException {
        map(files, atOnce, file -> {
            action.accept(file);
            return file;
        });
    }

    /** The results are in the files' order. */
    public static <T, R> List<R> map(List<T> files, int atOnce, IOFunction<T, R> action) throws IOException {
        ExecutorService threads = Executors.newFixedThreadPool(atOnce);
        List<Future<R>> outcomes = new ArrayList<>();
        try {
            for (T file : files) {
                outcomes.add(threads.submit(() -> action.apply(file)));
            }
            List<R> results = new ArrayList<>();
            for (Future<R> outcome : outcomes) {
                results.add(outcome.get());
            }
            return results;
        } catch (ExecutionException failure) {
            Throwables.throwIfUnchecked(failure.getCause());
            throw (IOException) failure.getCause();
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("Interrupted while files were being read");
        } finally {
            outcomes.forEach(outcome -> outcome.cancel(false));
            threads.shutdown();
            awaitEnd(threads);
        }
    }

    /** An action may be writing a file, and must not outlive its caller unless that is interrupted. */
    private static void awaitEnd(ExecutorService threads) {
        try {
            threads.awaitTermination(1, TimeUnit.MINUTES);
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
        }
    }
}
