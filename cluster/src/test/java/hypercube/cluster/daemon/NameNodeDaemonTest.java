package hypercube.cluster.daemon;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import hypercube.cluster.report.DaemonHealth;
import hypercube.cluster.report.HeardDataNodes;
import org.junit.jupiter.api.Test;

class NameNodeDaemonTest {
    @Test
    void aRetiredDataNodesCopiesAreInDoubtUntilItIsDead() {
        assertNotEquals(DaemonHealth.State.UP, health(6, 1, 0, 3).state());
        assertNotEquals(DaemonHealth.State.UP, health(5, 0, 7, 3).state());
        assertEquals(DaemonHealth.of(DaemonHealth.State.UP, HeardDataNodes.counted(5)), health(5, 0, 0, 3));
    }

    @Test
    void blocksThatLackACopyAreNamedWhileADataNodeIsMissing() {
        assertTrue(health(5, 0, 7, 6).toString().contains("7 blocks lack a copy"));
    }

    private static DaemonHealth health(int live, int stale, int lacking, int storage) {
        var files = JsonNodeFactory.instance
                .objectNode()
                .put("NumLiveDataNodes", live)
                .put("NumStaleDataNodes", stale);
        return NameNodeDaemon.ofBlocks(
                files, JsonNodeFactory.instance.objectNode(), stale, lacking, storage, true, false);
    }
}
