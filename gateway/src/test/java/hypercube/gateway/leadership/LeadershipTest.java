package hypercube.gateway.leadership;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

/** The rules of the election. {@code GatewaysTest} runs it on a real cluster. */
class LeadershipTest {
    private static final GatewayIdentity A = new GatewayIdentity("a:1", "app-1");
    private static final GatewayIdentity B = new GatewayIdentity("b:1", "app-2");
    private static final GatewayIdentity C = new GatewayIdentity("c:1", "app-3");

    private final Leadership a = new Leadership(A), b = new Leadership(B), c = new Leadership(C);
    private LeaderRecord record = LeaderRecord.ledBy(A);

    @Test
    void aStandbyTakesOverOnlyFromALeaderThatIsGone() {
        takeTurns(a, b, c);
        assertEquals(LeaderRecord.ledBy(A), record);
        assertEquals(LeaderRecord.ledBy(B), b.revise(record, true));
    }

    @Test
    void anOfferGoesToTheClaimantAndListenersHearOfItInOrder() throws Exception {
        var heard = new LinkedBlockingQueue<String>();
        takeTurns(a, b, c);
        a.onChange(() -> heard.add("active"), () -> heard.add("deposed"));
        c.claim(Duration.ZERO);
        takeTurns(c, b, a);
        a.awaitClaim();
        assertTrue(a.isActive());

        a.offer();
        takeTurns(a, b, c, a, b, c);
        assertEquals(LeaderRecord.ledBy(C), record);
        assertFalse(a.isActive());

        c.offer();
        takeTurns(c, a, c, a, b);
        assertEquals(LeaderRecord.ledBy(A), record);
        assertEquals(List.of("active", "deposed", "active"), List.of(heard.take(), heard.take(), heard.take()));
    }

    @Test
    void anOfferThatNobodyTookEndsWithItsClaim() {
        assertEquals(LeaderRecord.ledBy(A), a.revise(new LeaderRecord(A, C, true), false));
    }

    private void takeTurns(Leadership... gateways) {
        for (Leadership gateway : gateways) {
            gateway.learn(record);
            record = gateway.revise(record, false);
            gateway.learn(record);
        }
    }
}
