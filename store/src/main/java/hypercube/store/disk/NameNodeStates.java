package hypercube.store.disk;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.ha.HAServiceProtocol.HAServiceState;
import org.apache.hadoop.hdfs.DFSUtilClient;
import org.apache.hadoop.hdfs.NameNodeProxiesClient;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.ipc.RPC;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.ipc.StandbyException;
import org.apache.hadoop.security.UserGroupInformation;

/**
 * Asks each NameNode of a nameservice whether it leads, which needs no permission. That finds a deposed NameNode unless
 * its successor has become a standby again.
 */
final class NameNodeStates {
    private static final int PATIENCE_MILLIS = 20_000;

    private NameNodeStates() {}

    /** Fails as in an outage if two claim to lead, or if one is silent and so may be a successor. */
    static void requireOneLeader(FileSystem system) throws IOException {
        Configuration impatient = new Configuration(system.getConf());
        impatient.setInt("ipc.client.connect.max.retries", 0);
        impatient.setInt("ipc.client.connect.max.retries.on.timeouts", 0);
        impatient.setInt("ipc.client.rpc-timeout.ms", PATIENCE_MILLIS);
        Map<String, InetSocketAddress> namenodes = DFSUtilClient.getHaNnRpcAddresses(impatient)
                .getOrDefault(system.getUri().getHost(), Map.of());
        List<InetSocketAddress> leaders = new ArrayList<>();
        for (InetSocketAddress namenode : namenodes.values()) {
            try {
                if (stateOf(namenode, impatient) == HAServiceState.ACTIVE) {
                    leaders.add(namenode);
                }
            } catch (IOException silent) {
                IOException refusal = refusal(system, namenode + " does not tell whether it leads");
                refusal.addSuppressed(silent);
                throw refusal;
            }
        }
        if (leaders.size() > 1) {
            throw refusal(system, leaders + " each claim to lead");
        }
    }

    private static HAServiceState stateOf(InetSocketAddress namenode, Configuration settings) throws IOException {
        ClientProtocol proxy = NameNodeProxiesClient.createNonHAProxyWithClientProtocol(
                namenode, settings, UserGroupInformation.getCurrentUser(), false, new AtomicBoolean());
        try {
            return proxy.getHAServiceState();
        } finally {
            RPC.stopProxy(proxy);
        }
    }

    private static IOException refusal(FileSystem system, String reason) {
        return new RemoteException(
                StandbyException.class.getName(),
                "A deposed NameNode of " + system.getUri() + " could hide files, since " + reason
                        + ". Try again, let this user write at home or in /tmp, or name the leading NameNode in the URL,"
                        + " as hdfs://HOST:PORT/PATH.");
    }
}
