package hypercube.cluster.config;

import hypercube.cluster.spec.DaemonRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * The files of JVM options from which a worker starts executors: one for each build that is installed on its machine.
 *
 * <p>A gateway names the file of its own build, so its executors run its code whichever build their workers run. Java
 * does not start if the file is missing, so no query ever mixes two builds.
 */
public record ExecutorOptions(NodeContext context) {
    /** What a gateway of that build adds to its executors' command. An executor starts two folders below its worker's. */
    static String argumentFor(InstalledBuild build) {
        return "@../../" + fileName(build);
    }

    /** Replaces all that an earlier worker has left. */
    void write() throws IOException {
        try (var stale = Files.newDirectoryStream(Files.createDirectories(folder()), "executor*.options")) {
            for (Path file : stale) {
                Files.delete(file);
            }
        }
        writeFor(context.build());
        updateOtherBuilds();
    }

    /** A new build arrives file by file while the worker runs, so this is called again and again. */
    public void updateOtherBuilds() {
        for (InstalledBuild build : context.build().others()) {
            try {
                writeFor(build);
            } catch (IOException beingCopiedOrRemoved) {
                // The next call tries again. An executor that cannot start meanwhile is reported like any other.
            }
        }
    }

    private void writeFor(InstalledBuild build) throws IOException {
        var ofThatBuild = new NodeContext(context.spec(), context.machine(), build);
        String options = new JvmCommand(ofThatBuild, DaemonRole.EXECUTOR).optionsFile();
        Path file = folder().resolve(fileName(build));
        if (!Files.exists(file) || !Files.readString(file).equals(options)) {
            Path draft = Files.writeString(folder().resolve("executor.draft"), options);
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        }
    }

    private Path folder() {
        return context.folders().of(DaemonRole.WORKER);
    }

    /** Gateways and workers of different builds must agree on this name, so it must never change. */
    private static String fileName(InstalledBuild build) {
        return "executor-" + build.folder().getFileName() + ".options";
    }
}
