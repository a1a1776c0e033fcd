package hypercube.cluster.daemon;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import hypercube.cluster.report.DaemonHealth;
import org.junit.jupiter.api.Test;

class NameNodeDaemonTest {
    @Test
    void aRetiredDataNodesCopiesAreInDoubtUntilItIsDead() {
        assertNotEquals(DaemonHealth.UP, health(6, 1, 0, 3));
        assertNotEquals(DaemonHealth.UP, health(5, 0, 7, 3));
        assertEquals(DaemonHealth.UP, health(5, 0, 0, 3));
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
        return NameNodeDaemon.ofBlocks(files, lacking, storage, true);
    }
}
