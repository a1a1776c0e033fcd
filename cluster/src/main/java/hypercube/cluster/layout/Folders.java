package hypercube.cluster.layout;

import java.nio.file.Path;

/** Where one machine keeps things. All that must last is under {@code root}; {@code scratch} may be lost at any time. */
public record Folders(Path root, Path scratch) {
    public Path of(Role role) {
        return switch (role) {
            case NODE -> root;
            case WORKER, EXECUTOR -> scratch.resolve(Role.WORKER.toString());
            default -> root.resolve(role.toString());
        };
    }

    /** Generated from the cluster file at every start. */
    public Path config() {
        return root.resolve("config");
    }

    /** Where the worker's executors write their scratch files. */
    public Path shuffle() {
        return of(Role.WORKER).resolve("shuffle");
    }

    /** Shared by the gateway and its supervisor. */
    public Path quarantine() {
        return of(Role.GATEWAY).resolve("quarantine");
    }

    public Path log(Role role) {
        return root.resolve("logs").resolve(role + ".log");
    }
}
