package hypercube.cluster.config;

import hypercube.cluster.spec.DaemonRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.apache.commons.io.FileUtils;

/** The files that one daemon reads. They are written afresh before each start, so a wiped or old disk cannot matter. */
public record DaemonConfigFolder(NodeContext context, DaemonRole role) {
    public Path path() {
        return context.folders().config().resolve(role.toString());
    }

    /** The daemon's main file of settings, for one that is told its name. */
    public Path properties() {
        return path().resolve(role + ".properties");
    }

    Path options() {
        return path().resolve("jvm.options");
    }

    public void write() throws IOException {
        FileUtils.deleteDirectory(path().toFile());
        Files.createDirectories(path());
        var ownerOnly = PosixFilePermissions.fromString("rwx------");
        Files.setPosixFilePermissions(path(), ownerOnly);
        if (context.spec().secrets().isPresent()) {
            // They hold rows, and settings with passwords. Executors' files lie in scratch.
            Files.setPosixFilePermissions(
                    Files.createDirectories(context.folders().scratch()), ownerOnly);
            Files.setPosixFilePermissions(context.folders().root(), ownerOnly);
        }
        Files.createDirectories(context.folders().scratch().resolve("tmp"));
        Files.writeString(options(), new JvmCommand(context, role).optionsFile());
        switch (role) {
            case ZOOKEEPER -> ZooKeeperSettings.of(context).writeProperties(properties());
            case MASTER -> SparkSettings.daemons(context).writeProperties(properties());
            case WORKER -> writeWorker();
            case GATEWAY -> SparkSettings.gateway(context).writeProperties(properties());
            default -> {
                // HDFS's servers refuse to start without these, though they may be empty.
                for (var pages : List.of("hdfs", "journal", "datanode", "static")) {
                    Files.createDirectories(path().resolve("webapps").resolve(pages));
                }
            }
        }
        HdfsSettings.of(context, role).writeXml(path().resolve("core-site.xml"));
        Files.createSymbolicLink(path().resolve("hdfs-site.xml"), Path.of("core-site.xml"));
        var logging = JvmCommand.runsOnSpark(role) ? "log4j2.properties" : "log4j.properties";
        try (var in = DaemonConfigFolder.class.getResourceAsStream(logging)) {
            Files.copy(in, path().resolve(logging), StandardCopyOption.REPLACE_EXISTING);
        }
    }

    /** The worker's folder is also the SPARK_HOME from which it starts executors. */
    private void writeWorker() throws IOException {
        SparkSettings.daemons(context).writeProperties(properties());
        Files.createSymbolicLink(path().resolve("jars"), context.build().lib());
        new ExecutorOptions(context).write();
    }
}
