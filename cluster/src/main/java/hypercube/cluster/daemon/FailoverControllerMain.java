package hypercube.cluster.daemon;

import hypercube.cluster.config.HdfsSettings;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.server.namenode.ha.proto.HAZKInfoProtos.ActiveNodeInfo;
import org.apache.hadoop.hdfs.tools.DFSZKFailoverController;
import org.apache.hadoop.net.NetUtils;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/**
 * Starts HDFS's failover controller, having made ZooKeeper forget a last leader that the cluster file no longer has at
 * that address. HDFS would refuse to elect any successor to it. The record serves only to ask that leader to step down,
 * and the journals shut it out in any case.
 */
public final class FailoverControllerMain {
    private static final String LAST_LEADER = "/hadoop-ha/" + HdfsSettings.SERVICE + "/ActiveBreadCrumb";

    private FailoverControllerMain() {}

    public static void main(String[] arguments) throws Exception {
        forgetMovedLeader(new HdfsConfiguration());
        DFSZKFailoverController.main(arguments);
    }

    private static void forgetMovedLeader(Configuration conf)
            throws IOException, InterruptedException, KeeperException {
        int timeoutMillis = conf.getInt("ha.zookeeper.session-timeout.ms", 0);
        var connected = new CountDownLatch(1);
        try (var zooKeeper = new ZooKeeper(conf.get("ha.zookeeper.quorum"), timeoutMillis, event -> {
            if (event.getState() == Watcher.Event.KeeperState.SyncConnected) {
                connected.countDown();
            }
        })) {
            if (!connected.await(2L * timeoutMillis, TimeUnit.MILLISECONDS)) {
                throw new IOException("ZooKeeper does not answer");
            }
            var read = new Stat();
            var leader = ActiveNodeInfo.parseFrom(zooKeeper.getData(LAST_LEADER, false, read));
            var now = conf.get("dfs.namenode.rpc-address." + HdfsSettings.SERVICE + "." + leader.getNamenodeId());
            var then = new InetSocketAddress(leader.getHostname(), leader.getPort());
            if (now == null || !NetUtils.createSocketAddr(now).equals(then)) {
                zooKeeper.delete(LAST_LEADER, read.getVersion());
            }
        } catch (KeeperException.NoNodeException | KeeperException.BadVersionException gone) {
            // There has been no leader, or another controller has dealt with the record.
        }
    }
}
