package hypercube.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import hypercube.cli.client.GatewayProcess;
import hypercube.gateway.client.SessionFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Nights in the processes of two gateways over one store. No election tells a gateway that it has been deposed, so only the
 * fence can stop it. Each night has a query that ends at once, one that fails, and one that waits at a gate.
 */
@Tag("slow")
@Timeout(900)
class DetachedNightTest {
    @TempDir
    static Path home;

    /** Each test leaves one running. */
    private static GatewayProcess gateway;

    private Terminal files;
    private QueryGate gate;

    @BeforeAll
    static void startGateway() throws Exception {
        gateway = new GatewayProcess(home);
        gateway.start();
    }

    @AfterAll
    static void stopGateway() throws Exception {
        gateway.kill();
    }

    @BeforeEach
    void writeBatch(@TempDir Path folder) throws IOException {
        files = new Terminal(folder);
        gate = new QueryGate(folder);
        files.write("t.csv", "x\n1\n");
        files.write("batch/bad.sql", "SELECT 1 / (x - 1) FROM t");
        files.write("batch/early.sql", "FROM t");
        files.write("batch/held.sql", "SELECT %s AS pid, x, :word AS word FROM t".formatted(gate.sql()));
        assertEquals(0, run("load", "t=" + folder.resolve("t.csv")));
    }

    @Test
    void aPausedGatewayThatWakesAfterATakeoverPublishesNothing() throws Exception {
        assertEquals(0, night("--detach"));
        JsonNode before = awaitGate();
        String early = Files.readString(files.folder().resolve("out/early/_report.json"));
        assertEquals(0, run("load", "--append", "t=" + files.folder().resolve("t.csv")));

        GatewayProcess deposed = gateway;
        try {
            signal("-STOP", deposed.pid());
            startGateway();
            await(() -> gate.isReachedAt(gateway.pid()));

            // The result's name is free, and the deposed gateway's run is the first to end.
            gate.letOneThroughAt(deposed.pid());
            signal("-CONT", deposed.pid());
            await(() -> nightsAt(deposed) == 0);
            assertFalse(files.has("out/held"), "The deposed gateway has published");
            assertEquals("running", log().get("status").asText(), "The deposed gateway has ended the log");
            assertTrue(log().get("takeovers").asInt() > 0, "An older log has come back");
        } finally {
            deposed.kill();
        }

        gate.letOneThroughAt(gateway.pid());
        await(() -> log().has("error"));
        assertEquals(List.of(gateway.pid() + ",1,kept"), heldRows());
        assertEquals(before.get("version"), log().get("version"));
        assertEquals(before.at("/queries/0"), log().at("/queries/0"), "The failed query has run again");
        assertEquals(before.at("/queries/1"), log().at("/queries/1"));
        assertEquals(early, Files.readString(files.folder().resolve("out/early/_report.json")));
        assertEquals(
                "GATEWAY_UNAVAILABLE", log().at("/queries/2/runs/0/error/code").asText());
        await(() -> home.resolve("store/nights").toFile().list((parent, name) -> name.endsWith(".json")).length == 0);
    }

    @Test
    void aNamedNightIsTakenOverWhileAQueryWaitsForAnothersResult() throws Exception {
        files.write("batch/after.sql", "SELECT int(pid), early.x FROM results('held'), results('early') early");
        String batch = files.folder().resolve("batch").toString();
        assertEquals(0, run("night", batch, "--name=chained", "--param=word=kept", "--detach"));
        await(() -> gate.isReachedAt(gateway.pid()));
        assertEquals(2, run("query", "FROM results('held')"), "A result that is not complete has been read");

        gateway.kill();
        gateway.start();
        await(() -> gate.isReachedAt(gateway.pid()));
        gate.remove();
        assertEquals(1, run("night", batch, "--name=chained", "--param=word=kept"));
        JsonNode read = files.json("query", "FROM results('after')", "--connect", gateway.url());
        assertEquals("[[%d,1]]".formatted(gateway.pid()), read.get("rows").toString());
        assertEquals("chained", read.at("/results_read/0/night").asText());
        assertEquals(0, run("night", "--cancel", "--name=chained"));
        assertEquals(2, run("night", "--cancel", "--name=other"));
        assertEquals(2, run("night", batch, "--name=other", "--format=csv"));
    }

    @Test
    void killingItsFollowerCostsADetachedNightNothing() throws Exception {
        assertEquals(0, night("--detach"));
        JsonNode before = awaitGate();
        var follower = files.start(nightWords());
        follower.await(() -> Files.readString(follower.err()).contains("bad failed"));
        follower.process().destroyForcibly().waitFor();
        assertEquals(3, night("--no-reduce"), "Another night is running");

        gate.letOneThroughAt(gateway.pid());
        await(() -> log().has("error"));
        assertEquals(2, log().get("complete").asInt());
        assertEquals(
                before.at("/queries/2/runs/0/id"),
                files.read("out/held/_report.json").get("id"));
    }

    @Test
    void aCancelledNightSaysSoAndGoesOnOnlyWhenItIsAskedAgain() throws Exception {
        assertEquals(0, night("--detach"));
        awaitGate();
        var follower = files.start(nightWords());
        try {
            follower.await(() -> Files.readString(follower.err()).contains("bad failed"));
            // The follower sleeps through a takeover and the cancellation, and then submits the night again.
            signal("-STOP", follower.process().pid());
            gateway.kill();
            gateway.start();
            assertEquals(0, run("night", "--cancel", "--out", out()));
        } finally {
            signal("-CONT", follower.process().pid());
        }
        assertTrue(follower.end().with(1).err().contains("was cancelled"));
        assertEquals("CANCELLED", log().at("/error/code").asText());
        assertEquals("waiting", log().at("/queries/2/status").asText());
        assertEquals(0, nightsAt(gateway));
        assertEquals(0, run("night", "--cancel", "--out", out()), "A cancellation may be repeated");
        assertEquals(2, run("night", "--cancel", "--out", out() + "other"));

        gate.remove();
        assertEquals(1, night());
        assertEquals(List.of(gateway.pid() + ",1,kept"), heldRows());
    }

    @Test
    void theLogOfAnAttachedNightEndsWhenItsClientIsKilled() throws Exception {
        var client = files.start(nightWords());
        awaitGate();
        client.process().destroyForcibly().waitFor();
        await(() -> log().has("error"));
        assertEquals("CANCELLED", log().at("/error/code").asText());
        assertEquals("CANCELLED", log().at("/queries/2/runs/0/error/code").asText());

        assertEquals(0, run("night", "--cancel", "--out", out()));
        assertTrue(log().at("/error/message").asText().contains("was cancelled"), "Its client could still go on");
    }

    /** Returns the log once it shows that only the held query is left. */
    private JsonNode awaitGate() throws Exception {
        await(() -> gate.isReachedAt(gateway.pid())
                && log().get("missing").asInt() == 1
                && log().at("/queries/2/attempts").asInt() > 0);
        return log();
    }

    private List<String> heldRows() throws IOException {
        return Files.readString(files.folder().resolve("out/held/part-00000.csv"))
                .replace("\"", "")
                .lines()
                .skip(1)
                .toList();
    }

    private JsonNode log() throws IOException {
        return files.read("out/night.json");
    }

    private String out() {
        return files.folder().resolve("out").toUri().toString();
    }

    private String[] nightWords(String... options) {
        var words = Stream.of(
                "night",
                files.folder().resolve("batch").toString(),
                "--out",
                out(),
                "--format=csv",
                "--param=word=kept",
                "--connect",
                gateway.url());
        return Stream.concat(words, Stream.of(options)).toArray(String[]::new);
    }

    private int night(String... options) {
        return Main.run(nightWords(options));
    }

    private static int run(String... words) {
        return Main.run(Stream.concat(Stream.of(words), Stream.of("--connect", gateway.url()))
                .toArray(String[]::new));
    }

    private static int nightsAt(GatewayProcess asked) {
        var session = SessionFactory.remote(asked.url());
        try {
            return SessionFactory.call(session, "CALL nights()", Map.of()).size();
        } finally {
            session.stop();
        }
    }

    private void signal(String signal, long pid) throws Exception {
        files.startProgram(List.of("kill", signal, Long.toString(pid))).end().with(0);
    }

    private static void await(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(50);
        }
    }
}
