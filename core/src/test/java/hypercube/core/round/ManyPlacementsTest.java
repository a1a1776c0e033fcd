package hypercube.core.round;

import org.junit.jupiter.api.Tag;

/** Enough rounds to meet the rare orders of events; {@code -Drounds=100000} for a long run. */
@Tag("slow")
class ManyPlacementsTest extends PlacementTest {
    @Override
    int rounds() {
        return Integer.getInteger("rounds", 3000);
    }
}
