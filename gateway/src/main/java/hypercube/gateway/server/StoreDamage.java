package hypercube.gateway.server;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.BackgroundThreads;
import hypercube.store.Store;
import java.util.concurrent.CompletableFuture;

/** Whether the store's newest version is lost or damaged, which fails every query and load. */
final class StoreDamage {
    private volatile boolean isFound;
    private CompletableFuture<Void> look = CompletableFuture.completedFuture(null);

    /** One look is under way at a time. Nobody waits for it, since HDFS tries a damaged block for many seconds. */
    synchronized void lookInBackgroundAt(Store store) {
        if (look.isDone()) {
            look = BackgroundThreads.run(() -> lookAt(store));
        }
    }

    /** A store that does not answer leaves the last finding as it is. */
    void lookAt(Store store) {
        try {
            store.latest();
            isFound = false;
        } catch (RuntimeException failure) {
            isFound |= CodedException.in(failure)
                    .filter(coded -> coded.code() == ErrorCode.CORRUPT_STORE)
                    .isPresent();
        }
    }

    /** A line for the status page, or no text. It names no file, since that page is open to all. */
    String notice() {
        return isFound
                ? ErrorCode.CORRUPT_STORE + ": the newest version cannot be read, so no query or load can run\n"
                : "";
    }
}
