package hypercube.cli.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import hypercube.core.error.ErrorCode;
import hypercube.gateway.BackgroundThreads;
import hypercube.gateway.CodedFailure;
import hypercube.testing.ReservedPorts;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Tag("slow")
@Timeout(180)
class GatewayFinderTest {
    /** The gateway is frozen for all of the first call, and is then restarted. */
    @Test
    void aCallThatAFrozenGatewayHoldsDoesNotUseUpThePatience() throws Exception {
        var now = new AtomicReference<>(Instant.EPOCH);
        Consumer<Duration> pass = time -> now.updateAndGet(before -> before.plus(time));
        CompletableFuture<GatewaySession> search;
        try (var frozen = new ServerSocket(ReservedPorts.take(), 8, InetAddress.getLoopbackAddress())) {
            var urls = GatewayUrl.parseAll("sc://127.0.0.1:" + frozen.getLocalPort());
            search = BackgroundThreads.supply(new GatewayFinder(urls, now::get, pass));
            try (var held = frozen.accept()) {
                pass.accept(Duration.ofSeconds(21));
            }
        }
        assertEquals(
                ErrorCode.GATEWAY_UNAVAILABLE,
                CodedFailure.of(assertThrows(Exception.class, search::join)).code());
        assertFalse(now.get().isBefore(Instant.ofEpochSecond(21 + 20)), "It has given up early, at " + now);
    }
}
