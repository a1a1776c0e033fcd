package hypercube.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real cluster in which one kind of process cannot live is never called ready, and {@code cluster up} says why. */
@Tag("slow")
class CrashLoopTest {
    @TempDir
    Path folder;

    @Test
    void gatewaysThatCannotPlanAStatement() throws Exception {
        assertUpFails("gateway keeps dying", "no.such.Listener", "spark.sql.queryExecutionListeners=no.such.Listener");
    }

    @Test
    void gatewaysThatCannotReachTheStore() throws Exception {
        assertUpFails(
                "gateway keeps dying",
                "NotDirectoryException",
                "spark.hypercube.store="
                        + Files.createFile(folder.resolve("file")).resolve("store"));
    }

    @Test
    void executorsThatCannotStart() throws Exception {
        assertUpFails("executor keeps dying", "stderr", "spark.executor.extraJavaOptions=-Xss1k");
    }

    @Test
    void dataNodesThatCannotStart() throws Exception {
        assertUpFails("datanode keeps dying", "failed.volumes.tolerated", "dfs.datanode.failed.volumes.tolerated=5");
    }

    @Test
    void supervisorsWhosePortIsTaken() throws Exception {
        try (var taken = new ServerSocket(0, 1, InetAddress.getByName("127.31.0.1"))) {
            assertUpFails(
                    "m1 node has died",
                    "Address already in use",
                    "addresses=127.31.0.[1-3]",
                    "port.node=" + taken.getLocalPort());
        }
    }

    private void assertUpFails(String who, String why, String... settings) throws Exception {
        var terminal = new Terminal(folder);
        var up = Stream.concat(
                Stream.of("cluster", "up", "--json", "--machines=3", "--cores=2", "--memory=512m"),
                Stream.of(settings).map(setting -> "--set=" + setting));
        try {
            JsonNode error =
                    terminal.run(up.toArray(String[]::new)).with(1).json().get("error");
            assertEquals("DAEMON_CRASHED", error.get("code").asText());
            String message = error.get("message").asText();
            assertTrue(message.contains(who) && message.contains(why), message);
            assertFalse(terminal.json("cluster", "status").get("ready").asBoolean());
            terminal.run("cluster", "status").with(3);
        } finally {
            terminal.json("cluster", "down");
        }
    }
}
