package hypercube.gateway.query;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.fasterxml.jackson.databind.JsonNode;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.Json;
import hypercube.gateway.access.User;
import hypercube.store.error.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditLogTest {
    @Test
    void aFullDiskSendsTheClientToAnotherGateway() throws IOException {
        var log = new AuditLog("full", Optional.of(Path.of("/dev/full")), text -> text);
        var query = new TrackedQuery(
                new QuerySubmission("1", User.operator("ann"), "ann", "run", "", false), "", Optional.empty());
        var refusal = assertThrows(RuntimeException.class, () -> log.started(query));
        assertEquals(ErrorCode.GATEWAY_UNAVAILABLE, CodedFailure.of(refusal).code());
    }

    @Test
    void halfOfACharacterSpoilsNeitherItsLineNorTheNext(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("audit.jsonl");
        var log = new AuditLog("m1", Optional.of(file), text -> text);
        log.did("ann", "first", Map.of("text", "cut within \uD83D..."));
        log.did("bob", "second", Map.of());
        assertEquals(
                List.of("first", "second"),
                Files.readAllLines(file).stream()
                        .map(line ->
                                Json.read(line, JsonNode.class).get("action").asText())
                        .toList());
    }
}
