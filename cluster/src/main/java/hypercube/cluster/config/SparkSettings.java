package hypercube.cluster.config;

import static java.util.stream.Collectors.joining;

import hypercube.cluster.report.NodeStatusClient;
import hypercube.cluster.spec.DaemonRole;
import hypercube.cluster.spec.Machine;
import hypercube.cluster.spec.Port;

/** Spark's masters and workers, and the gateways that drive them. */
public final class SparkSettings {
    static final String EXECUTOR_OPTIONS = "executor.options";

    private static final String PASSWORD_FILTER = PasswordFilter.class.getName();

    private SparkSettings() {}

    public static String masterUrl(NodeContext site) {
        return "spark://" + site.layout().endpoints(DaemonRole.MASTER, Port.MASTER);
    }

    /** The name by which a master knows the gateway on that machine. */
    public static String application(Machine gateway) {
        return "hypercube-" + gateway.name();
    }

    static DaemonSettings daemons(NodeContext site) {
        var layout = site.layout();
        var settings = common(site)
                .set("spark.deploy.recoveryMode", "ZOOKEEPER")
                .set("spark.deploy.zookeeper.url", zooKeeper(site))
                .time(
                        "spark.deploy.recoveryTimeout",
                        layout.patience()
                                .dividedBy(4)
                                .plusMillis(5L * layout.machines().size()))
                // Losing executors is no reason to give up on their gateway.
                .set("spark.deploy.maxExecutorRetries", -1)
                .set("spark.deploy.retainedApplications", 10)
                .set("spark.master.rest.enabled", false)
                .set("spark.worker.timeout", layout.patience().toSeconds())
                .set("spark.worker.cleanup.enabled", true)
                .set("spark.worker.ui.retainedExecutors", 10);
        layout.secrets()
                .ifPresent(secrets -> settings.set("spark.ui.filters", PASSWORD_FILTER)
                        .set("spark." + PASSWORD_FILTER + ".param.password", secrets.webAuthorization()));
        return settings.setAll(layout.sparkSettings());
    }

    static DaemonSettings gateway(NodeContext site) {
        var layout = site.layout();
        var machine = site.machine();
        var patience = layout.patience();
        var settings = common(site)
                .set("spark.master", masterUrl(site))
                .set("spark.app.name", application(machine))
                .set("spark.local.dir", site.folders().scratch().resolve("tmp"))
                .set("spark.driver.host", machine.address())
                .set("spark.driver.bindAddress", machine.address())
                .set("spark.driver.port", layout.port(Port.DRIVER))
                .set("spark.driver.blockManager.port", layout.port(Port.DRIVER_BLOCKS))
                .set("spark.blockManager.port", layout.port(Port.EXECUTOR))
                .set("spark.ui.port", layout.port(Port.DRIVER_WEB))
                // Machines differ, so each worker has the last word on its executor's heap, in a file of its own. An
                // executor starts two folders below its worker's.
                .set("spark.executor.memory", layout.sizes().workerMebibytes().orElse(1024) + "m")
                .set("spark.executor.extraJavaOptions", "@../../" + EXECUTOR_OPTIONS)
                .time("spark.executor.heartbeatInterval", patience.dividedBy(2))
                .set("spark.hypercube.gateway.witnessPort", layout.port(Port.NODE))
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
                .set("spark.hypercube.store", HdfsSettings.URL + "/hypercube")
                .set("spark.hypercube.gateway.name", machine.name())
                .set("spark.hypercube.gateway.host", machine.address())
                .set("spark.hypercube.gateway.port", layout.port(Port.GATEWAY))
                .set("spark.hypercube.gateway.httpPort", layout.port(Port.GATEWAY_WEB))
                .set("spark.hypercube.gateway.peers", layout.endpoints(DaemonRole.GATEWAY, Port.GATEWAY_WEB))
                .set(
                        "spark.hypercube.gateway.machines",
                        layout.with(DaemonRole.WORKER).size())
                .set(
                        "spark.hypercube.gateway.auditFile",
                        site.folders().of(DaemonRole.GATEWAY).resolve("audit.jsonl"))
                .set(
                        "spark.hypercube.gateway.callersFolder",
                        site.folders().of(DaemonRole.GATEWAY).resolve("callers"))
                .set(
                        "spark.hypercube.gateway.dumpFolder",
                        site.folders().log(DaemonRole.GATEWAY).getParent())
                .time("spark.hypercube.gateway.stallTimeout", patience.multipliedBy(12))
                .set("spark.hypercube.gateway.quarantineFolder", site.folders().quarantine())
                .set(
                        "spark.hypercube.gateway.supervisors",
                        site.others(DaemonRole.GATEWAY).stream()
                                .map(other -> layout.endpoint(other, Port.NODE))
                                .collect(joining(",")))
                .set("spark.hypercube.gateway.supervisorPassword", NodeStatusClient.password(layout))
                .set("spark.hypercube.gateway.secure", layout.secrets().isPresent());
        layout.secrets()
                .ifPresent(secrets -> settings.set("spark.hypercube.gateway.tls.certificate", secrets.certificate())
                        .set("spark.hypercube.gateway.tls.key", secrets.privateKey())
                        .set("spark.hypercube.gateway.adminTokenFile", secrets.operatorToken()));
        return settings.setAll(layout.sparkSettings());
    }

    /**
     * A master gives up the lead as soon as it loses its ZooKeeper, and at its start waits 20 s for a silent one. So it
     * uses only the one on its own machine, whose fate it shares anyway.
     */
    private static String zooKeeper(NodeContext site) {
        return site.layout().with(DaemonRole.ZOOKEEPER).contains(site.machine())
                ? site.endpoint(Port.ZOOKEEPER)
                : site.layout().endpoints(DaemonRole.ZOOKEEPER, Port.ZOOKEEPER);
    }

    private static DaemonSettings common(NodeContext site) {
        var settings = new DaemonSettings().set("spark.port.maxRetries", 3).set("spark.rpc.io.backLog", 4096);
        site.layout()
                .secrets()
                .ifPresent(secrets -> settings.set("spark.authenticate", true)
                        .set("spark.authenticate.secret", secrets.password("spark")));
        return settings;
    }
}
