package hypercube.gateway.executors;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;

class ExecutorQuotaTest {
    @Test
    void aLoneBusyGatewayClaimsEverything() {
        assertEquals(
                new ExecutorQuota(7, ExecutorQuota.UNLIMITED),
                ExecutorQuota.of(busy("a", 0), List.of(new ExecutorDemand("b", false, 7, 1)), 7));
    }

    @Test
    void theRicherOfTwoKeepsWhatDoesNotDivide() {
        assertEquals(new ExecutorQuota(4, 4), ExecutorQuota.of(busy("b", 7), List.of(busy("a", 0)), 7));
        assertEquals(
                new ExecutorQuota(3, ExecutorQuota.UNLIMITED),
                ExecutorQuota.of(busy("a", 0), List.of(busy("b", 7)), 7));
    }

    @Test
    void anEvenSplitIsLeftAlone() {
        assertEquals(3, ExecutorQuota.of(busy("a", 3), List.of(busy("b", 3)), 6).share());
        assertEquals(3, ExecutorQuota.of(busy("b", 3), List.of(busy("a", 3)), 6).share());
    }

    private static ExecutorDemand busy(String name, int held) {
        return new ExecutorDemand(name, true, held, 1);
    }
}
