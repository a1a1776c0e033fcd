package org.apache.hadoop.hdfs.server.namenode;

import static org.apache.hadoop.hdfs.InProcessHdfs.await;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.hadoop.ha.HAServiceProtocol;
import org.apache.hadoop.ha.HAServiceProtocol.HAServiceState;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.InProcessHdfs;
import org.apache.hadoop.hdfs.protocol.BlockListAsLongs;
import org.apache.hadoop.hdfs.protocol.DatanodeID;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocolPB.DatanodeProtocolClientSideTranslatorPB;
import org.apache.hadoop.hdfs.security.token.block.ExportedBlockKeys;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.protocol.BlockReportContext;
import org.apache.hadoop.hdfs.server.protocol.DatanodeCommand;
import org.apache.hadoop.hdfs.server.protocol.DatanodeRegistration;
import org.apache.hadoop.hdfs.server.protocol.DatanodeStorage;
import org.apache.hadoop.hdfs.server.protocol.FinalizeCommand;
import org.apache.hadoop.hdfs.server.protocol.HeartbeatResponse;
import org.apache.hadoop.hdfs.server.protocol.NamespaceInfo;
import org.apache.hadoop.hdfs.server.protocol.SlowDiskReports;
import org.apache.hadoop.hdfs.server.protocol.SlowPeerReports;
import org.apache.hadoop.hdfs.server.protocol.StorageBlockReport;
import org.apache.hadoop.hdfs.server.protocol.StorageReport;
import org.apache.hadoop.hdfs.tools.NNHAServiceTarget;
import org.apache.hadoop.ipc.RPC;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.ipc.StandbyException;
import org.apache.hadoop.util.ExitUtil;
import org.apache.hadoop.util.VersionInfo;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

/** What a NameNode tells DataNodes. */
@Tag("slow")
class ConfirmingRpcServerTest extends NameNodePair {
    @Test
    void damageThatIsReportedWhileNobodyLeadsReachesTheNextLeader() throws IOException {
        first.transitionToStandby();
        DatanodeInfo[] holder = {
            new DatanodeInfo.DatanodeInfoBuilder()
                    .setNodeID(new DatanodeID("127.0.0.1", "localhost", "holder", 1, 2, 3, 4))
                    .build()
        };
        LocatedBlock[] report = {new LocatedBlock(new ExtendedBlock("pool", 7), holder)};
        try (DFSClient reader = new DFSClient(second.getNameNodeAddress(), settings("second"))) {
            assertRefused(() -> reader.reportBadBlocks(report));
        }

        HAServiceProtocol controller = new NNHAServiceTarget(settings("second"), "pair", "second")
                .getProxy(settings("second"), (int) PATIENCE.toMillis());
        try {
            controller.transitionToActive(
                    new HAServiceProtocol.StateChangeRequestInfo(HAServiceProtocol.RequestSource.REQUEST_BY_USER));
        } finally {
            RPC.stopProxy(controller);
        }
        assertTrue(client.exists("/.damaged-copies/7_holder"), "the report is recorded");
    }

    @Test
    void aRestartedDataNodeDeletesNothingForADeposedNameNode() throws Exception {
        // A NameNode has nothing deleted after a disk's first report.
        var known = startDataNode(first);
        InProcessHdfs.awaitReports(first, 1, PATIENCE);
        known.shutdown();
        deposeTheFirstAndMake("/new");
        Path copy = writeUnderTheSuccessor();

        var restarted = startDataNode(first);
        try {
            await("its exit, or the loss", PATIENCE, () -> ExitUtil.terminateCalled() || !Files.exists(copy));
        } finally {
            restarted.shutdown();
        }
        assertTrue(Files.exists(copy), "the successor's block is deleted");
    }

    @Test
    void aDeposedNameNodeNeitherClaimsToLeadNorCommands() throws Exception {
        try (var datanode = new DataNodeCalls(first)) {
            assertEquals(HAServiceState.ACTIVE, datanode.handshake().getState());
            assertEquals(
                    HAServiceState.ACTIVE,
                    datanode.heartbeat().getNameNodeHaState().getState());
            assertInstanceOf(FinalizeCommand.class, datanode.report());

            deposeTheFirstAndMake("/new");
            assertRefused(datanode::handshake);
            assertRefused(datanode::heartbeat);
            assertRefused(datanode::report);
        }
    }

    @Test
    void aStandbyHearsItsDataNodesWithoutTheJournals() throws Exception {
        first.transitionToStandby();
        journals.forEach(journal -> journal.stop(0));
        journals.clear();
        try (var datanode = new DataNodeCalls(first)) {
            assertEquals(
                    HAServiceState.STANDBY,
                    datanode.heartbeat().getNameNodeHaState().getState());
        }
    }

    @Test
    void aCommandWaitsUntilEveryEarlierChangeIsJournalled() throws Exception {
        var log = first.getNamesystem().getEditLog();
        var resumed = new CompletableFuture<Void>();
        try (var datanode = new DataNodeCalls(first)) {
            Future<HeartbeatResponse> reply;
            try {
                stallWrites(log, resumed);
                long before = log.getLastWrittenTxIdWithoutLock();
                inBackground(() -> client.delete("/old", true));
                await("the change in memory", PATIENCE, () -> log.getLastWrittenTxIdWithoutLock() > before);
                assertEquals(0, datanode.heartbeat().getCommands().length);

                first.getNamesystem().getBlockManager().getDatanodeManager().setBalancerBandwidth(1);
                reply = inBackground(datanode::heartbeat);
                assertThrows(TimeoutException.class, () -> reply.get(1, TimeUnit.SECONDS));
            } finally {
                resumed.complete(null);
            }
            assertEquals(1, reply.get().getCommands().length);
        }
    }

    /** Gives the file of the block's only copy. */
    private Path writeUnderTheSuccessor() throws Exception {
        var datanode = startDataNode(second);
        try (var writer = new DFSClient(second.getNameNodeAddress(), settings("second"))) {
            InProcessHdfs.awaitReports(second, 1, PATIENCE);
            try (var file = writer.create("/new/file", false, (short) 1, 1 << 20)) {
                file.write(1);
            }
            var block = writer.getLocatedBlocks("/new/file", 0).get(0).getBlock();
            return Path.of(datanode.getFSDataset().getBlockLocalPathInfo(block).getBlockPath());
        } finally {
            datanode.shutdown();
        }
    }

    private DataNode startDataNode(NameNode namenode) throws IOException {
        return InProcessHdfs.startDataNode(
                new HdfsConfiguration(), namenode.getNameNodeAddress(), folder.resolve("datanode"));
    }

    private static void assertRefused(Executable call) {
        assertEquals(
                StandbyException.class.getName(),
                assertThrows(RemoteException.class, call).getClassName());
    }

    /** Makes the calls of a DataNode that has registered and has no blocks, one at a time. */
    private static final class DataNodeCalls implements AutoCloseable {
        private static final DatanodeStorage DISK = new DatanodeStorage("disk");

        private final DatanodeProtocolClientSideTranslatorPB namenode;
        private final DatanodeRegistration self;
        private final String pool;

        DataNodeCalls(NameNode called) throws IOException {
            namenode = new DatanodeProtocolClientSideTranslatorPB(called.getNameNodeAddress(), new HdfsConfiguration());
            var cluster = handshake();
            pool = cluster.getBlockPoolID();
            var id = new DatanodeID("127.0.0.1", "localhost", "datanode", 1, 1, 1, 1);
            self = namenode.registerDatanode(
                    new DatanodeRegistration(id, cluster, new ExportedBlockKeys(), VersionInfo.getVersion()));
            self.setNamespaceInfo(cluster);
        }

        NamespaceInfo handshake() throws IOException {
            return namenode.versionRequest();
        }

        HeartbeatResponse heartbeat() throws IOException {
            StorageReport[] disks = {new StorageReport(DISK, false, 0, 0, 0, 0, 0)};
            return namenode.sendHeartbeat(
                    self,
                    disks,
                    0,
                    0,
                    0,
                    0,
                    0,
                    null,
                    false,
                    SlowPeerReports.EMPTY_REPORT,
                    SlowDiskReports.EMPTY_REPORT);
        }

        DatanodeCommand report() throws IOException {
            StorageBlockReport[] blocks = {new StorageBlockReport(DISK, BlockListAsLongs.EMPTY)};
            return namenode.blockReport(self, pool, blocks, new BlockReportContext(1, 0, 1, 0));
        }

        @Override
        public void close() throws IOException {
            namenode.close();
        }
    }
}
