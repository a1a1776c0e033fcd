package hypercube.cluster.daemon;

import hypercube.cluster.config.HdfsSettings;
import hypercube.cluster.config.NodeContext;
import hypercube.cluster.spec.Port;
import java.io.IOException;
import org.apache.hadoop.fs.SafeModeAction;

/**
 * Bounds a starting NameNode's wait for two copies of every block. After a loss some blocks have only one, and only a
 * NameNode that has stopped waiting makes another. So the wait ends once no DataNode has arrived for a while.
 */
final class SafeModeTimeout {
    private final NodeContext context;
    private int datanodes;
    private long sinceNanos;

    SafeModeTimeout(NodeContext context) {
        this.context = context;
    }

    /** HDFS does not check here for blocks that are newer than its log, since every NameNode starts as a standby. */
    void stillOn(int liveDatanodes) throws IOException {
        if (liveDatanodes != datanodes || liveDatanodes < 2) {
            datanodes = liveDatanodes;
            sinceNanos = System.nanoTime();
        } else if (System.nanoTime() - sinceNanos > context.spec().patience().toNanos()) {
            sinceNanos = System.nanoTime();
            try (var hdfs = HdfsSettings.impatientClient(context, "hdfs://" + context.endpoint(Port.NAMENODE))) {
                hdfs.setSafeMode(SafeModeAction.LEAVE, false);
            }
        }
    }
}
