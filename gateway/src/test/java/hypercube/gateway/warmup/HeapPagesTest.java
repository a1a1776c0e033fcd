package hypercube.gateway.warmup;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class HeapPagesTest {
    private static final int WORDS = 1 << 20;

    /** The first heap is an executor's, of a size that the JVM must round. */
    @ParameterizedTest
    @CsvSource({
        "-XX:+UseParallelGC -XX:NewRatio=6 -XX:+UseTransparentHugePages -Xms255m -Xmx255m, 256",
        "-XX:+UseParallelGC -Xms64m -Xmx256m, 0",
        "-XX:+UseG1GC -Xms256m -Xmx256m, 0"
    })
    void aFixedHeapGetsItsPagesAndKeepsItsBytes(String options, int mebibytes) throws Exception {
        var command = new ArrayList<String>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(List.of(options.split(" ")));
        command.addAll(List.of(Toucher.class.getName(), Integer.toString(mebibytes)));
        var builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        Process child = builder.start();
        String output = new String(child.getInputStream().readAllBytes());
        assertEquals(0, child.waitFor(), output);
    }

    /** Touches the heap again and again while another thread fills arrays, and the collector moves them. */
    static final class Toucher {
        public static void main(String[] arguments) throws Exception {
            assertEquals(0, HeapPages.populate(() -> false));
            long[] expected = new Random(1).longs(WORDS).toArray();
            var writing = CompletableFuture.runAsync(() -> {
                for (int round = 0; round < 100; round++) {
                    long[] words = new Random(1).longs(WORDS).toArray();
                    if (round % 10 == 0) {
                        System.gc();
                    }
                    assertArrayEquals(expected, words);
                }
            });
            do {
                assertEquals(Long.parseLong(arguments[0]) << 20, HeapPages.populate(() -> true));
            } while (!writing.isDone());
            writing.get();
        }
    }
}
