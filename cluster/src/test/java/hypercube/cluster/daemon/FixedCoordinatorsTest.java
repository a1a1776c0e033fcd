package hypercube.cluster.daemon;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.cluster.config.InstalledBuild;
import hypercube.cluster.config.NodeContext;
import hypercube.cluster.spec.ClusterFile;
import hypercube.cluster.spec.DaemonRole;
import hypercube.core.error.CodedException;
import hypercube.testing.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FixedCoordinatorsTest {
    @TempDir
    private Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"b, c, d", "a, b, d", "b, a, c, d", "a, c, d, b"})
    void aFormattedCoordinatorRefusesOthers(String machines) throws IOException {
        FixedCoordinators.require(machineB("a, b, c, d"));
        format();
        var refusal = assertThrows(CodedException.class, () -> FixedCoordinators.require(machineB(machines)));
        assertTrue(refusal.getMessage().contains("they are a, b, c"), refusal.getMessage());
        FixedCoordinators.require(machineB("a, b, c, e"));
    }

    @Test
    @KnownIssue(name = "wrong-file-promotes-worker", failsWith = "but they are c, d, b")
    void aWorkerWithoutStorageTakesTheRightFileAfterAWrongOne() throws IOException {
        var worker = machineB("a, c, d, b");
        FixedCoordinators.require(worker);
        FixedCoordinators.require(machineB("c, d, b"));
        format();
        assertDoesNotThrow(() -> FixedCoordinators.require(worker));
    }

    @Test
    void aWorkerThatHasStoredBlocksIsNotMadeACoordinator() throws IOException {
        var worker = machineB("a, c, d, b");
        FixedCoordinators.require(worker);
        Files.createDirectories(worker.folders().of(DaemonRole.DATANODE).resolve("current"));
        assertThrows(CodedException.class, () -> FixedCoordinators.require(machineB("c, d, b")));
        FixedCoordinators.require(worker);
    }

    @Test
    void theyMayChangeUntilTheClusterIsFormatted() throws IOException {
        FixedCoordinators.require(machineB("b, c, d"));
        FixedCoordinators.require(machineB("a, b, c"));
        format();
        FixedCoordinators.require(machineB("a, b, c"));
    }

    @Test
    void aCoordinatorOfAnEarlierBuildLearnsThemAtItsFirstStart() throws IOException {
        format();
        FixedCoordinators.require(machineB("a, b, c"));
        assertThrows(CodedException.class, () -> FixedCoordinators.require(machineB("b, c, d")));
    }

    private void format() throws IOException {
        JournalDirectory.of(machineB("a, b, c")).adopt("clusterID=x");
    }

    private NodeContext machineB(String machines) throws IOException {
        var file = Files.writeString(
                folder.resolve("cluster.conf"), "secure = false\ndata = data\nmachines = " + machines);
        var spec = ClusterFile.read(file);
        return new NodeContext(spec, spec.machine("b"), new InstalledBuild(folder, folder));
    }
}
