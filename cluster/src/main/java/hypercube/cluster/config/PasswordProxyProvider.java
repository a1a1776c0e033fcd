package hypercube.cluster.config;

import java.net.URI;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.server.namenode.ha.ConfiguredFailoverProxyProvider;
import org.apache.hadoop.hdfs.server.namenode.ha.HAProxyFactory;
import org.apache.hadoop.security.UserGroupInformation;

/**
 * Calls the cluster's NameNodes under the names of {@link HdfsPasswords}. The process keeps its own user, whom Spark
 * shows to analysts and names to any other HDFS.
 */
public final class PasswordProxyProvider<T> extends ConfiguredFailoverProxyProvider<T> {
    static final String USER = "hypercube.hdfs.user.password";
    static final String OWNER = "hypercube.hdfs.owner.password";

    public PasswordProxyProvider(Configuration conf, URI uri, Class<T> protocol, HAProxyFactory<T> factory) {
        super(conf, uri, protocol, factory);
        ugi = UserGroupInformation.createProxyUser(
                conf.get(OWNER), UserGroupInformation.createRemoteUser(conf.get(USER)));
    }
}
