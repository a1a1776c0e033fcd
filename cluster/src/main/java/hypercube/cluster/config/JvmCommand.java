package hypercube.cluster.config;

import hypercube.cluster.spec.DaemonRole;
import hypercube.gateway.topology.RackTable;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** How the JVM of one role is started. */
public record JvmCommand(NodeContext context, DaemonRole role) {
    /** In the environment of every process: the folder of the machine that it belongs to. */
    public static final String MACHINE_VARIABLE = "HYPERCUBE_MACHINE";
    /** Likewise its role; an executor inherits its worker's. */
    public static final String ROLE_VARIABLE = "HYPERCUBE_ROLE";

    /**
     * G1 never moves a large array, so an index might find no gap in a heap that has room. All that Spark manages must fit
     * in the old generation, and what ended queries hold softly must not stay there. See journal/bugs/heap-with-no-gap.md.
     *
     * <p>An array that outlives two collections belongs to a whole query or layout, so it is copied no more often than that.
     * Small survivor spaces leave the room to new arrays. See journal/decisions/executors-cpu.md.
     */
    static final List<String> EXECUTOR_COLLECTOR = List.of(
            "-XX:+UseParallelGC",
            "-XX:NewRatio=6",
            "-XX:SoftRefLRUPolicyMSPerMB=10",
            "-XX:SurvivorRatio=14",
            "-XX:InitialTenuringThreshold=1",
            "-XX:MaxTenuringThreshold=1");

    /**
     * The optimising compiler takes half the time, and its code is as fast. The launcher has the same options. See
     * journal/decisions/executors-cpu.md.
     */
    private static final List<String> QUICK_COMPILER =
            List.of("-XX:InlineSmallCode=1000", "-XX:FreqInlineSize=150", "-XX:LoopOptsCount=10");

    /**
     * TLS uses the processor's own AES and multiplication only from callers that the optimising compiler has compiled, and is
     * forty times slower until then. It calls them once for a record of 16 KiB, so an executor's high thresholds would last
     * for gigabytes. See journal/decisions/the-first-result.md.
     */
    private static final List<String> EARLY_CIPHERS = List.of(
            "-XX:CompileCommand=quiet",
            "-XX:CompileCommand=CompileThresholdScaling,com.sun.crypto.provider.*::*,0.005");

    static boolean runsOnSpark(DaemonRole role) {
        return List.of(DaemonRole.NODE, DaemonRole.MASTER, DaemonRole.WORKER, DaemonRole.GATEWAY, DaemonRole.EXECUTOR)
                .contains(role);
    }

    static boolean runsOnHdfs(DaemonRole role) {
        return List.of(DaemonRole.JOURNAL, DaemonRole.NAMENODE, DaemonRole.FAILOVER, DaemonRole.DATANODE)
                .contains(role);
    }

    public int executorCores() {
        return MachineResources.of(context).executorCores();
    }

    /** A process that appends whatever it prints to the role's log. */
    public ProcessBuilder of(String mainClass, String... arguments) throws IOException {
        var build = context.build();
        var folders = context.folders();
        var config = new DaemonConfigFolder(context, role);
        var command = new ArrayList<>(List.of(
                build.java().toString(),
                "-Dhypercube.build=" + build.folder(),
                "@" + build.root().resolve("jvm.options"),
                "@" + config.options(),
                mainClass));
        command.addAll(List.of(arguments));

        Files.createDirectories(folders.log(role).getParent());
        var process = new ProcessBuilder(command)
                .directory(Files.createDirectories(folders.root()).toFile())
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(folders.log(role).toFile()));
        var environment = process.environment();
        environment.keySet().removeIf(name -> name.startsWith("SPARK_") || name.startsWith("HADOOP_"));
        environment.put(MACHINE_VARIABLE, folders.root().toString());
        environment.put(ROLE_VARIABLE, role.toString());
        environment.put("MALLOC_ARENA_MAX", "2");
        environment.put("JAVA_HOME", System.getProperty("java.home"));
        environment.put("SPARK_HOME", config.path().toString());
        environment.put("SPARK_CONF_DIR", config.path().toString());
        environment.put("SPARK_SCALA_VERSION", "2.13");
        environment.put("SPARK_LOCAL_IP", context.machine().address());
        environment.put("SPARK_LOCAL_HOSTNAME", context.machine().address());
        if (role == DaemonRole.WORKER) {
            var shuffle = ShuffleFolder.of(context);
            environment.put("SPARK_LOCAL_DIRS", shuffle.toString());
            // Saved shards outlast a cluster's end, so those of a local cluster must go when its home is deleted.
            var beside = context.machine().address().startsWith("127.") ? folders.shuffle() : shuffle;
            environment.put(
                    "HYPERCUBE_LAYOUT_FOLDER", beside.resolveSibling("layout").toString());
        }
        return process;
    }

    /** The JVM's options, as a file that {@code java @FILE} reads. */
    String optionsFile() throws IOException {
        var options = options();
        var build = context.build();
        var jars = runsOnSpark(role) ? build.sparkClassPath() : build.hdfsClassPath();
        var config = new DaemonConfigFolder(context, role == DaemonRole.EXECUTOR ? DaemonRole.WORKER : role).path();
        options.addAll(List.of("-cp", jars + File.pathSeparator + config));
        return options.stream().map(option -> '"' + option + "\"\n").collect(Collectors.joining());
    }

    private List<String> options() {
        var shares = MachineResources.of(context);
        int heap = shares.heapMebibytes(role);
        var options = new ArrayList<>(List.of(
                "-Xmx" + heap + "m",
                "-XX:-UsePerfData",
                "-Djava.net.preferIPv4Stack=true",
                "-Djava.io.tmpdir=" + context.folders().scratch().resolve("tmp"),
                "-Dhypercube.root=" + context.build().root()));
        if (!context.spec().racks().isEmpty()) {
            options.add("-D" + RackTable.PROPERTY + "=" + context.folders().rackTable());
        }
        if (runsOnSpark(role)) {
            options.add(new ClassDataArchive(context).option());
        } else {
            options.add("-D" + OwnAddressSockets.ADDRESS_PROPERTY + "="
                    + context.machine().address());
        }
        context.spec()
                .secrets()
                .ifPresent(secrets -> options.addAll(
                        switch (role) {
                            case FAILOVER, MASTER, GATEWAY -> ZooKeeperSettings.clientOptions(secrets);
                            case EXECUTOR -> SparkSettings.keyOptions(secrets);
                            default -> List.of();
                        }));
        options.addAll(
                switch (role) {
                    // Tiles and indexes are large arrays that are probed at random: throughput and few TLB misses.
                    case EXECUTOR ->
                        List.of(
                                "-Xms" + heap + "m",
                                "-XX:+UseTransparentHugePages",
                                "-XX:MetaspaceSize=256m",
                                // The compilers share the join's cores. Its loops are hot at once; Spark's need not be.
                                "-XX:Tier3InvocationThreshold=1000",
                                "-XX:Tier3CompileThreshold=6000",
                                "-XX:Tier4InvocationThreshold=200000",
                                "-XX:Tier4CompileThreshold=600000",
                                "-XX:Tier4BackEdgeThreshold=600000",
                                "-XX:ActiveProcessorCount=" + shares.executorCores());
                    // A long pause here would look like death to everybody else.
                    case GATEWAY ->
                        List.of(
                                "-XX:+UseG1GC",
                                // Spark's cleaner asks for a collection every two minutes.
                                "-XX:+ExplicitGCInvokesConcurrent",
                                // Each sweep of the compiled code scans every thread's stack.
                                "-XX:SweeperThreshold=5",
                                // Spark makes a logger for each run of its rules. The usual selector walks the stack.
                                "-Dlog4j2.contextSelector=org.apache.logging.log4j.core.selector.BasicContextSelector",
                                "-XX:MetaspaceSize=256m",
                                "-XX:+ExitOnOutOfMemoryError");
                    case NAMENODE -> List.of("-XX:+UseG1GC", "-Xms64m", "-XX:+ExitOnOutOfMemoryError");
                    // Checksums need the optimising compiler.
                    case DATANODE -> small("-XX:TieredStopAtLevel=4");
                    default -> small("-XX:TieredStopAtLevel=1");
                });
        if (role == DaemonRole.EXECUTOR || role == DaemonRole.GATEWAY) {
            options.addAll(QUICK_COMPILER);
        }
        if (role == DaemonRole.EXECUTOR) {
            options.addAll(EXECUTOR_COLLECTOR);
            options.addAll(EARLY_CIPHERS);
        }
        return options;
    }

    private static List<String> small(String compiler) {
        return List.of(
                "-Xms24m", "-XX:+UseSerialGC", "-XX:ActiveProcessorCount=2", "-XX:+ExitOnOutOfMemoryError", compiler);
    }
}
