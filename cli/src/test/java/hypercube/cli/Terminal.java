package hypercube.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import com.fasterxml.jackson.databind.JsonNode;
import hypercube.gateway.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;

/** Runs {@code ./hypercube} as a user does, in a folder of the test's own. */
record Terminal(Path folder) {
    static final Path ROOT = Path.of("..").toAbsolutePath().normalize();

    /** Only a guard against hanging, on the slowest machine. */
    private static final Duration LIMIT = Duration.ofMinutes(15);

    record Running(Process process, Path out, Path err) {
        Ended end() throws Exception {
            if (!process.waitFor(LIMIT.toSeconds(), TimeUnit.SECONDS)) {
                process.destroyForcibly();
                fail("It hangs: " + Files.readString(err));
            }
            // The JVM announces the options that testing/run gives it.
            var messages = Files.readString(err).replaceAll("(?m)^Picked up JAVA_TOOL_OPTIONS: .*\n", "");
            return new Ended(process.exitValue(), Files.readString(out), messages);
        }

        void await(Callable<Boolean> condition) throws Exception {
            var limit = Instant.now().plus(LIMIT);
            while (!condition.call()) {
                assertTrue(process.isAlive() && Instant.now().isBefore(limit), Files.readString(err));
                Thread.sleep(20);
            }
        }
    }

    record Ended(int exitCode, String out, String err) {
        Ended with(int expectedExitCode) {
            assertEquals(expectedExitCode, exitCode, err);
            assertFalse(err.contains("\tat ") || err.contains("\033"), err);
            return this;
        }

        JsonNode json() {
            assertEquals(1, out.lines().count(), out);
            return Json.read(out, JsonNode.class);
        }
    }

    Running start(String... words) throws IOException {
        var command = new ArrayList<>(List.of(ROOT.resolve("hypercube").toString()));
        command.addAll(List.of(words));
        return startProgram(command);
    }

    Running startProgram(List<String> command) throws IOException {
        var out = Files.createTempFile(folder, "stdout", "");
        var err = Files.createTempFile(folder, "stderr", "");
        var process = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectOutput(out.toFile())
                .redirectError(err.toFile());
        var options = "-Xmx2g -XX:ActiveProcessorCount=4 -Dspark.sql.planChangeValidation=true";
        process.environment().put("HYPERCUBE_JAVA_OPTIONS", options);
        return new Running(process.start(), out, err);
    }

    Ended run(String... words) throws Exception {
        return start(words).end();
    }

    /** The result of a command that must succeed. */
    JsonNode json(String... words) throws Exception {
        var all = new ArrayList<>(List.of(words));
        all.add("--json");
        return run(all.toArray(String[]::new)).with(0).json();
    }

    /** Returns once the night's log has been ended, after which nothing writes to its folder. */
    void killNight(Running night, String out) throws Exception {
        night.process().destroyForcibly().waitFor();
        var limit = Instant.now().plus(LIMIT);
        while (read(out + "/night.json").get("status").asText().equals("running")) {
            assertTrue(Instant.now().isBefore(limit), "The killed night still says that it runs");
            Thread.sleep(20);
        }
    }

    void write(String file, String text) throws IOException {
        Files.createDirectories(folder.resolve(file).getParent());
        Files.writeString(folder.resolve(file), text);
    }

    JsonNode read(String file) throws IOException {
        return Json.read(Files.readString(folder.resolve(file)), JsonNode.class);
    }

    boolean has(String file) {
        return Files.exists(folder.resolve(file));
    }
}
