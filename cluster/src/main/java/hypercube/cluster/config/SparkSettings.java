package hypercube.cluster.config;

import static java.util.stream.Collectors.joining;

import hypercube.cluster.hdfs.SecureHdfs;
import hypercube.cluster.spec.DaemonRole;
import hypercube.cluster.spec.Machine;
import hypercube.cluster.spec.Port;
import hypercube.cluster.spec.SecretsFolder;
import java.util.List;

/** Spark's masters and workers, and the gateways that drive them. */
public final class SparkSettings {
    private static final String EXECUTOR_JAVA_OPTIONS = "spark.executor.extraJavaOptions";
    private static final String PASSWORD_FILTER = PasswordFilter.class.getName();

    /** Spark serves pages with TLS so far above their port, which then only redirects. */
    private static final int TLS_PORT_OFFSET = 400;

    private SparkSettings() {}

    /** The host and port of the pages of this machine's master. */
    public static String masterPages(NodeContext context) {
        int offset = context.spec().secrets().isPresent() ? TLS_PORT_OFFSET : 0;
        return context.machine().address() + ":" + (context.spec().port(Port.MASTER_WEB) + offset);
    }

    /** For an executor's JVM, which would otherwise look for the key where its gateway's machine has it. */
    static List<String> keyOptions(SecretsFolder secrets) {
        return List.of(
                "-Dspark.ssl.rpc.keyStore=" + secrets.keyFile(), "-Dspark.ssl.rpc.trustStore=" + secrets.keyFile());
    }

    public static String masterUrl(NodeContext context) {
        return "spark://" + context.spec().endpoints(DaemonRole.MASTER, Port.MASTER);
    }

    /** The name by which a master knows the gateway on that machine. */
    public static String application(Machine gateway) {
        return "hypercube-" + gateway.name();
    }

    static DaemonSettings daemons(NodeContext context) {
        var spec = context.spec();
        var settings = common(context)
                .set("spark.deploy.recoveryMode", "ZOOKEEPER")
                .set("spark.deploy.zookeeper.url", zooKeeper(context))
                .time(
                        "spark.deploy.recoveryTimeout",
                        spec.patience()
                                .dividedBy(4)
                                .plusMillis(5L * spec.machines().size()))
                // Losing executors is no reason to give up on their gateway.
                .set("spark.deploy.maxExecutorRetries", -1)
                .set("spark.deploy.retainedApplications", 10)
                .set("spark.master.rest.enabled", false)
                .set("spark.worker.timeout", spec.patience().toSeconds())
                .set("spark.worker.cleanup.enabled", true)
                .set("spark.worker.ui.retainedExecutors", 10);
        spec.secrets()
                .ifPresent(secrets -> encrypt(settings, "standalone", secrets)
                        .set("spark.ui.filters", PASSWORD_FILTER)
                        .set("spark." + PASSWORD_FILTER + ".param.password", secrets.webAuthorization()));
        return settings.setAll(spec.sparkSettings());
    }

    static DaemonSettings gateway(NodeContext context) {
        var spec = context.spec();
        var machine = context.machine();
        var patience = spec.patience();
        var settings = common(context)
                .set("spark.master", masterUrl(context))
                .set("spark.app.name", application(machine))
                .set("spark.local.dir", context.folders().scratch().resolve("tmp"))
                .set("spark.driver.host", machine.address())
                .set("spark.driver.bindAddress", machine.address())
                .set("spark.driver.port", spec.port(Port.DRIVER))
                .set("spark.driver.blockManager.port", spec.port(Port.DRIVER_BLOCKS))
                .set("spark.blockManager.port", spec.port(Port.EXECUTOR))
                .set("spark.hypercube.peerPort", spec.port(Port.EXECUTOR_PEER))
                .set("spark.ui.port", spec.port(Port.DRIVER_WEB))
                // Machines differ, so each worker has the last word on its executor's heap, in a file of its own.
                .set("spark.executor.memory", spec.sizes().workerMebibytes().orElse(1024) + "m")
                .time("spark.executor.heartbeatInterval", patience.dividedBy(2))
                .set("spark.hypercube.gateway.witnessPort", spec.port(Port.NODE))
                .time(
                        "spark.hypercube.gateway.patience",
                        patience.multipliedBy(12).dividedBy(10))
                .time(
                        "spark.shuffle.io.connectionTimeout",
                        patience.multipliedBy(12).dividedBy(10))
                .time(
                        "spark.shuffle.io.connectionCreationTimeout",
                        patience.multipliedBy(4).dividedBy(10))
                .time("spark.network.timeout", patience.multipliedBy(3))
                .set("spark.executor.logs.rolling.strategy", "size")
                .set("spark.executor.logs.rolling.maxSize", 32 << 20)
                .set("spark.executor.logs.rolling.maxRetainedFiles", 1)
                .set("spark.hypercube.store", HdfsSettings.STORE)
                .set("spark.hypercube.gateway.name", machine.name())
                .set("spark.hypercube.gateway.host", machine.address())
                .set("spark.hypercube.gateway.port", spec.port(Port.GATEWAY))
                .set("spark.hypercube.gateway.httpPort", spec.port(Port.GATEWAY_WEB))
                .set("spark.hypercube.gateway.zooKeeper", spec.endpoints(DaemonRole.ZOOKEEPER, Port.ZOOKEEPER))
                .set(
                        "spark.hypercube.gateway.preferred",
                        spec.with(DaemonRole.GATEWAY).get(0).equals(machine))
                .set(
                        "spark.hypercube.gateway.machines",
                        spec.with(DaemonRole.WORKER).size())
                .set(
                        "spark.hypercube.gateway.auditFile",
                        context.folders().of(DaemonRole.GATEWAY).resolve("audit.jsonl"))
                .set(
                        "spark.hypercube.gateway.callersFolder",
                        context.folders().of(DaemonRole.GATEWAY).resolve("callers"))
                .set(
                        "spark.hypercube.gateway.dumpFolder",
                        context.folders().log(DaemonRole.GATEWAY).getParent())
                .time("spark.hypercube.gateway.stallTimeout", patience.multipliedBy(12))
                .set(
                        "spark.hypercube.gateway.quarantineFolder",
                        context.folders().quarantine())
                .set(
                        "spark.hypercube.gateway.supervisors",
                        context.others(DaemonRole.GATEWAY).stream()
                                .map(other -> spec.endpoint(other, Port.NODE))
                                .collect(joining(",")))
                .set("spark.hypercube.gateway.secure", spec.secrets().isPresent());
        spec.secrets()
                .ifPresent(secrets -> settings.set("spark.hypercube.gateway.tls.certificate", secrets.certificate())
                        .set("spark.hypercube.gateway.tls.key", secrets.privateKey())
                        .set("spark.hypercube.gateway.supervisorKey", secrets.keyFile())
                        .set("spark.hypercube.gateway.supervisorPassword", secrets.keyPassword())
                        .set("spark.hadoop.fs.hdfs.impl", SecureHdfs.class.getName())
                        .set("spark.hypercube.gateway.adminTokenFile", secrets.operatorToken()));
        // The operator's options come after that file and never replace it, since it also selects the executor's build.
        var javaOptions = ExecutorOptions.argumentFor(context.build()) + " "
                + spec.sparkSettings().getOrDefault(EXECUTOR_JAVA_OPTIONS, "");
        return settings.setAll(spec.sparkSettings()).set(EXECUTOR_JAVA_OPTIONS, javaOptions.strip());
    }

    /**
     * A master gives up the lead as soon as it loses its ZooKeeper, and at its start waits 20 s for a silent one. So it
     * uses only the one on its own machine, whose fate it shares anyway.
     */
    private static String zooKeeper(NodeContext context) {
        return context.spec().with(DaemonRole.ZOOKEEPER).contains(context.machine())
                ? context.endpoint(Port.ZOOKEEPER)
                : context.spec().endpoints(DaemonRole.ZOOKEEPER, Port.ZOOKEEPER);
    }

    private static DaemonSettings common(NodeContext context) {
        var settings = new DaemonSettings().set("spark.port.maxRetries", 3).set("spark.rpc.io.backLog", 4096);
        context.spec()
                .secrets()
                .ifPresent(secrets -> encrypt(settings, "rpc", secrets)
                        .set("spark.ssl.rpc.trustStore", secrets.keyFile())
                        .set("spark.ssl.rpc.trustStorePassword", secrets.keyPassword())
                        // Spark prefers ChaCha20, for which Java 17 does not use the processor's own instructions.
                        .set("spark.ssl.rpc.enabledAlgorithms", "TLS_AES_128_GCM_SHA256")
                        // Spark's TLS proves only the server. The client then proves itself inside it.
                        .set("spark.authenticate", true)
                        .set("spark.authenticate.secret", secrets.password("spark")));
        return settings;
    }

    private static DaemonSettings encrypt(DaemonSettings settings, String part, SecretsFolder secrets) {
        var prefix = "spark.ssl." + part + ".";
        return settings.set(prefix + "enabled", true)
                .set(prefix + "protocol", "TLSv1.3")
                .set(prefix + "keyStore", secrets.keyFile())
                .set(prefix + "keyStorePassword", secrets.keyPassword())
                .set(prefix + "keyPassword", secrets.keyPassword());
    }
}
