package hypercube.cluster.config;

import hypercube.cluster.hdfs.HdfsCredentials;
import hypercube.cluster.hdfs.SecureHdfs;
import hypercube.cluster.hdfs.SecureRpcEngine;
import hypercube.cluster.spec.ClusterSpec;
import hypercube.cluster.spec.DaemonRole;
import hypercube.cluster.spec.Port;
import hypercube.cluster.spec.SecretsFolder;
import hypercube.gateway.http.ClusterKey;
import java.util.List;
import org.apache.hadoop.fs.SecureContextHdfs;

/**
 * The settings that keep whoever lacks the cluster's keys out of an HDFS that has no Kerberos. Calls go through {@link
 * SecureRpcEngine}, and blocks and web pages over mutual TLS. No machine is listed, so a new one needs only the keys.
 * See journal/bugs/hdfs-password-in-the-clear.md.
 */
record HdfsSecurity(SecretsFolder secrets) {
    /** Hadoop chooses an engine for each protocol. A server has that of its first protocol for all the others. */
    private static final List<String> PROTOCOLS = List.of(
            "ha.protocolPB.HAServiceProtocolPB",
            "ha.protocolPB.ZKFCProtocolPB",
            "hdfs.protocolPB.ClientDatanodeProtocolPB",
            "hdfs.protocolPB.ClientNamenodeProtocolPB",
            "hdfs.protocolPB.DatanodeLifelineProtocolPB",
            "hdfs.protocolPB.DatanodeProtocolPB",
            "hdfs.protocolPB.InterDatanodeProtocolPB",
            "hdfs.protocolPB.NamenodeProtocolPB",
            "hdfs.protocolPB.ReconfigurationProtocolPB",
            "hdfs.qjournal.protocolPB.InterQJournalProtocolPB",
            "hdfs.qjournal.protocolPB.QJournalProtocolPB",
            "ipc.protocolPB.GenericRefreshProtocolPB",
            "ipc.protocolPB.RefreshCallQueueProtocolPB",
            "security.protocolPB.RefreshAuthorizationPolicyProtocolPB",
            "security.protocolPB.RefreshUserMappingsProtocolPB",
            "tools.protocolPB.GetUserMappingsProtocolPB");

    void addClientSettings(DaemonSettings settings, ClusterSpec spec) {
        String namenodes = spec.endpoints(DaemonRole.NAMENODE, Port.NAMENODE);
        addKeys(settings);
        settings.set("fs.hdfs.impl", SecureHdfs.class.getName())
                .set("fs.AbstractFileSystem.hdfs.impl", SecureContextHdfs.class.getName())
                .set(HdfsCredentials.AUTHORITIES, HdfsSettings.SERVICE + "," + namenodes);
    }

    void addDaemonSettings(DaemonSettings settings) {
        addKeys(settings);
        settings.set(HdfsCredentials.IN_USE, true)
                .set("dfs.http.policy", "HTTPS_ONLY")
                .set("dfs.client.https.need-auth", true)
                .set("hadoop.ssl.require.client.cert", true)
                .set("hadoop.ssl.enabled.protocols", "TLSv1.3")
                .set("ssl.server.keystore.keypassword", secrets.keyPassword())
                // Only one certificate is trusted, and every machine has it.
                .set("hadoop.ssl.hostname.verifier", "ALLOW_ALL");
        for (var file :
                List.of("dfs.https.server.keystore.resource", "hadoop.ssl.server.conf", "hadoop.ssl.client.conf")) {
            settings.set(file, "core-site.xml");
        }
        for (var store : List.of("server.keystore", "server.truststore", "client.keystore", "client.truststore")) {
            settings.set("ssl." + store + ".location", secrets.keyFile())
                    .set("ssl." + store + ".type", ClusterKey.TYPE)
                    .set("ssl." + store + ".password", secrets.keyPassword());
        }
    }

    /** The classes are given by name, since only HDFS's own daemons can load them. */
    void addDataNodeSettings(DaemonSettings settings) {
        settings.set("hadoop.http.filter.initializers", "hypercube.cluster.hdfs.DataNodeWebGuard")
                .set("dfs.datanode.httpserver.filter.handlers", "hypercube.cluster.hdfs.DataNodeWebGuard$Attributes");
    }

    private void addKeys(DaemonSettings settings) {
        settings.set(HdfsCredentials.RPC_PASSWORD, secrets.password("hdfs-rpc"))
                .set(HdfsCredentials.KEY_FILE, secrets.keyFile())
                .set(HdfsCredentials.KEY_PASSWORD, secrets.keyPassword());
        for (var protocol : PROTOCOLS) {
            settings.set("rpc.engine.org.apache.hadoop." + protocol, SecureRpcEngine.class.getName());
        }
    }
}
