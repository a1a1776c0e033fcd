package hypercube.core.exchange;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class RelayGridTest {
    @Test
    void manyMembersAreAllLinkedOnlyByShortcutsThatCarryMuch() {
        assertTrue(RelayGrid.of(32, 32).linksAllPairsFor(1));
        assertTrue(RelayGrid.of(250, 32).linksAllPairsFor(120_000_000_000L));
        assertFalse(RelayGrid.of(250, 32).linksAllPairsFor(1_200_000_000L));
        assertFalse(RelayGrid.of(1000, 32).linksAllPairsFor(120_000_000_000L));
        assertFalse(RelayGrid.of(4, 0).linksAllPairsFor(120_000_000_000L));
    }
}
