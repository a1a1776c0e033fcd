package hypercube.cluster.config;

import hypercube.core.files.JsonMappers;
import hypercube.gateway.heartbeat.HostProbe;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The installed program.
 *
 * @param root holds {@code jvm.options}
 * @param folder holds the jars: Spark's and ours in {@code lib}, those of HDFS's servers in {@code hdfs}
 */
public record InstalledBuild(Path root, Path folder) {
    /** The build that the launcher started this process from. */
    public static InstalledBuild current() {
        return new InstalledBuild(
                Path.of(System.getProperty("hypercube.root")), Path.of(System.getProperty("hypercube.build")));
    }

    public Path java() {
        return Path.of(System.getProperty("java.home"), "bin", "java");
    }

    public Path lib() {
        return folder.resolve("lib");
    }

    /** The builds that are installed beside this one. The launcher names each by a hash of its sources. */
    List<InstalledBuild> others() {
        return Stream.ofNullable(folder.getParent().toFile().list())
                .flatMap(Stream::of)
                .filter(name -> name.startsWith("build-"))
                .map(name -> new InstalledBuild(root, folder.resolveSibling(name)))
                .filter(build -> !build.equals(this))
                .toList();
    }

    String sparkClassPath() throws IOException {
        return jarsIn(lib());
    }

    /** In the same order on every machine, as a {@link ClassDataArchive} needs it. */
    private static String jarsIn(Path folder) throws IOException {
        try (var jars = Files.list(folder)) {
            return jars.map(Path::toString).sorted().collect(Collectors.joining(File.pathSeparator));
        }
    }

    /** Three jars of ours come too, for {@link OwnAddressSockets}, {@link HdfsSecurity} and {@link JsonMappers}. */
    String hdfsClassPath() throws IOException {
        return String.join(
                File.pathSeparator,
                jarsIn(folder.resolve("hdfs")),
                jarOf(InstalledBuild.class),
                jarOf(HostProbe.class),
                jarOf(JsonMappers.class));
    }

    private String jarOf(Class<?> ours) {
        var jar = new File(
                ours.getProtectionDomain().getCodeSource().getLocation().getPath());
        return lib().resolve(jar.getName()).toString();
    }
}
