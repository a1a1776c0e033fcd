package hypercube.store.disk;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.ha.protocolPB.HAServiceProtocolPB;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.NameNodeProxiesClient;
import org.apache.hadoop.hdfs.server.namenode.ha.ConfiguredFailoverProxyProvider;
import org.apache.hadoop.ipc.RPC;
import org.apache.hadoop.ipc.RpcClientUtil;

/** Tells whether a client of HDFS talks to a NameNode itself, so that it knows when another begins to answer. */
final class NameNodeLink {
    private NameNodeLink() {}

    /** Asks the server that has last answered the client. That needs no permission, and Hadoop remembers the reply. */
    static boolean isDirect(DistributedFileSystem hdfs) throws IOException {
        return countsEveryFailover(hdfs) && speaksAsANameNode(hdfs);
    }

    /** Other providers may follow an address that moves between the NameNodes, or send the reads elsewhere. */
    private static boolean countsEveryFailover(DistributedFileSystem hdfs) throws IOException {
        Configuration settings = hdfs.getConf();
        Class<?> provider = NameNodeProxiesClient.getFailoverProxyProviderClass(settings, hdfs.getUri());
        return provider == null || ConfiguredFailoverProxyProvider.class.isAssignableFrom(provider);
    }

    /** Every NameNode has the protocol by which it is made to lead, and no router has. */
    private static boolean speaksAsANameNode(DistributedFileSystem hdfs) throws IOException {
        return RpcClientUtil.isMethodSupported(
                hdfs.getClient().getNamenode(),
                HAServiceProtocolPB.class,
                RPC.RpcKind.RPC_PROTOCOL_BUFFER,
                RPC.getProtocolVersion(HAServiceProtocolPB.class),
                "transitionToActive");
    }
}
