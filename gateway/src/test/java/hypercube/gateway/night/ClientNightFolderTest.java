package hypercube.gateway.night;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ClientNightFolderTest {
    private static final Duration ENDLESS = Duration.ofDays(1);

    private final ClientNightFolder folder = new ClientNightFolder("out");
    private final List<CompletableFuture<Void>> gates = new ArrayList<>();

    @AfterEach
    void endTheQueries() {
        folder.close(BatchLog.CLIENT_GONE);
        gates.forEach(gate -> gate.complete(null));
    }

    @Test
    void amongFewQueriesAResultGoesAtOnce() throws Exception {
        startQueries(6);
        gates.get(0).complete(null);
        assertEquals(1, folder.takeRequests(ENDLESS, ENDLESS).size());
    }

    @Test
    void amongManyQueriesResultsGoTogether() throws Exception {
        startQueries(9);
        gates.get(0).complete(null);
        var taken = new FutureTask<>(() -> folder.takeRequests(ENDLESS, ENDLESS));
        new Thread(taken).start();
        gates.get(1).complete(null);
        assertEquals(2, taken.get().size());
    }

    @Test
    void aResultGoesAloneIfNoOtherComes() throws Exception {
        startQueries(9);
        gates.get(0).complete(null);
        assertEquals(1, folder.takeRequests(ENDLESS, Duration.ofMillis(1)).size());
    }

    /** Returns once all of them run. Each ends when its gate is opened. */
    private void startQueries(int count) throws InterruptedException {
        var running = new Semaphore(0);
        for (int query = 0; query < count; query++) {
            var gate = new CompletableFuture<Void>();
            gates.add(gate);
            new Thread(new FutureTask<>(() -> folder.publish("query", target -> {
                        running.release();
                        gate.join();
                        return new BatchEngine.Answer(JsonNodeFactory.instance.objectNode(), new byte[0]);
                    })))
                    .start();
        }
        running.acquire(count);
    }
}
