package hypercube.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;

/** Runs {@code cluster_test.py}: clusters of real processes, driven by the {@code pyspark-client} from PyPI. */
@Tag("slow")
class RealClusterTest {
    private static final Path VENV = Path.of("target", "pyspark-client").toAbsolutePath();
    private static final String PYTHON = VENV.resolve("bin/python").toString();
    private static final int CORES_FOR_EACH_CLUSTER = 8;

    @BeforeAll
    static void install() throws Exception {
        run("venv", "python3", "-m", "venv", VENV.toString());
        run("pip", PYTHON, "-m", "pip", "install", "--quiet", "-r", "src/test/python/requirements.txt");
    }

    @TestFactory
    Stream<DynamicTest> clusters() {
        var pool = Executors.newFixedThreadPool(
                Math.max(1, Runtime.getRuntime().availableProcessors() / CORES_FOR_EACH_CLUSTER));
        var tests = Stream.of(
                        "EmptyDisks",
                        "OldDisksAndSilence",
                        "FullRestarts",
                        "CrashingQueries",
                        "Strangers",
                        "OthersGoOn")
                .map(name -> DynamicTest.dynamicTest(
                        name, pool.submit(() -> run(name, PYTHON, "src/test/python/cluster_test.py", name))::get))
                .toList();
        pool.shutdown();
        return tests.stream();
    }

    private static Path run(String name, String... command) throws Exception {
        var log = Path.of("target", name + ".log");
        var builder = new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile());
        builder.environment().put("PYTHONPATH", "../testing/python");
        var process = builder.start();
        assertTrue(process.waitFor(30, TimeUnit.MINUTES), name + " hangs; see " + log);
        assertEquals(0, process.exitValue(), Files.readString(log));
        return log;
    }
}
