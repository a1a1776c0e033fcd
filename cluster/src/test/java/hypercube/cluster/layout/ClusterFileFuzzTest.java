package hypercube.cluster.layout;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.code_intelligence.jazzer.Jazzer;
import hypercube.store.error.CodedException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Any bytes are either refused as bad input, or describe a cluster that can lose any one machine. */
public class ClusterFileFuzzTest {
    /** Coverage-guided; {@code -Dinputs=1000000} for a long run. */
    @Test
    @Tag("slow")
    void fuzzingFindsNoCrash(@TempDir Path corpus) throws Exception {
        int inputs = Integer.getInteger("inputs", 30_000);
        var fuzzer = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx512m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Jazzer.class.getName(),
                        "--target_class=" + getClass().getName(),
                        "--instrumentation_includes=hypercube.**",
                        "-seed=1",
                        "-runs=" + inputs,
                        corpus.toString(),
                        Path.of("src/test/resources/cluster-files")
                                .toAbsolutePath()
                                .toString())
                .directory(Path.of("target").toFile())
                .redirectErrorStream(true)
                .start();
        var log = new String(fuzzer.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        var end = log.substring(Math.max(0, log.length() - 4000));
        assertEquals(0, fuzzer.waitFor(), end);
        assertTrue(log.contains("Done " + inputs + " runs"), end);
        log.lines().filter(line -> line.contains("DONE")).forEach(System.out::println);
    }

    public static void fuzzerTestOneInput(byte[] bytes) {
        Layout layout;
        try {
            layout = ClusterFile.parse(new String(bytes, StandardCharsets.UTF_8), Path.of("/etc"));
        } catch (CodedException refusal) {
            assertEquals(2, refusal.code().exitCode());
            return;
        }
        var machines = Set.copyOf(layout.machines());
        layout.roles().forEach((role, holders) -> {
            int least = role == Role.ZOOKEEPER || role == Role.JOURNAL || role == Role.DATANODE ? 3 : 2;
            assertTrue(Set.copyOf(holders).size() >= least && machines.containsAll(holders), role.toString());
        });
        assertEquals(Port.values().length, Set.copyOf(layout.ports().values()).size());
        for (var gateway : layout.with(Role.GATEWAY)) {
            assertEquals(
                    layout.data(), layout.folders(gateway).root().normalize().getParent());
        }
    }
}
