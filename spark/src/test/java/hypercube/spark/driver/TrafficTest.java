package hypercube.spark.driver;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class TrafficTest {
    private static final long CAPACITY = 100;

    private final Traffic traffic = new Traffic();

    /**
     * A join's scheduler counts the rounds while it holds its own lock, and needs that lock to say how much memory it
     * holds. So its answer may have to wait until another thread has counted the rounds.
     */
    @Test
    void roundsCanBeCountedWhileAJoinIsAskedForItsMemory() {
        var running = traffic.enter();
        var arriving = traffic.enter();
        running.admit(this::bytesOnceRoundsAreCounted, CAPACITY);
        running.beginJoining();
        arriving.admit(this::bytesOnceRoundsAreCounted, CAPACITY);
        assertEquals(2, traffic.size());
    }

    @Test
    void aJoinWaitsUntilItsCellsFit() throws Exception {
        var running = traffic.enter();
        running.admit(() -> 60L, CAPACITY);
        running.beginJoining();
        var admitted = CompletableFuture.runAsync(() -> traffic.enter().admit(() -> 60L, CAPACITY));
        assertThrows(TimeoutException.class, () -> admitted.get(300, TimeUnit.MILLISECONDS));
        running.leave();
        admitted.get(30, TimeUnit.SECONDS);
    }

    private Object bytesOnceRoundsAreCounted() {
        CompletableFuture.supplyAsync(traffic::size)
                .orTimeout(30, TimeUnit.SECONDS)
                .join();
        return 40L;
    }
}
