package hypercube.cluster.daemon;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.cluster.config.InstalledBuild;
import hypercube.cluster.config.NodeContext;
import hypercube.cluster.spec.ClusterFile;
import hypercube.cluster.spec.DaemonRole;
import hypercube.cluster.spec.Machine;
import hypercube.core.error.CodedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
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
    void aWorkerWithoutStorageStartsNothingUnderAWrongFileAndThenTakesTheRightOne() throws Exception {
        NodeContext worker = machineB("a, c, d, b");
        NodeContext coordinator = new NodeContext(worker.spec(), worker.spec().machine("c"), worker.build());
        Function<List<Machine>, Map<Machine, String>> ask =
                any -> Map.of(coordinator.machine(), assertDoesNotThrow(() -> FixedCoordinators.of(coordinator)));
        NodeContext promoted = machineB("c, d, b");
        FixedCoordinators.require(worker);
        FixedCoordinators.require(promoted);
        FixedCoordinators.requireAgreement(promoted, ask);

        JournalDirectory.of(coordinator).adopt("clusterID=x");
        String reason = assertThrows(NotReadyException.class, () -> FixedCoordinators.requireAgreement(promoted, ask))
                .getMessage();
        assertTrue(reason.contains("c knows them as a, c, d"), reason);
        assertThrows(NotReadyException.class, () -> FixedCoordinators.requireAgreement(promoted, any -> Map.of()));

        FixedCoordinators.require(worker);
        FixedCoordinators.requireAgreement(worker, ask);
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
