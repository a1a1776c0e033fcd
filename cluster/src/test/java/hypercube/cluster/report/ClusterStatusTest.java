package hypercube.cluster.report;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.cluster.spec.ClusterFile;
import hypercube.cluster.spec.ClusterSpec;
import hypercube.cluster.spec.DaemonRole;
import hypercube.cluster.spec.Machine;
import hypercube.core.error.CodedException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class ClusterStatusTest {
    private final ClusterSpec spec = ClusterFile.parse("machines = m[1-4]", Path.of("/"));

    @Test
    void aClusterThatLacksAMachineIsReadyButRefusedAsWhole() {
        var all = statusOf(spec.machines());
        assertSame(all, all.requireWhole());

        var three = statusOf(spec.machines().subList(0, 3));
        assertTrue(three.ready());
        var refusal = assertThrows(CodedException.class, three::requireWhole);
        assertTrue(refusal.reason().contains("m4 is down"), refusal.reason());
    }

    @Test
    void aClusterWhoseStoreIsDamagedTakesCallsButIsNotReady() {
        var status = statusOf(spec.machines());
        var damaged =
                DaemonHealth.of(DaemonHealth.State.MENDING, "CORRUPT_STORE").leading();
        status.reports().values().forEach(report -> report.daemons().replace(DaemonRole.GATEWAY, damaged));
        assertTrue(status.takesCalls());
        assertFalse(status.ready() || status.whole());
        assertTrue(status.text().startsWith("Not ready") && status.text().contains("CORRUPT_STORE"), status.text());
    }

    @Test
    void aStoppedMachinesCopiesAreInDoubtUntilTheLeaderHasMissedIt() {
        assertTrue(inDoubt(3, DaemonHealth.UP.leading()));
        assertFalse(inDoubt(3, hearing(3).leading()));
        assertTrue(inDoubt(2, hearing(3).leading()));
        assertTrue(inDoubt(3, hearing(3)));
        assertFalse(inDoubt(4, DaemonHealth.UP.leading()));
    }

    @Test
    void aClusterIsNotWholeWhileTheLeaderCountsOnADataNodeThatNoMachineRuns() {
        var shrunk = ClusterFile.parse("machines = m[1-4]\nstorage = m[1-3]", Path.of("/"));
        var status = new ClusterStatus(shrunk, statusOf(spec.machines()).reports());
        countOn(4, status);
        assertTrue(status.whole(), "m4 has yet to restart");

        status.reports().get(spec.machines().get(3)).daemons().remove(DaemonRole.DATANODE);
        assertFalse(status.whole());
        assertTrue(status.text().contains("in doubt"), status.text());

        countOn(3, status);
        assertTrue(status.whole());
    }

    @Test
    void aClusterIsWholeOnlyWhenTheLeaderStoresOnTheMachinesOfThisFile() {
        for (String change : List.of("storage = m[2-4]", "workers = m[2-4]", "draining = m1")) {
            var changed = ClusterFile.parse("machines = m[1-4]\n" + change, Path.of("/"));
            var status = new ClusterStatus(changed, statusOf(spec.machines()).reports());
            storeOn(spec.machines(), status);
            assertFalse(status.whole(), change);
            storeOn(spec.machines().subList(0, 3), status);
            assertFalse(status.whole(), change);
            storeOn(spec.machines().subList(1, 4), status);
            assertTrue(status.whole(), change);
        }
    }

    private static void storeOn(List<Machine> machines, ClusterStatus status) {
        var leader = DaemonHealth.of(
                        DaemonHealth.State.UP, HeardDataNodes.counted(4) + HeardDataNodes.storingOn(machines))
                .leading();
        status.reports().values().forEach(report -> report.daemons().replace(DaemonRole.NAMENODE, leader));
    }

    @Test
    void aMachineThatHasLeftTheFileIsNotCountedOn() {
        var three = ClusterFile.parse("machines = m[1-3]", Path.of("/"));
        var status = new ClusterStatus(three, statusOf(three.machines()).reports());
        assertTrue(status.whole(), "no supervisor tells a number");
        countOn(4, status);
        assertFalse(status.whole());
    }

    @Test
    void formattingIsSuggestedOnlyIfEveryCoordinatorIsHereAndNoMachineHasData() {
        assertTrue(allWaiting().firstProblems().contains("cluster format"));

        ClusterStatus oneAway = allWaiting();
        oneAway.reports().remove(spec.machine("m3"));
        ClusterStatus oneFormatted = allWaiting();
        oneFormatted
                .reports()
                .compute(
                        spec.machine("m3"),
                        (any, empty) -> new NodeReport(empty.daemons(), List.of(), List.of(), true));
        ClusterStatus withBlocks = allWaiting();
        waits(withBlocks, "m4", DaemonRole.DATANODE, ClusterStatus.BLOCKS_WITHOUT_NAMENODE);
        for (ClusterStatus status : List.of(oneAway, oneFormatted, withBlocks)) {
            assertFalse(status.problems().toString().contains("format"), status::text);
        }
    }

    @Test
    void whatTheOperatorMustDoIsNotHiddenByWhatFollowsFromIt() {
        ClusterStatus status = allWaiting();
        waits(status, "m3", DaemonRole.JOURNAL, "run `hypercube cluster accept-loss`");
        assertTrue(status.text().contains("accept-loss"), status::text);
        assertTrue(status.firstProblems().contains("accept-loss"), status::firstProblems);
    }

    @Test
    void dataThatCannotBeReadComesFirst() {
        ClusterStatus status = statusOf(spec.machines().subList(0, 3));
        var leader = DaemonHealth.of(DaemonHealth.State.MENDING, BlockNews.unreadable(7))
                .leading();
        status.reports().get(spec.machine("m2")).daemons().put(DaemonRole.NAMENODE, leader);
        assertTrue(status.problems().get(0).startsWith("some data cannot be read: 7 blocks"), status::text);
        assertEquals(7L, status.fields().get("unreadable_blocks"));
    }

    @Test
    void aRackThatCannotBeLostIsNamedAndTheClusterIsStillWhole() {
        String racks = "machines = m[1-4]\nracks = a: m1 m2; b: m3; c: m4\n";
        assertEquals(List.of(), new ClusterStatus(ClusterFile.parse(racks, Path.of("/")), Map.of()).warnings());
        var older = ClusterFile.parse(racks + "coordinators = m[1-3]", Path.of("/"));
        var status = new ClusterStatus(older, statusOf(spec.machines()).reports());
        assertTrue(status.whole());
        assertEquals(1, status.warnings().size());
        assertTrue(
                status.text().contains("losing rack a would stop the cluster, since it has 2 of the 3 coord"),
                status::text);
    }

    private ClusterStatus allWaiting() {
        ClusterStatus status = statusOf(spec.machines());
        status.reports().replaceAll((any, report) -> new NodeReport(report.daemons(), List.of(), List.of(), false));
        spec.machines()
                .forEach(machine -> spec.rolesOf(machine).forEach(role -> waits(status, machine.name(), role, "")));
        return status;
    }

    private void waits(ClusterStatus status, String machine, DaemonRole role, String reason) {
        status.reports()
                .get(spec.machine(machine))
                .daemons()
                .put(role, DaemonHealth.of(DaemonHealth.State.WAITING, reason));
    }

    private static void countOn(int datanodes, ClusterStatus status) {
        var leader = DaemonHealth.of(DaemonHealth.State.UP, HeardDataNodes.counted(datanodes))
                .leading();
        status.reports().values().forEach(report -> report.daemons().replace(DaemonRole.NAMENODE, leader));
    }

    private static DaemonHealth hearing(int datanodes) {
        return DaemonHealth.of(DaemonHealth.State.MENDING, HeardDataNodes.text(datanodes, 4));
    }

    private boolean inDoubt(int machinesUp, DaemonHealth namenodes) {
        var status = statusOf(spec.machines().subList(0, machinesUp));
        status.reports().values().forEach(report -> report.daemons().replace(DaemonRole.NAMENODE, namenodes));
        return status.text().contains("in doubt");
    }

    private ClusterStatus statusOf(List<Machine> up) {
        return new ClusterStatus(spec, up.stream().collect(Collectors.toMap(machine -> machine, this::healthy)));
    }

    private NodeReport healthy(Machine machine) {
        var daemons = spec.rolesOf(machine).stream()
                .collect(Collectors.toMap(role -> role, role -> DaemonHealth.UP.leading()));
        return new NodeReport(daemons, List.of(), List.of(), true);
    }
}
