package hypercube.cluster.config;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExecutorCollectorTest {
    private static byte[][] arrays;

    @Test
    void aLargeArrayFitsWhereSmallerOnesHaveLeftGaps() throws Exception {
        var java = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(), "-Xms400m", "-Xmx400m");
        java.command().addAll(JvmCommand.EXECUTOR_COLLECTOR);
        java.command()
                .addAll(List.of(
                        "-cp", System.getProperty("java.class.path"), getClass().getName()));
        var process = java.redirectErrorStream(true).start();
        var output = new String(process.getInputStream().readAllBytes());
        assertEquals(0, process.waitFor(), output);
    }

    /** Never holds more than three quarters of the heap. */
    public static void main(String[] arguments) {
        arrays = new byte[75][];
        Arrays.setAll(arrays, at -> new byte[4_000_000]);
        Arrays.setAll(arrays, at -> at % 2 == 0 ? null : arrays[at]);
        arrays[0] = new byte[140_000_000];
    }
}
