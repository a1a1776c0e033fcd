package hypercube.cluster.config;

import hypercube.cluster.spec.ClusterSpec;
import hypercube.cluster.spec.DaemonRole;
import hypercube.cluster.spec.Machine;
import hypercube.cluster.spec.Port;
import hypercube.cluster.spec.SecretsFolder;
import hypercube.gateway.http.ClusterKey;
import java.util.List;

/** ZooKeeper, which holds only who leads and which workers a master knows: nothing that cannot be made again. */
public final class ZooKeeperSettings {
    private static final int TICKS_OF_PATIENCE = 20;

    private ZooKeeperSettings() {}

    /** The number by which the ensemble knows a member. The highest wins a tie, and is not the first gateway's. */
    public static int id(ClusterSpec spec, Machine member) {
        return spec.with(DaemonRole.ZOOKEEPER).size()
                - spec.with(DaemonRole.ZOOKEEPER).indexOf(member);
    }

    /** For the JVM of a client. Spark's masters have no other way to set up theirs. */
    static List<String> clientOptions(SecretsFolder secrets) {
        return tls(new DaemonSettings(), "ssl.", secrets)
                .set("client.secure", true)
                .set("sasl.client", false)
                .set("clientCnxnSocket", "org.apache.zookeeper.ClientCnxnSocketNetty")
                .asJvmOptions("zookeeper.");
    }

    /** Both ends show the cluster's key, and trust no other. */
    private static DaemonSettings tls(DaemonSettings settings, String prefix, SecretsFolder secrets) {
        for (var store : List.of("keyStore.", "trustStore.")) {
            settings.set(prefix + store + "location", secrets.keyFile())
                    .set(prefix + store + "password", secrets.keyPassword())
                    .set(prefix + store + "type", ClusterKey.TYPE);
        }
        return settings.set(prefix + "hostnameVerification", false).set(prefix + "clientAuth", "need");
    }

    static DaemonSettings of(NodeContext context) {
        var spec = context.spec();
        var clientPort = spec.secrets().isPresent() ? "secureClientPort" : "clientPort";
        var settings = new DaemonSettings()
                .set("dataDir", context.folders().of(DaemonRole.ZOOKEEPER))
                .set(clientPort + "Address", context.machine().address())
                .set(clientPort, spec.port(Port.ZOOKEEPER))
                .millis("tickTime", spec.patience().dividedBy(TICKS_OF_PATIENCE))
                .set("initLimit", TICKS_OF_PATIENCE)
                .set("syncLimit", TICKS_OF_PATIENCE / 3)
                .millis("cnxTimeout", spec.patience().dividedBy(4))
                .set("fastleader.maxNotificationInterval", 1000)
                // Spark's masters ask for a minute, and have no setting for it.
                .millis("maxSessionTimeout", spec.patience().dividedBy(2))
                .set("electionPortBindRetry", 0)
                // An old disk can make two leaders use the same numbers, so equal numbers do not prove equal data.
                .set("forceSnapshotSync", true)
                .set("preAllocSize", 1024)
                .set("autopurge.purgeInterval", 1)
                .set("admin.enableServer", false)
                .set("4lw.commands.whitelist", "srvr");
        // A master revives whatever Java objects it finds here, so writing to ZooKeeper is as good as running code.
        spec.secrets()
                .ifPresent(secrets -> tls(tls(settings, "ssl.", secrets), "ssl.quorum.", secrets)
                        .set("sslQuorum", true)
                        // Otherwise it opens the key store again for each connection.
                        .set("ssl.authProvider", "x509")
                        .set("serverCnxnFactory", "org.apache.zookeeper.server.NettyServerCnxnFactory"));

        for (var member : spec.with(DaemonRole.ZOOKEEPER)) {
            settings.set(
                    "server." + id(spec, member),
                    spec.endpoint(member, Port.ZOOKEEPER_PEER) + ":" + spec.port(Port.ZOOKEEPER_ELECTION));
        }
        return settings;
    }
}
