package hypercube.cluster.config;

import hypercube.cluster.spec.SecretsFolder;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Keeps whoever lacks the cluster's secret out of an HDFS that has no Kerberos.
 *
 * <p>Such an HDFS believes any name that a caller gives, but it can be told to admit only some names. So the name that
 * it admits is a password. Blocks are moved only for a token from a NameNode, and web pages want a second password.
 * No machine is listed anywhere, so a new one needs nothing but the secret.
 */
public record HdfsPasswords(SecretsFolder secrets) {
    /** The JDK adds this header to every request, and it is the only one that HDFS's daemons can be made to send. */
    static final String WEB_HEADER = "User-Agent";

    /** A NameNode dates a block token by its own clock and a DataNode judges it by another, so none may expire. */
    private static final Duration TOKEN_LIFETIME = Duration.ofDays(100 * 365);

    /** What a request to a daemon's web port must have. */
    public Map<String, String> webHeaders() {
        return Map.of(WEB_HEADER, web());
    }

    /** For the JVM of a daemon of HDFS. They belong in a private file, and never on a command line. */
    List<String> daemonOptions() {
        return List.of("-DHADOOP_USER_NAME=" + secrets.hdfsUser(), "-Dhttp.agent=" + web());
    }

    void addClientSettings(DaemonSettings settings) {
        settings.set(HdfsSettings.PROXY_PROVIDER, PasswordProxyProvider.class.getName())
                .set(PasswordProxyProvider.USER, secrets.hdfsUser())
                .set(PasswordProxyProvider.OWNER, owner());
    }

    /** These are kept from Spark, whose pages hide a setting only if its name says that it is a password. */
    void addDaemonSettings(DaemonSettings settings) {
        var user = secrets.hdfsUser();
        settings.set("hadoop.security.authorization", true)
                // The tilde admits whoever that user acts for.
                .set("security.service.authorization.default.acl", user + ",~" + user)
                .set("hadoop.proxyuser." + user + ".hosts", "*")
                .set("hadoop.proxyuser." + user + ".users", "*")
                // A reader of an unclosed file asks a DataNode for its length, in the name that its block token has.
                .set("security.client.datanode.protocol.acl", user + "," + owner())
                .set("dfs.block.access.token.enable", true)
                .set("dfs.block.access.token.lifetime", TOKEN_LIFETIME.toMinutes())
                // These classes are given by name, since only HDFS's own daemons can load them.
                .set("hadoop.http.filter.initializers", "hypercube.cluster.config.HdfsWebGuard")
                .set("dfs.datanode.httpserver.filter.handlers", "hypercube.cluster.config.HdfsWebGuard$OnDataNode")
                .set(HdfsWebGuard.PASSWORD, web());
    }

    /** The name under which Spark's files are kept. An error may quote it, and it opens no NameNode or journal. */
    private String owner() {
        return secrets.password("hdfs-owner");
    }

    private String web() {
        return secrets.password("hdfs-web");
    }
}
