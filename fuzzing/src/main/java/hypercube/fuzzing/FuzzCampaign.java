package hypercube.fuzzing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.code_intelligence.jazzer.Jazzer;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * One coverage-guided run of Jazzer, in a process of its own. {@code -Dinputs=1000000} makes it a long one, and
 * {@code -Dseed=2} another.
 *
 * @param target has Jazzer's {@code fuzzerTestOneInput}
 * @param corpus a folder of first inputs, to which the run adds
 */
public record FuzzCampaign(Class<?> target, Path corpus, int usualInputs, int heapMebibytes) {
    public FuzzCampaign(Class<?> target, Path corpus, int usualInputs) {
        this(target, corpus, usualInputs, 512);
    }

    /** Fails unless every input was tried, and none crashed. {@code flags} are Jazzer's, and override ours. */
    public void run(String... flags) throws IOException, InterruptedException {
        int inputs = Integer.getInteger("inputs", usualInputs);
        Path log = Path.of("target", target.getSimpleName() + ".log").toAbsolutePath();
        var command = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/java"));
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of(
                "-Xmx" + heapMebibytes + "m",
                "-XX:-OmitStackTraceInFastThrow",
                // Jazzer inflates jars on many threads as it starts, which holds off the collector. After two tries the
                // JVM would report a heap that is not full as exhausted (JDK-8192647).
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:GCLockerRetryAllocationCount=100",
                "-cp",
                System.getProperty("java.class.path"),
                Jazzer.class.getName(),
                "--target_class=" + target.getName(),
                "--instrumentation_includes=hypercube.**",
                "-rss_limit_mb=0", // It would count the memory of the parent process; -Xmx bounds the heap.
                "-seed=" + Integer.getInteger("seed", 1),
                "-runs=" + inputs));
        // Jazzer writes to the first folder that it is given, and the flags may name another among the sources.
        command.add(corpus.toString());
        command.addAll(List.of(flags));
        Process jazzer = new ProcessBuilder(command)
                .directory(log.getParent().toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        if (jazzer.waitFor() != 0 || !Files.readString(log, ISO_8859_1).contains("Done " + inputs + " runs")) {
            throw new AssertionError("Fuzzing crashed or ended early; see " + log);
        }
        System.out.printf("%s: %,d inputs, no crash%n", target.getSimpleName(), inputs);
    }
}
