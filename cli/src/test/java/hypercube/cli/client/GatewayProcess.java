package hypercube.cli.client;

import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.gateway.server.GatewayServer;
import hypercube.testing.ReservedPorts;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A gateway in a process of its own, over a store in a local folder. It can be killed and started again. */
public final class GatewayProcess {
    private final Path folder;
    private final int port;
    private final int httpPort;
    private Process process;

    public GatewayProcess(Path folder) throws IOException {
        this.folder = folder;
        port = ReservedPorts.take();
        httpPort = ReservedPorts.take();
    }

    public int port() {
        return port;
    }

    public long pid() {
        return process.pid();
    }

    public String url() {
        return "sc://127.0.0.1:" + port;
    }

    public List<GatewayUrl> urls() {
        return GatewayUrl.parseAll(url());
    }

    /** Returns once it is ready. */
    public void start() throws Exception {
        Path settings = Files.writeString(folder.resolve("gateway.properties"), """
                spark.master=local[4]
                spark.driver.host=127.0.0.1
                spark.ui.enabled=false
                spark.hypercube.store=%s/store
                spark.hypercube.gateway.port=%d
                spark.hypercube.gateway.httpPort=%d
                """.formatted(folder, port, httpPort));
        Path log = folder.resolve("gateway.log");
        var command = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin/java").toString(),
                        "@../jvm.options",
                        "-Xmx2g",
                        GatewayServer.class.getName(),
                        settings.toString())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile());
        command.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        command.environment().put("SPARK_LOCAL_IP", "127.0.0.1");
        process = command.start();
        while (!isReady()) {
            assertTrue(process.isAlive(), Files.readString(log));
            Thread.sleep(100);
        }
    }

    public void kill() throws InterruptedException {
        process.destroyForcibly().waitFor();
    }

    private boolean isReady() {
        try (var page =
                URI.create("http://127.0.0.1:" + httpPort + "/ready").toURL().openStream()) {
            return true;
        } catch (IOException notReady) {
            return false;
        }
    }
}
