package hypercube.cluster.spec;

import java.nio.file.Path;

/** Where one machine keeps things. All that must last is under {@code root}; {@code scratch} may be lost at any time. */
public record MachineFolders(Path root, Path scratch) {
    public Path of(DaemonRole role) {
        return switch (role) {
            case NODE -> root;
            case WORKER, EXECUTOR -> scratch.resolve(DaemonRole.WORKER.toString());
            default -> root.resolve(role.toString());
        };
    }

    /** Generated from the cluster file at every start. */
    public Path config() {
        return root.resolve("config");
    }

    /** Where the machine's processes look up a host's rack. */
    public Path rackTable() {
        return config().resolve("racks");
    }

    /** Where the worker's executors write their scratch files, unless this disk is too small for them. */
    public Path shuffle() {
        return of(DaemonRole.WORKER).resolve("shuffle");
    }

    /** Shared by the gateway and its supervisor. */
    public Path quarantine() {
        return of(DaemonRole.GATEWAY).resolve("quarantine");
    }

    public Path log(DaemonRole role) {
        return root.resolve("logs").resolve(role + ".log");
    }
}
