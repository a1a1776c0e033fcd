package hypercube.gateway.query;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import hypercube.gateway.CodedFailure;
import hypercube.gateway.access.User;
import hypercube.store.error.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class AuditLogTest {
    @Test
    void aFullDiskSendsTheClientToAnotherGateway() throws IOException {
        var log = new AuditLog("full", Optional.of(Path.of("/dev/full")), text -> text);
        var query = new TrackedQuery(
                new QuerySubmission("1", User.operator("ann"), "ann", "run", "", false), "", Optional.empty());
        var refusal = assertThrows(RuntimeException.class, () -> log.started(query));
        assertEquals(ErrorCode.GATEWAY_UNAVAILABLE, CodedFailure.of(refusal).code());
    }
}
