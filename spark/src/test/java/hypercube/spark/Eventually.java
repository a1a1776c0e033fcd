package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;

/** Waits for what happens in the background. */
final class Eventually {
    /** Only a guard against hanging, on a busy machine. */
    static final Duration LIMIT = Duration.ofSeconds(60);

    private Eventually() {}

    static void holds(String what, Callable<Boolean> condition) throws Exception {
        var limit = Instant.now().plus(LIMIT);
        while (!condition.call()) {
            assertTrue(Instant.now().isBefore(limit), "It never came true that " + what);
            Thread.sleep(20);
        }
    }
}
