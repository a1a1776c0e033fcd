package hypercube.cluster.daemon;

import hypercube.cluster.config.DaemonConfigFolder;
import hypercube.cluster.config.JvmCommand;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** A daemon's own program, run to its end to do one thing before the daemon starts. */
final class SetupCommand {
    private SetupCommand() {}

    /** Returns its exit code, having killed it if it outlasted the limit. */
    static int run(JvmCommand launch, Duration limit, String mainClass, String... arguments)
            throws IOException, InterruptedException {
        new DaemonConfigFolder(launch.context(), launch.role()).write();
        var process = launch.of(mainClass, arguments).start();
        try {
            process.waitFor(limit.toMillis(), TimeUnit.MILLISECONDS);
        } finally {
            process.destroyForcibly();
        }
        return process.waitFor();
    }
}
