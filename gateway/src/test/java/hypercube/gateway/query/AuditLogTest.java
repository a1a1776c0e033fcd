package hypercube.gateway.query;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.Json;
import hypercube.gateway.access.User;
import hypercube.gateway.access.UserRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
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
    void halfALineDoesNotSpoilTheNext(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("audit.jsonl"), "{\"time\":");
        var log = new AuditLog("m1", Optional.of(file), text -> text);
        log.starting("bob", "expire");
        log.starting("ann", "expire");
        var lines = Files.readAllLines(file);
        assertEquals(3, lines.size());
        assertEquals("{\"time\":", lines.get(0));
    }

    @Test
    void eachStartIsSyncedEvenByAnInterruptedThread(@TempDir Path folder) throws IOException {
        Path file = folder.toRealPath().resolve("new/audit.jsonl");
        Path events = folder.resolve("syncs.jfr");
        try (var recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            var log = new AuditLog("m1", Optional.of(file), text -> text);
            Thread.currentThread().interrupt();
            log.started(queryOf(analyst("ann"), "SELECT 1"));
            assertTrue(Thread.interrupted());
            log.starting("bob", "expire");
            recording.dump(events);
        }
        var synced = RecordingFile.readAllEvents(events).stream()
                .map(event -> Path.of(event.getString("path")))
                .toList();
        assertEquals(2, synced.stream().filter(file::equals).count());
        assertTrue(synced.contains(file.getParent()));
        assertEquals(2, Files.readAllLines(file).size());
    }

    @Test
    void aLongTextIsLoggedWholeInShortLines(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("audit.jsonl");
        String text = "\uD83D\uDE00".repeat(AuditLog.LINE_CHARS) + " the end";
        new AuditLog("m1", Optional.of(file), line -> line).started(queryOf(analyst("ann"), text));

        var parts = Files.readAllLines(file).stream()
                .map(line -> Json.read(line, JsonNode.class).get("text").asText())
                .toList();
        assertTrue(parts.stream().allMatch(part -> part.length() <= AuditLog.LINE_CHARS));
        assertEquals(text, String.join("", parts).replace("...", ""));
    }

    @Test
    void anAnalystCanFillTheLogOnlySoFar(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("audit.jsonl");
        String text = "x".repeat(2 * AuditLog.LINE_CHARS);
        var log = new AuditLog("m1", Optional.of(file), line -> line, text.length());
        log.started(queryOf(analyst("ann"), text));
        long bytes = Files.size(file);

        assertRefused(ErrorCode.LIMIT_REACHED, log, queryOf(analyst("ann"), text));
        assertRefused(ErrorCode.BAD_SQL, log, queryOf(analyst("bob"), "x".repeat(AuditLog.MOST_CHARS + 1)));
        log.did("ann", "quoting", Map.of("message", text));
        assertTrue(Files.size(file) < bytes + AuditLog.LINE_CHARS + 1000);

        log.started(queryOf(analyst("ann"), "SELECT 1"));
        log.started(queryOf(analyst("bob"), text));
        log.started(queryOf(User.operator("scheduler"), text + text));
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

    private static void assertRefused(ErrorCode code, AuditLog log, TrackedQuery query) {
        assertEquals(
                code,
                assertThrows(CodedException.class, () -> log.started(query)).code());
    }

    private static User analyst(String name) {
        return new User(name, UserRole.ANALYST, 1, 1);
    }

    private static TrackedQuery queryOf(User user, String text) {
        return new TrackedQuery(new QuerySubmission("1", user, user.name(), "run", text, false), "", Optional.empty());
    }
}
