package hypercube.gateway.query;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.access.User;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class AuditLogTest {
    @Test
    void aFullDiskSendsTheClientToAnotherGateway() throws IOException {
        var offered = new AtomicBoolean();
        var log = new AuditLog("full", Optional.of(Path.of("/dev/full")), () -> offered.set(true));
        var query = new TrackedQuery(
                new QuerySubmission("1", User.operator("ann"), "ann", "run", "", false), "", Optional.empty());
        var refusal = assertThrows(RuntimeException.class, () -> log.started(query));
        assertEquals(ErrorCode.GATEWAY_UNAVAILABLE, CodedFailure.of(refusal).code());
        assertTrue(offered.get());
    }
}
