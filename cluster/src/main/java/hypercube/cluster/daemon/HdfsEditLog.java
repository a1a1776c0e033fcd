package hypercube.cluster.daemon;

import hypercube.cluster.config.HdfsSettings;
import hypercube.cluster.config.NodeContext;
import hypercube.cluster.report.NodeStatusClient;
import hypercube.cluster.spec.DaemonRole;
import java.io.IOException;

/** The log of changes that the leading NameNode writes to the journals, one segment at a time. */
record HdfsEditLog(NodeContext context, NodeStatusClient statusClient) {
    /** Has the leader finish its segment and begin the next. Returns whether it did. */
    boolean finishSegment() {
        if (!statusClient.haveLeader(DaemonRole.NAMENODE)) {
            return false;
        }
        try (var hdfs = HdfsSettings.impatientClient(context, HdfsSettings.URL)) {
            hdfs.rollEdits();
            return true;
        } catch (IOException refused) {
            return false;
        }
    }
}
