package hypercube.cluster.config;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.cluster.layout.ClusterFile;
import hypercube.cluster.layout.Role;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class SharesTest {
    private static int executorMebibytes(String machine, int cores, int mebibytes) {
        var layout = ClusterFile.parse("machines = m[1-8]", Path.of("/"));
        return new Shares(layout, layout.machine(machine), new Shares.Hardware(cores, mebibytes))
                .heapMebibytes(Role.EXECUTOR);
    }

    @Test
    void aSmallWorkerLeavesRoomForItsDaemons() {
        int heap = executorMebibytes("m8", 1, 4096);
        assertTrue(heap > 2048 && heap < 3072, Integer.toString(heap));
    }

    @Test
    void anExecutorHasAtMostThreeGibibytesForEachCore() {
        assertEquals(8 * 3072, executorMebibytes("m8", 8, 256 * 1024));
    }

    @Test
    void aCoordinatorsExecutorMakesRoomForTheLeaders() {
        assertTrue(executorMebibytes("m1", 4, 16 * 1024) < executorMebibytes("m8", 4, 16 * 1024) - 3072);
    }
}
