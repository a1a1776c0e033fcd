package hypercube.cluster.hdfs;

import static java.nio.charset.StandardCharsets.UTF_8;

import hypercube.gateway.http.ClusterKey;
import java.net.URI;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLContext;
import org.apache.hadoop.conf.Configuration;

/** The cluster's keys, as Hadoop's settings carry them. Spark's pages hide the settings that are named as passwords. */
public final class HdfsCredentials {
    /** Whether these are the settings for the cluster's own HDFS. One process may call others too. */
    public static final String IN_USE = "hypercube.hdfs.secure";

    /** The authorities of the URLs that name the cluster's own HDFS. */
    public static final String AUTHORITIES = "hypercube.hdfs.authorities";

    public static final String RPC_PASSWORD = "hypercube.hdfs.rpc.password";
    public static final String KEY_FILE = "hypercube.hdfs.key.file";
    public static final String KEY_PASSWORD = "hypercube.hdfs.key.password";

    /** By the key's password. A context is shared, since it remembers the sessions that can be resumed. */
    private static final Map<String, SSLContext> CONTEXTS = new ConcurrentHashMap<>();

    private HdfsCredentials() {}

    /** A copy of the settings, in which the keys are in use only if the URL names the cluster's own HDFS. */
    public static Configuration chosenFor(URI uri, Configuration settings) {
        var own = new Configuration(settings);
        Collection<String> ours = settings.getTrimmedStringCollection(AUTHORITIES);
        own.setBoolean(IN_USE, ours.contains(uri.getAuthority()) || ours.contains(uri.getHost()));
        return own;
    }

    static boolean areInUse(Configuration settings) {
        return settings.getBoolean(IN_USE, false);
    }

    static byte[] rpcPassword(Configuration settings) {
        return settings.get(RPC_PASSWORD).getBytes(UTF_8);
    }

    static SSLContext tls(Configuration settings) {
        return CONTEXTS.computeIfAbsent(settings.get(KEY_PASSWORD), password -> {
            // A task's settings come from its gateway, whose machine may keep the file elsewhere.
            String file = new Configuration().get(KEY_FILE, settings.get(KEY_FILE));
            return new ClusterKey(Path.of(file), password).context();
        });
    }
}
