package hypercube.gateway.executors;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;

class DrainPolicyTest {
    private static final List<ExecutorDemand> STARVING = List.of(new ExecutorDemand("b", true, 0, 0));
    private static final List<ExecutorDemand> WORKING = List.of(new ExecutorDemand("b", true, 1, 4));

    private final DrainPolicy policy = new DrainPolicy(ofSeconds(60));

    @Test
    void nothingIsAdmittedForAsLongAsAPeerWithNoExecutorCanWait() {
        for (int second = 0; second < 60; second++) {
            assertTrue(policy.drains(ofSeconds(second), 1, STARVING), "after " + second + " s");
        }
    }

    @Test
    void aLongQueryDoesNotStopAdmissionForGood() {
        assertFalse(policy.drains(ofSeconds(60), 1, STARVING));
        assertFalse(policy.drains(ofSeconds(15), 1, WORKING));
        assertTrue(policy.drains(ofSeconds(30), 1, WORKING));
    }

    @Test
    void executorsGoAsSoonAsNothingRuns() {
        assertTrue(policy.drains(ofSeconds(50), 0, WORKING));
    }
}
