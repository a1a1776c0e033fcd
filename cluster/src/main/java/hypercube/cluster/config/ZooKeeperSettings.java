package hypercube.cluster.config;

import hypercube.cluster.spec.ClusterSpec;
import hypercube.cluster.spec.DaemonRole;
import hypercube.cluster.spec.Machine;
import hypercube.cluster.spec.Port;
import hypercube.cluster.spec.SecretsFolder;

/** ZooKeeper, which holds only who leads and which workers a master knows: nothing that cannot be made again. */
public final class ZooKeeperSettings {
    private static final int TICKS_OF_PATIENCE = 20;

    private ZooKeeperSettings() {}

    /** The number by which the ensemble knows a member. The highest wins a tie, and is not the first gateway's. */
    public static int id(ClusterSpec spec, Machine member) {
        return spec.with(DaemonRole.ZOOKEEPER).size()
                - spec.with(DaemonRole.ZOOKEEPER).indexOf(member);
    }

    /** The logins, in JAAS's syntax, by which members know each other and their clients. */
    static String logins(SecretsFolder secrets) {
        return """
                Server { %1$s user_hypercube="%2$s"; };
                Client { %1$s username="hypercube" password="%2$s"; };
                QuorumServer { %1$s user_hypercube="%2$s"; };
                QuorumLearner { %1$s username="hypercube" password="%2$s"; };
                """.formatted(
                        "org.apache.zookeeper.server.auth.DigestLoginModule required", secrets.password("zookeeper"));
    }

    static DaemonSettings of(NodeContext context) {
        var spec = context.spec();
        var settings = new DaemonSettings()
                .set("dataDir", context.folders().of(DaemonRole.ZOOKEEPER))
                .set("clientPortAddress", context.machine().address())
                .set("clientPort", spec.port(Port.ZOOKEEPER))
                .millis("tickTime", spec.patience().dividedBy(TICKS_OF_PATIENCE))
                .set("initLimit", TICKS_OF_PATIENCE)
                .set("syncLimit", TICKS_OF_PATIENCE / 3)
                .millis("cnxTimeout", spec.patience().dividedBy(4))
                .set("fastleader.maxNotificationInterval", 1000)
                // Spark's masters ask for a minute, and have no setting for it.
                .millis("maxSessionTimeout", spec.patience().dividedBy(2))
                .set("electionPortBindRetry", 0)
                .set("preAllocSize", 1024)
                .set("autopurge.purgeInterval", 1)
                .set("admin.enableServer", false)
                .set("4lw.commands.whitelist", "srvr");
        if (spec.secrets().isPresent()) {
            // A master revives whatever Java objects it finds here, so writing to ZooKeeper is as good as running code.
            settings.set("authProvider.sasl", "org.apache.zookeeper.server.auth.SASLAuthenticationProvider")
                    .set("sessionRequireClientSASLAuth", true)
                    .set("quorum.auth.enableSasl", true)
                    .set("quorum.auth.learnerRequireSasl", true)
                    .set("quorum.auth.serverRequireSasl", true);
        }

        for (var member : spec.with(DaemonRole.ZOOKEEPER)) {
            settings.set(
                    "server." + id(spec, member),
                    spec.endpoint(member, Port.ZOOKEEPER_PEER) + ":" + spec.port(Port.ZOOKEEPER_ELECTION));
        }
        return settings;
    }
}
