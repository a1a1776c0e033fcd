package hypercube.core.schedule;

import org.junit.jupiter.api.Tag;

/** Enough rounds to meet the rare orders of events; {@code -Drounds=100000} for a long run. */
@Tag("slow")
class ManySchedulesTest extends JoinStageSchedulerTest {
    @Override
    int rounds() {
        return Integer.getInteger("rounds", 3000);
    }
}
