package hypercube.gateway.query;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ClusterContactTest {
    private final ClusterContact contact = new ClusterContact();

    @Test
    void failoversOneAfterAnotherFailNoQuery() {
        for (int failover = 0; failover < 5; failover++) {
            hearOnlyTheStoreFor(2 * ClusterContact.LOOKS);
            assertEquals(Optional.of("it cannot reach the master"), contact.whyNotReady());
            contact.failIfCutOff();
        }
    }

    @Test
    void aLongSilenceSendsClientsAwayUntilTheNextAnswer() {
        hearOnlyTheStoreFor(3 * ClusterContact.LOOKS);
        assertEquals(
                ErrorCode.GATEWAY_UNAVAILABLE,
                assertThrows(CodedException.class, contact::failIfCutOff).code());
        contact.heard("the master");
        assertEquals(Optional.empty(), contact.whyNotReady());
        contact.failIfCutOff();
    }

    private void hearOnlyTheStoreFor(int looks) {
        contact.heard("the master");
        for (int look = 0; look < looks; look++) {
            contact.heard("the store");
            contact.look();
        }
    }
}
