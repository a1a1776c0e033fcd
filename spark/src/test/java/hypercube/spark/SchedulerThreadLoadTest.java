package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.apache.commons.lang3.ThreadUtils;
import org.apache.spark.scheduler.hypercube.SchedulerThreadLoad;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import scala.jdk.javaapi.CollectionConverters;

@Timeout(300)
class SchedulerThreadLoadTest {
    @Test
    void aThreadIsIdleWhileItWaitsForWorkAndBusyWhileItWaitsForALock() throws InterruptedException {
        var work = new Semaphore(0);
        var lock = new Object();
        var thread = new Thread(
                () -> {
                    work.acquireUninterruptibly();
                    synchronized (lock) {
                        work.release();
                    }
                },
                "measured");
        thread.start();
        while (thread.getState() != Thread.State.WAITING) Thread.sleep(1);
        var load = new SchedulerThreadLoad(
                CollectionConverters.asScala(List.of("measured", "absent")).toSeq());
        load.measure();
        assertEquals(0, load.measure());

        synchronized (lock) {
            work.release();
            while (thread.getState() != Thread.State.BLOCKED) Thread.sleep(1);
            load.measure();
            assertEquals(1, load.measure());
        }
        thread.join();
        assertEquals(0, load.measure());
    }

    @Test
    @Tag("slow")
    void aClustersDriverHasTheThreadsThatAreMeasured() throws Exception {
        try (var cluster = LocalSpark.cluster(1, 2, 1024, Map.of())) {
            assertFalse(cluster.sparkContext().isLocal());
            for (String name : CollectionConverters.asJava(SchedulerThreadLoad.SparksThreads())) {
                assertEquals(1, ThreadUtils.findThreadsByName(name).size(), name);
            }
        }
    }
}
