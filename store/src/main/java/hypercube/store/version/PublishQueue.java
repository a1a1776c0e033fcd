package hypercube.store.version;

import java.io.Closeable;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Lets the writers of one process publish one after another, in the order of their arrival. Like a {@link PublishTurn} it
 * only spares work, so a writer that takes too long is simply passed.
 */
public final class PublishQueue {
    private final Duration longestHold;
    private final AtomicReference<CompletableFuture<Void>> last =
            new AtomicReference<>(CompletableFuture.completedFuture(null));

    public PublishQueue(Duration longestHold) {
        this.longestHold = longestHold;
    }

    /** Waits for all earlier writers. Later ones wait until the result is closed. */
    public Closeable enter() throws InterruptedIOException {
        var done = new CompletableFuture<Void>();
        CompletableFuture<Void> earlier = last.getAndSet(done);
        try {
            earlier.get();
        } catch (InterruptedException interrupted) {
            earlier.thenAcceptAsync(done::complete);
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("Interrupted while waiting for other writers");
        } catch (ExecutionException impossible) {
            throw new AssertionError(impossible);
        }
        done.completeOnTimeout(null, longestHold.toMillis(), TimeUnit.MILLISECONDS);
        return () -> done.complete(null);
    }
}
