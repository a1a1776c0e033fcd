package hypercube.core.shuffle;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ArrivalQueueTest {
    @Test
    @Timeout(60)
    void piecesThatAreFarLargerThanExpectedWaitOutsideUntilTheyAreTakenOrUnwanted() throws Exception {
        var queue = new ArrivalQueue<Long>(100, bytes -> bytes);
        var delivered = new AtomicInteger();
        var delivery = new FutureTask<Void>(() -> {
            for (long bytes = 60; bytes < 70; bytes++) {
                queue.put(bytes);
                delivered.incrementAndGet();
            }
            return null;
        });
        var network = new Thread(delivery);
        network.start();
        while (network.isAlive() && (delivered.get() < 2 || network.getState() != Thread.State.WAITING)) {
            Thread.sleep(1);
        }
        assertEquals(2, delivered.get());

        for (long bytes = 60; bytes < 64; bytes++) {
            assertEquals(bytes, queue.poll(60, SECONDS));
        }
        queue.close();
        delivery.get();
        assertNull(queue.poll(0, SECONDS));
    }
}
