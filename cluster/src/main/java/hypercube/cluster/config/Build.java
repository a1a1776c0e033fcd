package hypercube.cluster.config;

import java.io.File;
import java.nio.file.Path;

/**
 * The installed program.
 *
 * @param root holds {@code jvm.options}
 * @param folder holds the jars: Spark's and ours in {@code lib}, those of HDFS's servers in {@code hdfs}
 */
public record Build(Path root, Path folder) {
    /** The build that the launcher started this process from. */
    public static Build current() {
        return new Build(Path.of(System.getProperty("hypercube.root")), Path.of(System.getProperty("hypercube.build")));
    }

    public Path java() {
        return Path.of(System.getProperty("java.home"), "bin", "java");
    }

    public Path lib() {
        return folder.resolve("lib");
    }

    public String sparkClassPath() {
        return lib().resolve("*").toString();
    }

    /** This module's own jar comes too, for {@link OwnAddressSockets}. */
    String hdfsClassPath() {
        var ours =
                Build.class.getProtectionDomain().getCodeSource().getLocation().getPath();
        return folder.resolve("hdfs").resolve("*") + File.pathSeparator + lib().resolve(new File(ours).getName());
    }
}
