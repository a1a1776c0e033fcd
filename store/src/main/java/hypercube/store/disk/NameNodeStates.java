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
import org.apache.hadoop.hdfs.ClientGSIContext;
import org.apache.hadoop.hdfs.DFSUtilClient;
import org.apache.hadoop.hdfs.NameNodeProxiesClient;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.ipc.RPC;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.ipc.StandbyException;
import org.apache.hadoop.security.UserGroupInformation;

/**
 * Asks each NameNode of a nameservice whether it leads, which needs no permission. That finds a deposed NameNode unless
 * its successor has become a standby again. If the site's NameNodes give their last change's number with each reply, as
 * they do for observer reads, it finds that one too.
 */
final class NameNodeStates {
    private static final int PATIENCE_MILLIS = 20_000;

    /** @param lastChange is not positive unless the NameNode tells it */
    private record State(boolean leads, long lastChange) {}

    private NameNodeStates() {}

    /** Fails as in an outage if two claim to lead, if one is silent and so may be a successor, or if the leader lags. */
    static void requireOneLeader(FileSystem system) throws IOException {
        Configuration impatient = new Configuration(system.getConf());
        impatient.setInt("ipc.client.connect.max.retries", 0);
        impatient.setInt("ipc.client.connect.max.retries.on.timeouts", 0);
        impatient.setInt("ipc.client.rpc-timeout.ms", PATIENCE_MILLIS);
        Map<String, InetSocketAddress> namenodes = DFSUtilClient.getHaNnRpcAddresses(impatient)
                .getOrDefault(system.getUri().getHost(), Map.of());
        List<InetSocketAddress> leaders = new ArrayList<>();
        long lastChange = 0;
        for (InetSocketAddress namenode : namenodes.values()) {
            State state = stateOf(system, namenode, impatient);
            lastChange = Math.max(lastChange, state.lastChange());
            if (state.leads()) {
                leaders.add(namenode);
            }
        }
        if (leaders.size() > 1) {
            throw refusal(system, leaders + " each claim to lead");
        }
        if (lastChange > 0 && !leaders.isEmpty()) {
            // It is asked again, since a standby may have read a change that it made after its first answer.
            long own = stateOf(system, leaders.get(0), impatient).lastChange();
            if (own > 0 && own < lastChange) {
                throw refusal(system, "a standby has later changes than " + leaders.get(0) + ", which claims to lead");
            }
        }
    }

    private static State stateOf(FileSystem system, InetSocketAddress namenode, Configuration settings)
            throws IOException {
        try {
            return ask(namenode, settings);
        } catch (IOException silent) {
            IOException refusal = refusal(system, namenode + " does not tell whether it leads");
            refusal.addSuppressed(silent);
            throw refusal;
        }
    }

    private static State ask(InetSocketAddress namenode, Configuration settings) throws IOException {
        ClientGSIContext reply = new ClientGSIContext();
        ClientProtocol proxy = NameNodeProxiesClient.createProxyWithAlignmentContext(
                namenode, settings, UserGroupInformation.getCurrentUser(), false, new AtomicBoolean(), reply);
        try {
            boolean leads = proxy.getHAServiceState() == HAServiceState.ACTIVE;
            return new State(leads, reply.getLastSeenStateId());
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
