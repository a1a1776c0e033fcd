package hypercube.gateway.quarantine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.GatewaySetting;
import hypercube.gateway.Json;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.spark.SparkConf;
import org.apache.spark.connect.proto.ExecutePlanRequest;
import org.apache.spark.connect.proto.Expression;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One gateway's rules. Tests of the command line crash real ones. */
class QuarantineTest {
    @TempDir
    Path folder;

    private final List<CodedException> stopped = new ArrayList<>();

    @Test
    void aStatementThatRunsAQueryCanBeSuspected() {
        var statement = "SET VAR total = (SELECT count(*) FROM transfers)";
        assertTrue(fingerprint("ann", statement, Map.of()).isPresent(), "It can never be suspected");
    }

    @Test
    void aLoadIsKnownWhateverItsIdAndKey() {
        String load = "CALL load(map('t', array(:path)), key => :key, id => :id)";
        var first = fingerprint("ann", load, Map.of("path", "a", "key", "1", "id", "1"));
        assertTrue(first.orElseThrow().isStatement());
        assertEquals(first, fingerprint("ann", load, Map.of("path", "a", "key", "2", "id", "2")));
        assertNotEquals(first, fingerprint("ann", load, Map.of("path", "b", "key", "1", "id", "1")));
    }

    @Test
    void aStatementIsRefusedAfterThreeCrashesWithoutASuccess() throws Exception {
        start().enterStatement("a1");
        crashAndRestart().enterStatement("a1");
        crashAndRestart().enterStatement("a1").end(true);
        start().enterStatement("a1");
        crashAndRestart().enterStatement("a1");
        crashAndRestart().enterStatement("a1");
        Quarantine gateway = crashAndRestart();
        assertEquals(
                ErrorCode.QUERY_QUARANTINED,
                assertThrows(CodedException.class, () -> gateway.enterStatement("a1"))
                        .code());
    }

    @Test
    void onlyAQueryThatIsKilledAgainWithoutAnAnswerIsAccused() throws Exception {
        var files = new QuarantineFolder(folder);
        for (int kills = 1; kills <= 3; kills++) {
            Quarantine gateway = start();
            gateway.enter("b2").end(true);
            gateway.enterStatement("b2");
            gateway.enter("a1");
            files.recordKill("m1");
            files.forgetRunning();
            assertEquals(kills >= 2, files.find("a1").isPresent());
            assertEquals(Optional.empty(), files.find("b2"));
        }
        assertRefused(ErrorCode.QUERY_QUARANTINED, start(), "a1");
    }

    @Test
    void aCulpritMayHaveItsKeyLookedUpUntilThatCrashesAGatewayToo() throws Exception {
        start().enterStatement("a1", true);
        crashAndRestart().enterStatement("a1", true);
        crashAndRestart().enterStatement("a1", true);
        Quarantine fourth = crashAndRestart();
        fourth.enterStatement("a1", true).end(true);
        fourth.enterStatement("a1", true);
        fourth.refuseIfDeferred("b2");
        assertThrows(CodedException.class, () -> fourth.refuseIfDeferred("a1"));
        Quarantine fifth = crashAndRestart();
        assertThrows(CodedException.class, () -> fifth.enterStatement("a1", true));
    }

    @Test
    void aStatementWaitsForNoTrialOrNightAndIsNotBlamedForATrialsCrash() throws Exception {
        start().enterStatement("a1");
        Quarantine second = crashAndRestart();
        second.enterStatement("a1");
        second.enter("b2");
        Quarantine third = crashAndRestart();
        third.enter("b2");
        third.enterStatement("a1");
        Quarantine fourth = crashAndRestart();
        assertRefused(ErrorCode.QUERY_QUARANTINED, fourth, "b2");
        fourth.night();
        fourth.enterStatement("a1").end(true);
        assertEquals(Optional.empty(), new QuarantineFolder(folder).find("a1"));
    }

    @Test
    void aSuspectRunsAloneUntilItHasBeenAnswered() throws Exception {
        start().enter("a1");
        Quarantine gateway = crashAndRestart();

        var other = gateway.enter("b2");
        assertRefused(ErrorCode.LIMIT_REACHED, gateway, "a1");
        other.end(true);
        gateway.enter("a1").end(false);
        var trial = gateway.enter("a1");
        assertRefused(ErrorCode.LIMIT_REACHED, gateway, "b2");
        trial.end(true);

        gateway.enter("a1");
        gateway.enter("b2");
    }

    @Test
    void onlyACrashInItsTrialConvictsAQueryAndOnlyForAWhile() throws Exception {
        Quarantine first = start();
        first.enter("a1");
        first.enter("b2");
        first.enter("c3").end(true);
        crashAndRestart().enter("a1");
        Quarantine gateway = crashAndRestart();

        assertRefused(ErrorCode.QUERY_QUARANTINED, gateway, "a1");
        assertEquals(Optional.empty(), new QuarantineFolder(folder).find("c3"));
        gateway.enter("b2").end(true);

        Files.setLastModifiedTime(
                folder.resolve("entries/a1"), FileTime.from(Instant.now().minus(Duration.ofMinutes(61))));
        gateway.enter("a1");
    }

    @Test
    void aSuspectWaitsUntilEveryNightHasEnded() throws Exception {
        start().enter("a1");
        Quarantine gateway = crashAndRestart();
        var one = gateway.night();
        try (var other = gateway.night()) {
            gateway.enter("b2").end(true);
            one.close();
            one.close();
            assertRefused(ErrorCode.QUERY_SUSPECTED, gateway, "a1");
        }
        gateway.enter("a1").end(true);
    }

    @Test
    void aTrialThatKeepsANightWaitingIsStopped() throws Exception {
        start().enter("a1");
        Quarantine gateway = crashAndRestart();
        var trial = gateway.enter("a1");
        gateway.night();
        assertRefused(ErrorCode.LIMIT_REACHED, gateway, "b2");
        assertEquals(
                List.of(ErrorCode.QUERY_SUSPECTED),
                stopped.stream().map(CodedException::code).toList());
        trial.end(false);
        gateway.enter("b2");
        assertRefused(ErrorCode.QUERY_SUSPECTED, gateway, "a1");
    }

    @Test
    void aCulpritIsRememberedWhenTheMachineThatItCrashedIsLost() throws Exception {
        var entry = new QuarantineEntry(QuarantineEntry.Verdict.CULPRIT, "m2", "stalled", 0, 0);
        byte[] report =
                Json.write(new SupervisorReport(Map.of("a1", entry), true)).getBytes(UTF_8);
        var lost = new AtomicBoolean();
        var supervisor = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        supervisor.createContext("/", exchange -> {
            if (!lost.get()) {
                exchange.sendResponseHeaders(200, report.length);
                exchange.getResponseBody().write(report);
            }
            exchange.close();
        });
        supervisor.start();
        try {
            var client = new SupervisorClient(
                    HttpClient.newBuilder()
                            .version(HttpClient.Version.HTTP_1_1)
                            .proxy(HttpClient.Builder.NO_PROXY)
                            .build(),
                    "http://127.0.0.1:" + supervisor.getAddress().getPort(),
                    Duration.ofMinutes(5));
            client.ping();
            assertTrue(client.gatewayIsReady());
            lost.set(true);
            client.ping();
            assertFalse(client.gatewayIsReady());
            assertEquals(Optional.of(entry.verdict()), client.find("a1").join().map(QuarantineEntry::verdict));
            assertEquals(Optional.empty(), client.find("b2").join());
        } finally {
            supervisor.stop(0);
        }
    }

    @Test
    void aQueryIsKnownByItsUserAndItsText() {
        var plain = fingerprint("ann", "SELECT 1", Map.of()).orElseThrow();
        assertEquals(plain, QueryFingerprint.ofText("ann", "SELECT 1", true));
        String call = "CALL run(sql => :sql, id => :id)";
        assertEquals(
                plain,
                fingerprint("ann", call, Map.of("sql", "SELECT 1", "id", "new")).orElseThrow());
        assertEquals(
                new QueryFingerprint(plain.hash(), false, false, false),
                fingerprint("ann", "CALL check(:sql)", Map.of("sql", "SELECT 1"))
                        .orElseThrow());
        String batch = "CALL explain_batch(queries => :queries, id => :id)";
        assertEquals(
                fingerprint("ann", batch, Map.of("queries", "{}", "id", "one")).orElseThrow(),
                fingerprint("ann", batch, Map.of("queries", "{}", "id", "two")).orElseThrow());
        assertNotEquals(plain, fingerprint("bob", "SELECT 1", Map.of()).orElseThrow());
        assertNotEquals(
                fingerprint("ann", "SELECT :x", Map.of("x", "1")), fingerprint("ann", "SELECT :x", Map.of("x", "2")));
        assertTrue(fingerprint("ann", "CALL gateway()", Map.of()).isEmpty());
    }

    @Test
    void aDataFrameIsKnownByItsPlanWhateverItsIds() {
        assertEquals(range(9, 1), range(9, 2));
        assertNotEquals(range(9, 1), range(8, 1));
    }

    private Quarantine start() {
        return new Quarantine(new SparkConf(false).set(GatewaySetting.QUEUE_WAIT.key(), "10ms"), folder, stopped::add);
    }

    private Quarantine crashAndRestart() throws Exception {
        var files = new QuarantineFolder(folder);
        files.recordCrash("m1", "ran out of memory");
        files.forgetRunning();
        return start();
    }

    private static void assertRefused(ErrorCode code, Quarantine gateway, String fingerprint) {
        assertEquals(
                code,
                assertThrows(CodedException.class, () -> gateway.enter(fingerprint))
                        .code());
    }

    private static Optional<QueryFingerprint> fingerprint(String user, String text, Map<String, String> arguments) {
        var request = ExecutePlanRequest.newBuilder();
        request.getUserContextBuilder().setUserId(user);
        var sql = request.getPlanBuilder().getRootBuilder().getSqlBuilder().setQuery(text);
        arguments.forEach((name, value) -> sql.putNamedArguments(
                name,
                Expression.newBuilder()
                        .setLiteral(Expression.Literal.newBuilder().setString(value))
                        .build()));
        return QueryFingerprint.of(request.build());
    }

    private static QueryFingerprint range(long end, long planId) {
        var request = ExecutePlanRequest.newBuilder();
        var root = request.getPlanBuilder().getRootBuilder();
        root.getCommonBuilder().setPlanId(planId);
        root.getRangeBuilder().setEnd(end);
        return QueryFingerprint.of(request.build()).orElseThrow();
    }
}
