package hypercube.cluster.config;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import hypercube.cluster.spec.DaemonRole;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.zip.GZIPInputStream;

/**
 * Spark's classes, parsed and verified once for each build instead of once in each process. It matters because an
 * executor is started anew whenever another gateway takes over. A JVM that finds no usable archive does without.
 *
 * <p>{@code classes.txt.gz} says which classes to take, and is made by {@code cluster/list-classes}.
 */
public record ClassDataArchive(NodeContext context) {
    /** Making it takes about a gigabyte, which a smaller machine has promised to its executor. */
    private static final int LEAST_MACHINE_MEBIBYTES = 7 << 10;

    String option() {
        return "-XX:SharedArchiveFile=" + file();
    }

    /** The machines of a local cluster share the build's. An installed build is not the node's to write. */
    private Path file() {
        Path build = context.build().folder();
        return (Files.isWritable(build) ? build : context.folders().scratch()).resolve("spark-classes.jsa");
    }

    /** Makes it, at low priority, unless the build has one that suits this JVM or somebody else is making it. */
    public void ensure() throws IOException, InterruptedException {
        if (MachineResources.Hardware.here().mebibytes() < LEAST_MACHINE_MEBIBYTES) {
            return;
        }
        Files.createDirectories(file().getParent());
        try (var turn = FileChannel.open(beside(".lock"), CREATE, WRITE)) {
            if (turn.tryLock() == null || java("-Xshare:on", option(), "-version")) {
                return;
            }
            try (var classes = new GZIPInputStream(ClassDataArchive.class.getResourceAsStream("classes.txt.gz"))) {
                Files.copy(classes, beside(".txt"), StandardCopyOption.REPLACE_EXISTING);
            }
            var draft = beside(".new");
            if (java("-Xshare:dump", "-XX:SharedClassListFile=" + beside(".txt"), "-XX:SharedArchiveFile=" + draft)) {
                try (var written = FileChannel.open(draft)) {
                    written.force(true);
                }
                Files.move(draft, file(), StandardCopyOption.ATOMIC_MOVE);
            }
        }
    }

    private Path beside(String suffix) {
        return file().resolveSibling(file().getFileName() + suffix);
    }

    private boolean java(String... options) throws IOException, InterruptedException {

        var build = context.build();
        var process = new ProcessBuilder("nice", build.java().toString(), "-Xmx512m", "-XX:+UseSerialGC");
        process.command().addAll(List.of("--add-modules=jdk.incubator.vector", "-cp", build.sparkClassPath()));
        process.command().addAll(List.of(options));

        process.environment().put(JvmCommand.ROLE_VARIABLE, DaemonRole.ARCHIVER.toString());
        process.environment()
                .put(JvmCommand.MACHINE_VARIABLE, context.folders().root().toString());
        return process.redirectErrorStream(true)
                        .redirectOutput(Redirect.DISCARD)
                        .start()
                        .waitFor()
                == 0;
    }
}
