package org.apache.hadoop.hdfs.server.namenode;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.ha.HAServiceProtocol.HAServiceState;
import org.apache.hadoop.hdfs.server.protocol.BlockReportContext;
import org.apache.hadoop.hdfs.server.protocol.DatanodeCommand;
import org.apache.hadoop.hdfs.server.protocol.DatanodeRegistration;
import org.apache.hadoop.hdfs.server.protocol.FinalizeCommand;
import org.apache.hadoop.hdfs.server.protocol.HeartbeatResponse;
import org.apache.hadoop.hdfs.server.protocol.NamespaceInfo;
import org.apache.hadoop.hdfs.server.protocol.SlowDiskReports;
import org.apache.hadoop.hdfs.server.protocol.SlowPeerReports;
import org.apache.hadoop.hdfs.server.protocol.StorageBlockReport;
import org.apache.hadoop.hdfs.server.protocol.StorageReport;
import org.apache.hadoop.hdfs.server.protocol.VolumeFailureSummary;

/**
 * Confirms the three replies in which a NameNode tells a DataNode that it leads, or gives it a leader's commands. A
 * DataNode that has restarted obeys the first NameNode that claims to lead, and a deposed one would have it delete every
 * block that its successor wrote.
 *
 * <p>Each reply is made first and confirmed afterwards, so it was made while there was no successor.
 */
final class ConfirmingRpcServer extends DamageRecordingRpcServer {
    private final ConfirmingNameNode.ConfirmingContext context;

    ConfirmingRpcServer(Configuration settings, NameNode namenode, ConfirmingNameNode.ConfirmingContext context)
            throws IOException {
        super(settings, namenode);
        this.context = context;
    }

    @Override
    public NamespaceInfo versionRequest() throws IOException {
        var handshake = super.versionRequest();
        if (handshake.getState() == HAServiceState.ACTIVE) {
            context.confirmLead();
        }
        return handshake;
    }

    /** A command may follow from a change that is not yet journalled, such as the deletion of a file. */
    @Override
    public HeartbeatResponse sendHeartbeat(
            DatanodeRegistration datanode,
            StorageReport[] storages,
            long cacheCapacity,
            long cacheUsed,
            int transfers,
            int connections,
            int failedVolumes,
            VolumeFailureSummary failures,
            boolean wantsToReport,
            SlowPeerReports slowPeers,
            SlowDiskReports slowDisks)
            throws IOException {
        var reply = super.sendHeartbeat(
                datanode,
                storages,
                cacheCapacity,
                cacheUsed,
                transfers,
                connections,
                failedVolumes,
                failures,
                wantsToReport,
                slowPeers,
                slowDisks);
        if (reply.getNameNodeHaState().getState() == HAServiceState.ACTIVE) {
            context.confirmLead();
            if (reply.getCommands().length > 0) {
                context.holdReply();
            }
        }
        return reply;
    }

    @Override
    public DatanodeCommand blockReport(
            DatanodeRegistration datanode, String pool, StorageBlockReport[] blocks, BlockReportContext report)
            throws IOException {
        var command = super.blockReport(datanode, pool, blocks, report);
        if (command instanceof FinalizeCommand) {
            context.confirmLead();
        }
        return command;
    }
}
