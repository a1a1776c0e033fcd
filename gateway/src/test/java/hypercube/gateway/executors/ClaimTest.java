package hypercube.gateway.executors;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;

class ClaimTest {
    @Test
    void aLoneBusyGatewayClaimsEverything() {
        assertEquals(new Claim(7, Claim.UNLIMITED), Claim.of(busy("a", 0), List.of(new Demand("b", false, 7, 1)), 7));
    }

    @Test
    void theRicherOfTwoKeepsWhatDoesNotDivide() {
        assertEquals(new Claim(4, 4), Claim.of(busy("b", 7), List.of(busy("a", 0)), 7));
        assertEquals(new Claim(3, Claim.UNLIMITED), Claim.of(busy("a", 0), List.of(busy("b", 7)), 7));
    }

    @Test
    void anEvenSplitIsLeftAlone() {
        assertEquals(3, Claim.of(busy("a", 3), List.of(busy("b", 3)), 6).share());
        assertEquals(3, Claim.of(busy("b", 3), List.of(busy("a", 3)), 6).share());
    }

    private static Demand busy(String name, int held) {
        return new Demand(name, true, held, 1);
    }
}
