package hypercube.store;

import static hypercube.store.ViewStore.define;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.store.version.LoadVersion;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writers of different tables compete only for the next version's number. */
class RacingWritersTest {
    private static final int MOST_APPENDS = 12;

    @TempDir
    Path folder;

    /** Whenever the slow writer is about to publish, a feed in another process goes as far as it can. */
    @Test
    void aSlowWriterLandsBesideAFeedOfAnotherTable() {
        ViewStore it = ViewStore.in(folder);
        List<CompletableFuture<LoadVersion>> appends = new ArrayList<>();
        Store slow = it.newProcess((call, proceed) -> {
            if (call.startsWith("renameIfAbsent[drafts/") && appends.size() < MOST_APPENDS) {
                var queued = new CompletableFuture<Void>();
                Store feed = it.newProcess((own, goOn) -> {
                    Object answer = goOn.call();
                    if (own.startsWith("touch[leases/turn-")) {
                        queued.complete(null);
                    }
                    return answer;
                });
                var append = inThread(() -> define(feed, "fed"));
                appends.add(append);
                CompletableFuture.anyOf(queued, append).join();
            }
            return proceed.call();
        });
        assertEquals(3, define(slow, "wide").number());
        assertEquals(
                List.of(1L, 2L, 4L),
                appends.stream().map(append -> append.join().number()).toList());
    }

    @Test
    void theWritersOfOneProcessLoseNoRaces() {
        var attempts = new AtomicInteger();
        int writers = 8;
        var allHaveRun = new CompletableFuture<Void>();
        var begun = new AtomicInteger();
        Store gateway = ViewStore.in(folder).newProcess((call, proceed) -> {
            if (call.startsWith("makeFolder[data/")) {
                if (begun.incrementAndGet() == writers) {
                    allHaveRun.complete(null);
                }
                allHaveRun.join();
            } else if (call.startsWith("renameIfAbsent[drafts/")) {
                attempts.incrementAndGet();
            }
            return proceed.call();
        });
        IntStream.range(0, writers)
                .mapToObj(number -> inThread(() -> define(gateway, "view_" + number)))
                .toList()
                .forEach(CompletableFuture::join);
        assertTrue(allHaveRun.isDone());
        assertEquals(writers, gateway.latest().orElseThrow().tables().size());
        assertEquals(writers, attempts.get());
    }

    private static CompletableFuture<LoadVersion> inThread(Supplier<LoadVersion> change) {
        return CompletableFuture.supplyAsync(change, work -> new Thread(work).start());
    }
}
