package hypercube.cluster.spec;

import hypercube.core.error.CodedException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.function.Supplier;

/**
 * The cluster file as it is now, so that a running node learns of workers that come and go. Only its lists of machines
 * may be read from here: every other setting takes effect when the node starts. A file that cannot be read, or that names
 * other coordinators, is reported and changes nothing.
 */
public final class ClusterFileWatcher implements Supplier<ClusterSpec> {
    private final Path file;
    private ClusterSpec latest;

    /** The file's time and length when it was last read. */
    private String seen = "";

    public ClusterFileWatcher(Path file, ClusterSpec atStart) {
        this.file = file;
        this.latest = atStart;
    }

    @Override
    public synchronized ClusterSpec get() {
        String now = file.toFile().lastModified() + " " + file.toFile().length();
        if (!now.equals(seen)) {
            seen = now;
            try {
                var changed = ClusterFile.read(file);
                if (!changed.with(DaemonRole.JOURNAL).equals(latest.with(DaemonRole.JOURNAL))) {
                    throw ClusterUsageException.of(
                            "%s names other coordinators, which cannot change; they are %s",
                            file, latest.with(DaemonRole.JOURNAL));
                }
                latest = changed;
            } catch (CodedException wrong) {
                System.err.printf("%s keeps the machines that it knows: %s%n", Instant.now(), wrong.reason());
            }
        }
        return latest;
    }
}
