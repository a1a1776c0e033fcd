package hypercube.core.reduce;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.exchange.PriorityThreadPool;
import hypercube.core.layout.LayoutStorage;
import hypercube.core.layout.ScratchFolder;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ReducerWarmUpTest {
    private final PriorityThreadPool pool = new PriorityThreadPool(2, Thread::new);
    private final LayoutStorage storage = new LayoutStorage(new ScratchFolder(Long.MAX_VALUE));
    private final ReducerWarmUp warmUp = new ReducerWarmUp(storage, pool);

    @AfterEach
    void stopThreads() {
        pool.close();
    }

    @Test
    void itRunsToItsEndAndKeepsNoMemory() {
        assertTrue(warmUp.start().join() > 0);
        assertEquals(0, storage.heapBytes());
    }

    @Test
    void itEndsWhenItIsStopped() {
        warmUp.stop();
        assertThrows(CompletionException.class, warmUp.start()::join);
    }
}
