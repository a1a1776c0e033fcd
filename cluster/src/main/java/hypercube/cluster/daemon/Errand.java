package hypercube.cluster.daemon;

import hypercube.cluster.config.ConfigFolder;
import hypercube.cluster.config.Launch;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** A daemon's own program, run to its end to do one thing before the daemon starts. */
final class Errand {
    private Errand() {}

    /** Returns its exit code, having killed it if it outlasted the limit. */
    static int run(Launch launch, Duration limit, String mainClass, String... arguments)
            throws IOException, InterruptedException {
        new ConfigFolder(launch.site(), launch.role()).write();
        var process = launch.of(mainClass, arguments).start();
        try {
            process.waitFor(limit.toMillis(), TimeUnit.MILLISECONDS);
        } finally {
            process.destroyForcibly();
        }
        return process.waitFor();
    }
}
