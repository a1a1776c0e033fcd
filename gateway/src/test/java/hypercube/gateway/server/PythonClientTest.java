package hypercube.gateway.server;

import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.gateway.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs src/test/python, where PyPI's client meets a secure gateway. {@code -Dpytest=NAME} picks tests by name. */
@Tag("slow")
class PythonClientTest {
    private static final Path VENV = Path.of("target/venv");

    @Test
    void theStockClientIsServedAndGuarded() throws Exception {
        String python = VENV.resolve("bin/python").toString();
        if (!Files.exists(VENV)) {
            run("python3", "-m", "venv", VENV.toString());
        }
        run(python, "-m", "pip", "install", "--quiet", "-r", "src/test/python/requirements.txt");
        run(python, "-m", "pytest", "-k", System.getProperty("pytest", ""), "src/test/python");
    }

    private static void run(String... command) throws IOException, InterruptedException {
        Path classPath = Files.writeString(
                Path.of("target/gateway.options"), "-cp \"" + System.getProperty("java.class.path") + '"');
        List<String> gateway = List.of(
                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "@../jvm.options",
                "@" + classPath,
                "-Xmx2g",
                GatewayServer.class.getName());
        var builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().put("GATEWAY_COMMAND", Json.write(gateway));
        Process process = builder.start();
        process.getInputStream().transferTo(System.out);
        assertEquals(0, process.waitFor(), String.join(" ", command));
    }
}
