package hypercube.cluster.config;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.cluster.daemon.WorkerDaemon;
import hypercube.cluster.report.NodeStatusClient;
import hypercube.cluster.spec.ClusterFile;
import hypercube.cluster.spec.DaemonRole;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** During an upgrade a gateway and a worker run different builds, and the executor must run the gateway's. */
class ExecutorOptionsTest {
    @TempDir
    Path folder;

    private String settings = "";

    @Test
    void anUpgradedWorkerServesEachGatewayWithThatGatewaysBuild() throws IOException {
        Path oldJar = install("build-old", "a.jar");
        Path newJar = install("build-new", "a.jar");
        startWorker("build-new");
        assertEquals(List.of(oldJar), executorJars("build-old"));
        assertEquals(List.of(newJar), executorJars("build-new"));
    }

    @Test
    void aRunningWorkerFindsABuildThatIsCopiedFileByFile() throws IOException {
        install("build-old", "a.jar");
        var worker = startWorker("build-old");
        Files.createDirectories(folder.resolve("dist/build-new"));
        worker.examine();
        Path first = install("build-new", "a.jar");
        worker.examine();
        Path second = install("build-new", "b.jar");
        worker.examine();
        assertEquals(List.of(first, second), executorJars("build-new"));
    }

    /** Java does not start if a file of options is missing. */
    @Test
    void noExecutorStartsForABuildThatTheMachineLacksOrThatIsNotNamed() throws IOException {
        install("build-new", "a.jar");
        Path unnamed = Files.createDirectories(workFolder()).resolve("executor.options");
        Files.createFile(unnamed);
        startWorker("build-new");
        assertFalse(Files.exists(optionsFile("build-old")));
        assertFalse(Files.exists(unnamed));
    }

    @Test
    void theOperatorsOptionsAreAddedToTheBuilds() throws IOException {
        settings = "spark.executor.extraJavaOptions = -Xss4m";
        Path oldJar = install("build-old", "a.jar");
        install("build-new", "a.jar");
        startWorker("build-new");
        assertTrue(javaOptions("build-old").matches("@\\S+ -Xss4m"), javaOptions("build-old"));
        assertEquals(List.of(oldJar), executorJars("build-old"));
    }

    private Path install(String build, String jar) throws IOException {
        return Files.createFile(Files.createDirectories(folder.resolve("dist/" + build + "/lib"))
                .resolve(jar));
    }

    private WorkerDaemon startWorker(String build) throws IOException {
        var context = context("m1", build);
        new DaemonConfigFolder(context, DaemonRole.WORKER).write();
        var worker = new WorkerDaemon(context, new NodeStatusClient(context.spec()));
        worker.started(new ProcessBuilder("true").start());
        return worker;
    }

    private List<Path> executorJars(String gatewayBuild) throws IOException {
        var options = Files.readAllLines(optionsFile(gatewayBuild));
        var classPath = options.get(options.indexOf("\"-cp\"") + 1).replace("\"", "");
        return Stream.of(classPath.split(File.pathSeparator))
                .filter(entry -> entry.endsWith(".jar"))
                .map(Path::of)
                .toList();
    }

    private Path optionsFile(String gatewayBuild) {
        var named = javaOptions(gatewayBuild).split(" ")[0].substring(1);
        return workFolder().resolve("application/0").resolve(named).normalize();
    }

    private String javaOptions(String gatewayBuild) {
        return SparkSettings.gateway(context("m2", gatewayBuild))
                .addTo(new Configuration(false))
                .get("spark.executor.extraJavaOptions");
    }

    private Path workFolder() {
        return context("m1", "any").folders().of(DaemonRole.WORKER);
    }

    /** The port is one that no cluster of the tests uses, so no supervisor answers. */
    private NodeContext context(String machine, String build) {
        var spec = ClusterFile.parse(
                "machines = m[1-3]\naddresses = 127.0.0.[1-3]\ndata = data\nsecure = false\nport.node = 1024\n"
                        + settings,
                folder);
        return new NodeContext(
                spec, spec.machine(machine), new InstalledBuild(folder, folder.resolve("dist/" + build)));
    }
}
