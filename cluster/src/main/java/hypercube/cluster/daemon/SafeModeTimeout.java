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

    /**
     * @param hasAcceptedLoss whether blocks that are newer than the log may be deleted. A leader that has heard of any
     *     otherwise stays in safe mode
     */
    void stillOn(int liveDatanodes, boolean hasAcceptedLoss, long nowNanos) throws IOException {
        if (liveDatanodes != datanodes || liveDatanodes < 2) {
            datanodes = liveDatanodes;
            sinceNanos = nowNanos;
        } else if (nowNanos - sinceNanos > context.spec().patience().toNanos()) {
            sinceNanos = nowNanos;
            try (var hdfs = HdfsSettings.impatientClient(context, "hdfs://" + context.endpoint(Port.NAMENODE))) {
                hdfs.setSafeMode(hasAcceptedLoss ? SafeModeAction.FORCE_EXIT : SafeModeAction.LEAVE, false);
            }
        }
    }
}
