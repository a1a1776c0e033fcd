package hypercube.cli.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import hypercube.gateway.CodedFailure;
import hypercube.store.error.ErrorCode;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Tag("slow")
@Timeout(180)
class GatewayFinderTest {
    /** The gateway is frozen for all of the first call, and is then restarted. */
    @Test
    void aCallThatAFrozenGatewayHoldsDoesNotUseUpThePatience() throws Exception {
        CompletableFuture<GatewaySession> search;
        try (var frozen = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
            var urls = GatewayUrl.parseAll("sc://127.0.0.1:" + frozen.getLocalPort());
            search = BackgroundThreads.supply(new GatewayFinder(urls, GatewayFinder.Preference.WARM));
            try (var held = frozen.accept()) {
                Thread.sleep(21_000);
            }
        }
        Thread.sleep(8_000);
        assertFalse(search.isDone(), "It has given up without asking again.");
        assertEquals(
                ErrorCode.GATEWAY_UNAVAILABLE,
                CodedFailure.of(assertThrows(Exception.class, search::join)).code());
    }
}
