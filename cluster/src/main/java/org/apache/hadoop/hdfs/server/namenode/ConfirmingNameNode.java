package org.apache.hadoop.hdfs.server.namenode;

import hypercube.cluster.config.HdfsSettings;
import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSConfigKeys;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.qjournal.client.JournalEpochs;
import org.apache.hadoop.hdfs.qjournal.client.LeaderTerm;
import org.apache.hadoop.hdfs.qjournal.client.QuorumJournalManager;
import org.apache.hadoop.hdfs.server.blockmanagement.BlockIdManager;
import org.apache.hadoop.hdfs.server.namenode.ha.HAContext;
import org.apache.hadoop.ipc.Server;
import org.apache.hadoop.ipc.StandbyException;
import org.apache.hadoop.metrics2.annotation.Metrics;
import org.apache.hadoop.metrics2.lib.DefaultMetricsSystem;
import org.apache.hadoop.util.Daemon;
import org.apache.hadoop.util.ExitUtil;
import org.apache.hadoop.util.StringUtils;

/**
 * A NameNode whose answers are never stale, and are never taken back by a failover.
 *
 * <p>HDFS's own learns that it is deposed only when it next writes to the journals, and answers from its memory until
 * then. This one has the journals confirm its {@link LeaderTerm} after each call arrives, and holds the reply until what
 * the call saw is journalled. Writes need both too, since one that finds nothing to change journals nothing.
 * {@link ConfirmingRpcServer} does the same for what it tells DataNodes.
 *
 * <p>The class is in HDFS's package because there is no public way to the edit log's journals.
 */
@Metrics(name = "NameNode", context = "dfs")
public final class ConfirmingNameNode extends NameNode {
    private static final long BLOCK_NUMBERS_PER_MILLI = 1000;

    /** It has no initial value, since the constructor of NameNode sets it. */
    private ConfirmingContext context;

    private final ImageRepair images;

    ConfirmingNameNode(Configuration settings) throws IOException {
        super(withSynchronousLog(settings));
        images = new ImageRepair(namesystem);
    }

    /** The constructor of NameNode calls this if it fails. */
    @Override
    public void stop() {
        if (images != null) {
            images.close();
        }
        super.stop();
    }

    /**
     * HDFS's asynchronous log numbers a change before it writes it. A flush in between, such as {@link DurableReplies}
     * asks for, counts that change as journalled. The retry cache also tells a repeated call that the change has
     * succeeded. See journal/bugs/edit-acknowledged-unjournalled.md and bug-repeated-rename-is-acknowledged-unsaved.md.
     */
    private static Configuration withSynchronousLog(Configuration settings) {
        var own = new HdfsConfiguration(settings);
        own.setBoolean(DFSConfigKeys.DFS_NAMENODE_EDITS_ASYNC_LOGGING, false);
        return own;
    }

    public static void main(String[] arguments) {
        try {
            StringUtils.startupShutdownMessage(NameNode.class, arguments, LOG);
            DefaultMetricsSystem.initialize("NameNode");
            new ConfirmingNameNode(new HdfsConfiguration()).join();
        } catch (Throwable failure) { // Its servers' threads would keep a half-started process alive.
            ExitUtil.terminate(1, failure);
        }
    }

    @Override
    protected HAContext createHAContext() {
        context = new ConfirmingContext();
        return context;
    }

    @Override
    protected NameNodeRpcServer createRpcServer(Configuration settings) throws IOException {
        return new ConfirmingRpcServer(settings, this, context);
    }

    /** It holds all the state, since calls arrive before the NameNode's constructor has returned. */
    final class ConfirmingContext extends NameNodeHAContext {
        private final ThreadLocal<Server.Call> lastConfirmed = new ThreadLocal<>();
        private final DurableReplies replies = new DurableReplies();

        /** Null unless this NameNode has taken the lead. */
        private volatile LeaderTerm term;

        @Override
        public void startActiveServices() throws IOException {
            super.startActiveServices();
            try {
                var writer = namesystem.getEditLog().getJournalSet().getJournalManagers().stream()
                        .filter(QuorumJournalManager.class::isInstance)
                        .map(QuorumJournalManager.class::cast)
                        .findAny()
                        .orElseThrow();
                var journals = FSNamesystem.getSharedEditsDirs(getConf()).get(0);
                term = JournalEpochs.termOf(writer, journals, getConf());
                skipBlockNumbers();
                new GivenUpStamps(namesystem).skipOnceFor(getConf().get(HdfsSettings.ACCEPTED_LOSSES, ""));
                ((DamageRecordingRpcServer) getRpcServer()).recordRefusedReports();
            } catch (IOException | RuntimeException failure) {
                doImmediateShutdown(failure);
            }
        }

        /**
         * After an accepted loss the log has forgotten some blocks, which a DataNode that is away may still have. A new block
         * with the same number would be taken for the same. So each leader goes on from a number that the clock gives.
         */
        private void skipBlockNumbers() {
            BlockIdManager numbers = namesystem.getBlockManager().getBlockIdManager();
            long last = Math.max(
                    numbers.getLastAllocatedContiguousBlockId(), System.currentTimeMillis() * BLOCK_NUMBERS_PER_MILLI);
            numbers.setLastAllocatedContiguousBlockId(last);
            namesystem.getEditLog().logAllocateBlockId(last);
            namesystem.getEditLog().logSync();
        }

        @Override
        public void stopActiveServices() throws IOException {
            var ended = term;
            term = null;
            if (ended != null) {
                ended.close();
            }
            super.stopActiveServices();
        }

        /**
         * HDFS calls this before an operation takes the lock of the file tree, and again once it has it. After the second
         * time, the operation sees no further change by another.
         */
        @Override
        public void checkOperation(OperationCategory operation) throws StandbyException {
            super.checkOperation(operation);
            var call = Server.getCurCall().get();
            if (call == null || operation != OperationCategory.READ && operation != OperationCategory.WRITE) {
                return;
            }
            if (lastConfirmed.get() != call) {
                confirmLead();
                lastConfirmed.set(call);
            }
            holdReply();
        }

        /** The reply to this thread's call waits until every change so far is journalled. */
        void holdReply() {
            replies.holdUntilJournalled(Server.getCurCall().get(), namesystem.getEditLog());
        }

        /** Returns only if there was no successor when it was called. */
        void confirmLead() throws StandbyException {
            var asked = termAfterTakeover();
            if (asked != null && asked.confirm()) {
                return;
            }
            var refusal = "No majority of the journals confirms that this NameNode leads";
            if (asked != null && asked == term) {
                // HDFS does the same when a write finds no majority. Otherwise its controller might keep it elected.
                new Daemon(() -> ExitUtil.terminate(1, refusal)).start();
            }
            throw new StandbyException(refusal);
        }

        /** A NameNode counts as active while it is still taking over, which it does under the lock. */
        private LeaderTerm termAfterTakeover() {
            if (term == null) {
                namesystem.readLock();
                namesystem.readUnlock();
            }
            return term;
        }
    }
}
