package hypercube.core.exchange;

import static org.junit.jupiter.api.Assertions.assertEquals;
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

    /** With shortcuts, even the smallest of Spark's shuffles connects each pair. */
    @Test
    void fiveHundredMembersKeepToTheirRowsAndColumns() {
        assertTrue(RelayGrid.of(256, 32).hasShortcuts());
        assertFalse(RelayGrid.of(257, 32).hasShortcuts());
        assertEquals(RelayGrid.of(497, 0), RelayGrid.of(497, 32));
    }
}
