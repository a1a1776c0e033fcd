package hypercube.gateway.query;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import hypercube.gateway.Failure;
import hypercube.gateway.access.User;
import hypercube.store.error.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class AuditLogTest {
    @Test
    void aFullDiskSendsTheClientToAnotherGateway() throws IOException {
        var log = new AuditLog("full", Optional.of(Path.of("/dev/full")));
        var query = new Query(new Request("1", User.operator("ann"), "ann", "run", "", false), "", Optional.empty());
        var refusal = assertThrows(RuntimeException.class, () -> log.started(query));
        assertEquals(ErrorCode.GATEWAY_UNAVAILABLE, Failure.of(refusal).code());
    }
}
