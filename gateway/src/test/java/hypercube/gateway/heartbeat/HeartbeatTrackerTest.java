package hypercube.gateway.heartbeat;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.gateway.heartbeat.HeartbeatMessage.Address;
import hypercube.gateway.heartbeat.HeartbeatMessage.Beat;
import hypercube.gateway.heartbeat.HeartbeatMessage.Dismissals;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HeartbeatTrackerTest {
    private static final Set<String> ALL = Set.of("a", "b", "c", "d", "e");
    private static final long ROOMY = 1L << 40;

    private final Map<String, String> racks = new HashMap<>();
    private final HeartbeatTracker tracker = new HeartbeatTracker(host -> racks.getOrDefault(host, host));

    @BeforeEach
    void hearAll() {
        ALL.forEach(executor -> beat(executor, ROOMY, -1));
    }

    @Test
    void oneSilentExecutorIsSuspectedSoonAndOverdueLate() {
        assertEquals(
                List.of(address("e")),
                looks(2 * HeartbeatTracker.BEAT, "a", "b", "c", "d").suspects());
        assertTrue(tracker.standsOut("e"));
        assertEquals(
                List.of(),
                looks(HeartbeatTracker.LOOKS - 2 * HeartbeatTracker.BEAT, "a", "b", "c", "d")
                        .overdue());
        assertEquals(List.of("e"), looks(1, "a", "b", "c", "d").overdue());
    }

    @Test
    void oneBeatClearsIt() {
        looks(HeartbeatTracker.LOOKS, "a", "b", "c", "d");
        beat("e", ROOMY, 0);
        assertFalse(tracker.standsOut("e"));
    }

    @Test
    void manySilentExecutorsGetTheWholePatience() {
        looks(HeartbeatTracker.LOOKS, "a", "b", "c");
        assertFalse(tracker.standsOut("e"));
        assertEquals(Set.of("d", "e"), Set.copyOf(looks(1, "a", "b", "c").overdue()));
    }

    @Test
    void oneSilentRackStandsOutAndTwoDoNot() {
        racks.putAll(Map.of("machine-b", "x", "machine-c", "x", "machine-d", "y", "machine-e", "y"));
        looks(2 * HeartbeatTracker.BEAT, "a", "b", "c");
        assertTrue(tracker.standsOut("d") && tracker.standsOut("e"));
        looks(2 * HeartbeatTracker.BEAT, "a");
        assertFalse(tracker.standsOut("e"));
    }

    @Test
    void eachHearsOfADismissalOnceAndANewcomerNever() {
        tracker.dismiss("e");
        assertEquals(new Dismissals(List.of(address("e")), 1), beat("a", ROOMY, 0));
        assertEquals(new Dismissals(List.of(), 1), beat("a", ROOMY, 1));
        assertEquals(new Dismissals(List.of(), 1), beat("f", ROOMY, -1));
    }

    @Test
    void aFullDiskIsLeftOnlyIfOthersCanTakeItsFiles() {
        assertTrue(tracker.othersHaveRoom("e", ROOMY / 2));
        assertFalse(tracker.othersHaveRoom("e", ROOMY));
        List.of("a", "b", "c").forEach(executor -> beat(executor, 0, 0));
        assertFalse(tracker.othersHaveRoom("e", 0));
    }

    private HeartbeatTracker.Findings looks(int times, String... beating) {
        List.of(beating).forEach(executor -> beat(executor, ROOMY, 0));
        var look = tracker.look(ALL);
        return times == 1 ? look : looks(times - 1, beating);
    }

    private Dismissals beat(String executor, long freeBytes, int heard) {
        return tracker.hear(new Beat(address(executor), freeBytes, 0, new PauseMeter.Reading(0, 0), heard));
    }

    private static Address address(String executor) {
        return new Address(executor, "machine-" + executor, 7210);
    }
}
