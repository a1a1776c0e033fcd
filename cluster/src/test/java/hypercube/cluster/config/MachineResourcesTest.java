package hypercube.cluster.config;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.cluster.spec.ClusterFile;
import hypercube.cluster.spec.DaemonRole;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class MachineResourcesTest {
    private static int executorMebibytes(String machine, int cores, int mebibytes) {
        var spec = ClusterFile.parse("machines = m[1-8]", Path.of("/"));
        return new MachineResources(spec, spec.machine(machine), new MachineResources.Hardware(cores, mebibytes))
                .heapMebibytes(DaemonRole.EXECUTOR);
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
