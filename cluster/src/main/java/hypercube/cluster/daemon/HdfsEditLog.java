package hypercube.cluster.daemon;

import hypercube.cluster.config.HdfsSettings;
import hypercube.cluster.config.NodeContext;
import hypercube.cluster.report.NodeStatusClient;
import hypercube.cluster.spec.DaemonRole;
import java.io.IOException;
import java.net.URI;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.hdfs.DistributedFileSystem;

/** The log of changes that the leading NameNode writes to the journals, one segment at a time. */
record HdfsEditLog(NodeContext context, NodeStatusClient statusClient) {
    /** Has the leader finish its segment and begin the next. Returns whether it did. */
    boolean finishSegment() {
        if (!statusClient.haveLeader(DaemonRole.NAMENODE)) {
            return false;
        }
        try (var hdfs = FileSystem.newInstance(URI.create(HdfsSettings.URL), HdfsSettings.impatientClient(context))) {
            ((DistributedFileSystem) hdfs).rollEdits();
            return true;
        } catch (IOException refused) {
            return false;
        }
    }
}
