package hypercube.spark.planner.rules;

import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.spark.runtime.scope.PlanningLimit;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The planning limit knows our rules by their package, which this class shares. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EndlessRuleTest {
    @Test
    void timeInOurOwnRulesCounts() {
        assertEquals(RecogniseMultiJoins.class.getPackageName(), getClass().getPackageName());
        assertEquals(Optional.empty(), PlanningLimit.within(Duration.ofMillis(100), () -> subsets(100)));
    }

    private static long subsets(int size) {
        return size == 0 ? 1 : subsets(size - 1) + subsets(size - 1);
    }
}
