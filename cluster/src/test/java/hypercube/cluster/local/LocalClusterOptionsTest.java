package hypercube.cluster.local;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.cluster.spec.ClusterFile;
import hypercube.core.error.CodedException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class LocalClusterOptionsTest {
    @Test
    void executorsHaveSeveralCoresUnlessOneIsAskedFor() throws IOException {
        assertTrue(coresOfManyMachines(Map.of()) > 1);
        assertEquals(1, coresOfManyMachines(Map.of("worker.cores", "1")));
    }

    @Test
    void aClusterKeepsItsAddressesAndSettingsWhenItGrows() throws IOException {
        var first = new LocalClusterOptions(Optional.of(3), Optional.empty(), Map.of("worker.memory", "1g"))
                .clusterFile("");
        assertEquals(first, new LocalClusterOptions(Optional.empty(), Optional.empty(), Map.of()).clusterFile(first));

        var small = ClusterFile.parse(first, Path.of("/home"));
        var grown = ClusterFile.parse(
                new LocalClusterOptions(Optional.of(5), Optional.empty(), Map.of()).clusterFile(first),
                Path.of("/home"));
        assertEquals(small.machines(), grown.machines().subList(0, 3));
        assertEquals(small.sizes(), grown.sizes());
        assertTrue(
                grown.machines().stream().allMatch(machine -> machine.address().startsWith("127.")));
    }

    @Test
    void machinesAreDealtToRacksAlsoWhenTheClusterGrows() throws IOException {
        var first = new LocalClusterOptions(Optional.of(4), Optional.of(3), Map.of()).clusterFile("");
        assertTrue(first.contains("racks = a: m1 m4; b: m2; c: m3\n"), first);
        var grown = new LocalClusterOptions(Optional.of(6), Optional.empty(), Map.of()).clusterFile(first);
        assertTrue(grown.contains("racks = a: m1 m4; b: m2 m5; c: m3 m6\n"), grown);
        var tooMany = new LocalClusterOptions(Optional.of(4), Optional.of(5), Map.of());
        assertThrows(CodedException.class, () -> tooMany.clusterFile(""));
    }

    private static int coresOfManyMachines(Map<String, String> settings) throws IOException {
        var file = new LocalClusterOptions(Optional.of(250), Optional.empty(), settings).clusterFile("");
        return ClusterFile.parse(file, Path.of("/home")).sizes().workerCores().orElseThrow();
    }
}
