package hypercube.cluster.config;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.Random;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class JvmOptionsTest {
    private static volatile byte[] newest;

    @Test
    @Timeout(300)
    void threadsThatCompressDoNotMakeAHeapWithRoomLookFull() throws Exception {
        var java = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "@../jvm.options",
                        "-Xmx224m",
                        "-XX:+UseG1GC",
                        "-XX:+ExitOnOutOfMemoryError",
                        "-cp",
                        System.getProperty("java.class.path"),
                        JvmOptionsTest.class.getName())
                .redirectErrorStream(true)
                .start();
        var output = new String(java.getInputStream().readAllBytes());
        assertEquals(0, java.waitFor(), output);
    }

    /** Each thread that allocates holds at most 2 MB. */
    public static void main(String[] arguments) throws InterruptedException {
        for (int thread = 0; thread < 8; thread++) {
            started(JvmOptionsTest::compress);
        }
        for (var thread : Stream.generate(() -> started(JvmOptionsTest::allocate))
                .limit(32)
                .toList()) {
            thread.join();
        }
    }

    private static Thread started(Runnable work) {
        var thread = new Thread(work);
        thread.setDaemon(true);
        thread.start();
        return thread;
    }

    /** Native code holds off the collector while it works on an array. */
    private static void compress() {
        byte[] noise = new byte[1 << 16];
        byte[] compressed = new byte[2 * noise.length];
        new Random(1).nextBytes(noise);
        for (var deflater = new Deflater(); ; deflater.reset()) {
            deflater.setInput(noise);
            deflater.finish();
            deflater.deflate(compressed);
        }
    }

    private static void allocate() {
        for (int round = 0; round < 600; round++) {
            newest = new byte[2 << 20];
        }
    }
}
